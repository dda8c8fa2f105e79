package mutation

func init() {
	const rules = "core/outcome/forgetting.go"
	mutants = append(mutants, []mutant{
		{
			name: "expired_resolve_stores_nothing", file: "core/kv/once.go",
			original: "s.outcomes.PresumeCancellation(&digest)", replacement: "",
			testPackage: "core/outcome", testName: "TestNoWriteAppliesAfterResolveSaysExpired",
		},
		{
			name: "expired_resolve_of_closing_stores_nothing", file: "core/payment/canceled_closing.go",
			original: "s.outcomes.PresumeCancellation(&digest)", replacement: "",
			testPackage: "core/outcome", testName: "TestNoClosingAppliesAfterResolveSaysExpired",
		},
		{
			name: "presumed_cancellation_is_reported_as_canceled", file: "core/kv/once.go",
			original: "\tcase s.outcomes.RefusePresumedCancellation(&digest, first, result):\n", replacement: "",
			testPackage: "core/outcome", testName: "TestNoWriteAppliesAfterResolveSaysExpired",
		},
		{
			name: "forgetful_shard_accepts_undated_write", file: rules,
			original: " || s.hasVersion6Rules && s.IsBelowSentHorizon(0)", replacement: "",
			testPackage: "core/engine", testName: "TestUpgradedShardThatHasForgottenKeyRefusesUndatedWrites",
		},
		{
			name: "keys_expire_beside_undated_writes", file: "core/shard/retention.go",
			original: " || s.acceptsUndatedWrites(retention)", replacement: "",
			testPackage: "core/engine", testName: "TestNothingExpiresWhileUndatedWritesAreAccepted",
		},
		{
			name: "freeze_does_not_date_undated_records", file: "core/outcome/archive.go",
			original: "s.noteFreeze(time)", replacement: "",
			testPackage: "core/outcome", testName: "TestDropCoversUndatedWriteOfFastCaller",
		},
		{
			name: "drop_ignores_records_of_version_5", file: rules,
			original: "s.latestIdentityTime = max(s.latestTime, s.tail.maxTime)", replacement: "",
			testPackage: "core/outcome", testName: "TestDropCoversRecordsFromBeforeVersion6",
		},
		{
			name: "drop_trusts_time_of_closing", file: rules,
			original: "s.noteUndatedRecord(0)", replacement: "",
			testPackage: "core/outcome", testName: "TestDropCoversCancellationWithEarlierTime",
		},
		{
			name: "drop_refuses_keyed_writes_permanently", file: rules,
			original: "max(horizonMs, nowMs)", replacement: "max(horizonMs, 2*nowMs)",
			testPackage: "testsupport/sim", testName: "TestDroppedFileRefusesItsWrites",
		},
		{
			name: "seals_outlast_unlimited_retention", file: "core/kv/settings.go",
			original: "s.outcomes.RestartRetention()", replacement: "",
			testPackage: "core/engine", testName: "TestRetentionStartsAgainAfterUnlimited",
		},
		{
			name: "import_recreates_key_deleted_during_run", file: "core/keys/deletion_tracker.go",
			original: " && t.lastVersions[keyHash] < startVersion", replacement: "",
			testPackage: "core/kv", testName: "TestTrackedRunRecreatesOnlyKeysDeletedBeforeItsStart",
		},
		{
			name: "import_recreates_key_after_overflow", file: "core/keys/deletion_tracker.go",
			original: " && t.completeAfter < startVersion", replacement: "",
			testPackage: "core/kv", testName: "TestTrackedRunRecreatesOnlyKeysDeletedBeforeItsStart",
		},
	}...)
}
