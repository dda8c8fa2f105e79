package mutation

import "cmp"

func init() {
	const periods, period = "core/shard/periods.go", "core/history/period.go"
	for _, added := range []mutant{
		{
			name: "follower_lists_open_period", file: "core/shard/read.go", testName: "TestPeriodHasTheChangeThatWasInFlightAtItsEnd",
			original: "if !s.refuseOpenPeriod(read, body) {", replacement: "if true {",
		},
		{
			name: "simulated_period_is_never_closed", file: periods,
			original: "return records.IsEnabled() && ", replacement: "return false && ",
			testPackage: "testsupport/sim", testName: "TestListedPeriodsGetNoFurtherChange",
		},
		{
			name: "change_enters_closed_period", file: period, testName: "TestClosedPeriodGetsNoChangeFromASlowerClock",
			original: "s.timeMs = max(unixMs, s.closedMs)", replacement: "s.timeMs = unixMs",
		},
		{
			name: "checkpoint_omits_closed_period", file: "core/history/sections.go", testName: "TestClosedPeriodGetsNoChangeFromASlowerClock",
			original: "s.closedMs == 0 ||", replacement: "true ||",
		},
		{
			name: "period_of_wrong_clocks_stays_closed", file: period, testName: "TestPeriodOfWrongClocksDatesNoLaterChange",
			original: "if unixMs < s.closedMs-MaxClockStepMs {", replacement: "if false {",
		},
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/engine")
		mutants = append(mutants, added)
	}
}

func init() {
	mutants = append(mutants, mutant{
		name: "period_is_listed_before_its_end_at_version_5", file: "core/shard/periods.go",
		original: " && hasArrivedAfterEnd:", replacement: " && (hasArrivedAfterEnd || true):",
		testPackage: "core/engine", testName: "TestPeriodIsRefusedBeforeItsEndWhileHistoryIsTurnedOn",
	})
}
