package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "shard_clock_restarts_with_each_leader", file: "core/shard/clock.go",
			original: "if !found {", replacement: "if !found || logged.Anchor.BootID != s.env.Host.GetAnchorBootID() {",
			testPackage: "testsupport/sim", testName: "TestLeaderChangesDelayNoExpiry",
		},
		{
			name: "every_leader_becomes_the_anchor", file: "core/shard/clock.go",
			original: "!isReadable || ownBootID == 0", replacement: "!isReadable || ownBootID != anchor.BootID",
			testPackage: "testsupport/sim", testName: "TestLeaderChangesDelayNoExpiry",
		},
		{
			name: "timeout_starts_at_lower_bound", file: "core/shard/clock.go",
			original: "(now+uncertainty).Milliseconds()", replacement: "(now+0*uncertainty).Milliseconds()",
			testPackage: "testsupport/sim", testName: "TestLeaderChangesDelayNoExpiry",
		},
	}...)
}
