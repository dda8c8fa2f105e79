package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "undecodable_command_is_skipped", file: "shard/unapplied.go", original: "decoded.Decode(payload) != nil", replacement: "decoded.Decode(payload) != nil && false",
			testPackage: "engine", testName: "TestReplicaHaltsAtCommandThatItCannotDecode",
		},
		mutant{
			name: "unreachable_node_leads", file: "engine/frames.go", original: " || e.isUnreachable",
			testPackage: "engine", testName: "TestUnreachableNodeLeadsOnlyOnceReachable",
		},
		mutant{
			name: "cluster_id_is_not_compared", file: "identity/identity.go", original: "i.ClusterID != 0 && i.ClusterID != actual.ClusterID, ",
			testPackage: "identity", testName: "TestCallerChecksNodeOfVersion1",
		},
	)
}
