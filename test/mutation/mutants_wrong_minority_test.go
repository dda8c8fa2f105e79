package mutation

func init() {
	const history = "core/shard/history.go"
	mutants = append(mutants,
		mutant{
			name: "slow_leader_ignores_logged_time", file: history,
			original: "now.ChangeEarliestMs, loggedMs)", replacement: "now.ChangeEarliestMs, 0*loggedMs)",
			testPackage: "core/engine", testName: "TestSlowMinorityDatesNoChangeInClosedPeriod",
		},
		mutant{
			name: "slow_leader_dates_start_of_history", file: history,
			original: "return s.env.Host.ReadWallTime().ChangeLatestMs", replacement: "return s.readChangeTimeMs()",
			testPackage: "core/engine", testName: "TestSlowMinorityStartsNoHistoryBeforeUnrecordedChange",
		},
		mutant{
			name: "fast_leader_dates_changes_alone", file: history,
			original: "min(now.OwnMs, now.ChangeEarliestMs+maxChangeLeadMs)", replacement: "now.OwnMs",
			testPackage: "core/engine", testName: "TestFastMinorityClosesNoFuturePeriod",
		},
		mutant{
			name: "isolated_minority_dates_changes", file: "core/engine/wall_time.go",
			original: "h.clock.isNarrowed && !h.clock.hasMajority", replacement: "false",
			testPackage: "core/engine", testName: "TestIsolatedWrongMinorityKeepsPeriodsClosed",
		},
		mutant{
			name: "slow_leader_dates_change_before_apply", file: "core/shard/snapshot.go",
			original: " && s.canDateChange()", replacement: "",
			testPackage: "core/engine", testName: "TestSlowLeaderWaitsForTheTimeOfItsPredecessor",
		},
	)
}
