package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "early_joint_entry_is_final_before_a_commit", file: "core/replica/config.go",
		original:    "r.log.commitIndex >= max(config.position.Index, r.leadership.termStartIndex)",
		replacement: "(r.log.commitIndex >= config.position.Index || !r.HasCommittedInTerm())",
		testPackage: "core/replica", testName: "TestEarlyJointEntryNeedsTheOldQuorum",
	})
}
