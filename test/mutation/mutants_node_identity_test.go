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
			name: "reused_name_keeps_its_id", file: "core/placement/membership.go", original: `id = DeriveNodeID(fmt.Sprintf("%s#%d", name, generation))`, replacement: "return id, nil",
			testPackage: "core/placement", testName: "TestReusedNameGetsNewIDEachTime",
		},
		mutant{
			name: "only_first_leg_needs_a_grant", file: "network/grant/permit.go", original: "request.AppendLegs(buffer[:0])", replacement: "request.AppendLegs(buffer[:0])[:1]",
			testPackage: "network/grant", testName: "TestExampleFileLimitsCheckout",
		},
		mutant{
			name: "apply_ignores_a_closings_scope", file: "core/payment/hold.go", original: "open != nil && open.refuseOutsideScope(request, result)", replacement: "false",
			testPackage: "core/payment", testName: "TestClosingOutsideItsScopeLeavesTheHoldOpen",
		},
		mutant{
			name: "scope_is_part_of_the_fingerprint", file: "core/outcome/digest.go", original: "arguments.Scope = nil",
			testPackage: "core/payment", testName: "TestScopeIsNoArgumentOfAPartialCapture",
		},
		mutant{
			name: "cluster_id_is_not_compared", file: "network/identity/identity.go", original: "i.ClusterID != 0 && i.ClusterID != actual.ClusterID, ",
			testPackage: "network/identity", testName: "TestCallerChecksTheAnsweringNode",
		},
	)
}
