package mutation

// These rules time the holds of a shard below protocol version 5.
func init() {
	for _, added := range []mutant{
		{
			name: "capture_ignores_clock_gap", original: "if index < len(c.gaps) {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestHoldsAreTimelyAtVersion4",
		},
		{
			name: "capture_believes_fast_clocks_before_gap", original: " - c.gaps[index].uncertaintyMs",
			testPackage: "core/engine", testName: "TestHoldsAreTimelyAtVersion4",
		},
		{
			name: "upgrade_forgets_unlogged_gaps", original: "if len(wall.UnloggedGaps) > 0 {", replacement: "if false {",
			testPackage: "core/payment", testName: "TestEntriesBeforeVersion5ReplayAsReleased",
		},
	} {
		added.file = "core/kv/legacy/wallclock/wall_clock.go"
		mutants = append(mutants, added)
	}
}
