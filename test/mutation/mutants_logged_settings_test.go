package mutation

import "cmp"

func init() {
	const settings = "core/shard/settings.go"
	for _, added := range []mutant{
		{
			name: "missed_off_keeps_history", file: "core/kv/settings.go", testName: "TestShardThatMissesOffDeletesItsHistoryOnce",
			original: "arguments.HistoryOffRevision > s.settings.Revision", replacement: "false",
		},
		{
			name: "each_revision_repeats_off", file: "core/kv/settings.go", testName: "TestShardThatMissesOffDeletesItsHistoryOnce",
			original: "arguments.HistoryOffRevision > s.settings.Revision", replacement: "arguments.HistoryOffRevision > 0",
		},
		{
			name: "simulated_missed_off_keeps_history", file: "core/kv/settings.go",
			original: "arguments.HistoryOffRevision > s.settings.Revision", replacement: "false",
			testPackage: "testsupport/sim", testName: "TestHistoryIsTurnedOffAndOnUnderLoad",
		},
		{
			name: "older_map_overrides_logged_settings", file: settings, testName: "TestLeaderWithOlderMapKeepsLongerRetentions",
			original: "if logged.Revision > s.env.Settings.Revision {", replacement: "if false {",
		},
		{
			name: "new_leader_ignores_unapplied_settings", file: settings, testName: "TestLeaderWithOlderMapStaysReadOnly",
			original: "isCommand && command.PeekKind(payload) == command.SetSettings", replacement: "isCommand && false",
		},
		{
			name: "request_retention_comes_from_the_map", file: settings, testName: "TestLeaderWithOlderMapKeepsLongerRetentions",
			original: "s.getSettings().RequestRetention", replacement: "s.env.Settings.RequestRetention",
		},
		{
			name: "equal_revision_means_equal_settings", file: "core/command/settings.go", testName: "TestRolledBackMapRecoversTheSettingsOfAShard",
			original: "*s != *mapSettings", replacement: "false",
		},
		{
			name: "seals_follow_only_the_retention", file: "core/kv/version.go", testName: "TestShorterHistoryRetentionActsAtOnce",
			original: "s.history.EnableDenseSeals()", replacement: "",
		},
		{
			name: "wall_clock_extends_missed_retention", file: "core/history/missed_retention.go",
			original: "max(latestUnixMs-missed.EndUnixMs, 0)", replacement: "(latestUnixMs - missed.EndUnixMs)",
			testName: "TestShardThatMissesAShorterRetentionAppliesItUntilItsEnd",
		},
		{
			name: "missed_retention_has_no_end", file: "core/history/missed_retention.go",
			original: "max(latestUnixMs-missed.EndUnixMs, 0)", replacement: "0",
			testName: "TestShardThatMissesAShorterRetentionAppliesItUntilItsEnd",
		},
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/engine")
		mutants = append(mutants, added)
	}
}
