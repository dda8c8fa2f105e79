package mutation

func init() {
	for _, added := range []mutant{
		{
			name: "limited_member_expires_every_file", file: "filesync/expiry.go", testName: "TestLimitedMemberKeepsTheMergedFilesOfItsCatalog",
			original: "= s.state.Catalog.GetFirstTail()", replacement: "= s.state.Catalog.GetLastTail()",
		},
		{
			name: "former_member_deletes_listed_files", file: "filesync/obsolete_files.go", testName: "TestFormerMemberDeletesOnlyObsoleteFiles",
			original: "known != nil && known.isListed", replacement: "known != nil && false",
		},
		{
			name: "unconfirmed_leader_names_obsolete_files", file: "filesync/copies.go", testName: "TestLeaderNamesNoObsoleteFileUntilAQuorumHasEchoedItsOffer",
			original: "c.isWriteQuorum(hasEchoed)", replacement: "hasEchoed(c.findMember(s.getSelf()))",
		},
		{
			name: "successor_counts_as_an_earlier_member", file: "filesync/copies.go", testName: "TestFormerMemberWaitsOnlyForItsSuccessor",
			original: " && c.shard.placement.IsCoMember(former, member.node)",
		},
		{
			name: "release_uses_outdated_shortage", file: "filesync/copies.go", testName: "TestFormerMemberKeepsItsFilesWhenTheMapReplacesItsSuccessor",
			original: "isShort := c.isShortOfCopies()", replacement: "isShort := false",
		},
	} {
		added.file = "core/" + added.file
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
}

func init() {
	const testName = "TestLeaderWithoutCapacityHandsOverThroughLimitedMember"
	mutants = append(mutants,
		mutant{
			name: "limited_leader_returns_shard_to_preferred_leader", file: "core/planner/shard_policy.go", testPackage: "testsupport/sim", testName: testName,
			original: "computed.Eligible = p.selectMembersWithMostRoom(inputs, &computed)",
		},
		mutant{
			name: "capacity_backoff_counts_from_an_earlier_term", file: "core/planner/capacity.go", testPackage: "testsupport/sim", testName: testName,
			original: "max(s.state.leadingSince, s.history.capacityHandoverAt)", replacement: "s.state.leadingSince",
		})
}

func init() {
	mutants = append(mutants, mutant{
		name: "returning_member_hides_its_successor", file: "core/placement/membership.go", testPackage: "core/placement",
		testName: "TestSuccessorOfAReturningMemberIsNoCoMember", original: " && !s.maySucceedReturningMember(old, member)",
	})
}
