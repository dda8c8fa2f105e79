package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "onset_reweight_interrupts_move", file: "core/planner/votes.go",
			original: "best[needsSlowVoter] > 0 && s.awaitsJoinerForFastQuorum()", replacement: "false",
			testPackage: "testsupport/sim", testName: "TestOnsetStaysWithinItsSlowHops",
		},
		{
			name: "onset_slow_disk_is_never_idle", file: "core/engine/log.go",
			original: " || e.now.Monotonic < e.log.nextWriteAt", replacement: "",
			testPackage: "testsupport/sim", testName: "TestOnsetStaysWithinItsSlowHops",
		},
		{
			name: "onset_slow_leader_hands_over_first", file: "core/planner/membership.go",
			original: "if s.view.LacksFastQuorum {", replacement: "if false {",
			testPackage: "testsupport/sim", testName: "TestOnsetStaysWithinItsSlowHops",
		},
	}...)
}
