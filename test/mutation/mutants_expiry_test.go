package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "expiry_keeps_no_gap", file: "core/shard/write.go",
			original: "KeepsGaps: true", replacement: "KeepsGaps: false",
			testPackage: "core/engine", testName: "TestLongJumpOfClientAndNodeClocksRefusesNoWriteAfterItEnds",
		},
		{
			name: "gap_covers_dropped_outcome", file: "core/outcome/horizon_gaps.go",
			original: "max(gap.startMs, endMs)", replacement: "max(gap.startMs, startMs)",
			testPackage: "core/outcome", testName: "TestExpiredTimestampsStayExpired",
		},
		{
			name: "no_expiry_without_agreed_time", file: "core/engine/clock.go",
			original: "e.expireWithoutAgreedTime(target)", replacement: "",
			testPackage: "core/engine", testName: "TestOutcomesExpireAfterRestartWithHalfOfPeersDead",
		},
		{
			name: "unagreed_time_drops_recent_outcomes", file: "core/engine/unagreed_expiry.go",
			original: " && target.CountOutcomesBefore(candidate.horizonMs) == candidate.outcomeCount", replacement: "",
			testPackage: "core/engine", testName: "TestOutcomesExpireAfterRestartWithHalfOfPeersDead",
		},
		{
			name: "slow_clocks_limit_request_ids", file: "core/engine/request_id.go",
			original: "e.clock.fastestMs", replacement: "e.clock.secondLatestMs",
			testPackage: "core/engine", testName: "TestSlowClocksRefuseNoRequestIDAfterLongOutage",
		},
		{
			name: "seal_forgets_future_request_ids", file: "core/kv/legacy/future_holds.go",
			original: " || requestMs < t.futureRequestHorizonMs", replacement: "",
			testPackage: "core/outcome", testName: "TestForgottenHoldWithFutureRequestIDIsNotReportedMissing",
		},
	}...)
}
