package mutation

func init() {
	const effectiveThreshold = "return max(t.ReadThreshold, min(minorityVotes+1, t.WriteThreshold))"
	const storedThreshold = "return max(t.ReadThreshold, min(minorityVotes+1, 0))"
	mutants = append(mutants, []mutant{
		{
			name: "minority_reads_under_stored_table", file: "core/quorum/table.go",
			original: effectiveThreshold, replacement: storedThreshold,
			testPackage: "core/replica", testName: "TestReplacedMinorityAnswersNoReadUnderStoredTable",
		},
		{
			name: "minority_reads_in_simulator", file: "core/quorum/table.go",
			original: effectiveThreshold, replacement: storedThreshold,
			testPackage: "testsupport/sim", testName: "TestMinorityReplacedUnderLowReadThreshold",
		},
		{
			name: "planner_ignores_minority", file: "core/planner/policy.go",
			original: "return table.GetEffectiveReadThreshold()", replacement: "return table.SumVotes() - table.WriteThreshold + 1",
			testPackage: "core/planner", testName: "TestSearchChoosesDocumentedTables",
		},
		{
			name: "stored_read_threshold_stays", file: "core/planner/search.go",
			original: "countIf(table.ReadThreshold < computeMinReadThreshold(table, limits))", replacement: "0",
			testPackage: "core/planner", testName: "TestStoredReadThresholdIsRaised",
		},
		{
			name: "write_ignores_read_quorums_of_earlier_release", file: "core/quorum/voters.go",
			original: "min(limit, t.storedReadThreshold)", replacement: "min(limit, t.thresholds[Read])",
			testPackage: "core/quorum", testName: "TestHasQuorumMatchesNaiveVersion",
		},
	}...)
}
