package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "undated_closing_is_logged", file: "core/shard/closing_probe.go",
			original: "store.MayHaveForgottenHold(closing)", replacement: "false",
			testPackage: "core/engine", testName: "TestVersion2ClosingDoesNotDenyForgottenCapture",
		},
		{
			name: "undated_closing_follows_expiry", file: "core/kv/hold_checks.go",
			original: "s.idempotency.getExpiryDeadlineMs(retentionMs) <= clockMs", replacement: "false",
			testPackage: "core/engine", testName: "TestVersion2ClosingWaitsForExpiryOfItsRecord",
		},
		{
			name: "undated_closing_follows_sweep", file: "core/kv/hold_checks.go",
			original: "s.idempotency.isExpired(record.getGeneration())", replacement: "false",
			testPackage: "core/engine", testName: "TestVersion2ClosingWaitsForSweepOfItsRecord",
		},
		{
			name: "closing_is_checked_only_before_its_entry", file: "core/shard/apply.go",
			original: "s.recheckMissingHold(payload)", replacement: "_ = payload",
			testPackage: "core/engine", testName: "TestClosingByRequestIDDoesNotDenyCaptureAtItsExpiry",
		},
	}...)
}
