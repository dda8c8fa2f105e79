package mutation

// A node must know whom it talks to, and what it can apply.
func init() {
	mutants = append(mutants,
		mutant{
			name: "undecodable_command_is_skipped", file: "core/shard/unapplied.go", original: "decoded.Decode(payload) != nil", replacement: "decoded.Decode(payload) != nil && false",
			testPackage: "core/engine", testName: "TestReplicaHaltsAtCommandThatItCannotDecode",
		},
		mutant{
			name: "unreachable_node_leads", file: "core/engine/frames.go", original: " || e.isUnreachable",
			testPackage: "core/engine", testName: "TestUnreachableNodeLeadsOnlyOnceReachable",
		},
		mutant{
			name: "cluster_id_is_not_compared", file: "network/identity/identity.go", original: "i.ClusterID != 0 && i.ClusterID != actual.ClusterID, ",
			testPackage: "network/identity", testName: "TestCallerChecksTheAnsweringNode",
		},
	)
}
