package mutation

func init() {
	const (
		sentHorizon    = "core/outcome/sent_horizon.go"
		backupHorizons = "core/outcome/backup_horizons.go"
		anyClocks      = "TestForgottenDatedWriteIsRefusedWhateverTheClocks"
		futureSend     = "TestFutureFirstSendDefersOnlyItsGeneration"
		oldBackup      = "TestRestoreOfOldBackupRefusesUUIDv7UpToItsBound"
		keptGaps       = "TestRestoreKeepsGapsOfRequestHorizon"
		keptFirstSends = "TestRestoreKeepsHorizonOfFirstSends"
	)
	for _, added := range []mutant{
		{
			name: "forgotten_key_counts_as_new", file: "core/kv/once.go", testName: anyClocks,
			original: "!found && s.outcomes.RefuseForgottenKey(&digest, result)", replacement: "false",
		},
		{
			name: "sent_horizon_trusts_wall_clock", file: sentHorizon, testName: "TestNoScheduleOfClocksAppliesTwiceOrCancelsFalsely",
			original: "earliest.latestSentMs+1)", replacement: "0)",
		},
		{
			name: "debit_loses_first_send", file: "core/outcome/outcome.go", testName: anyClocks,
			original: "d.RequestMs-d.FirstSentMs)", replacement: "d.RequestMs)",
		},
		{
			name: "future_first_send_raises_horizon", file: sentHorizon, testName: futureSend,
			original: "earliest.latestSentMs > limitMs &&", replacement: "false &&",
		},
		{
			name: "closing_expires_before_deferred_hold", file: "core/outcome/idempotency_table.go", testName: futureSend,
			original: "g.isDeferred(current.getGeneration())", replacement: "false",
		},
		{
			name: "slow_clocks_date_undated_key", file: sentHorizon, testName: "TestUndatedKeyThatExpiresWithoutAgreedTimeIsNotCanceled",
			original: "return g.isHorizonOpen || ", replacement: "return ",
		},
		{
			name: "upgrade_bounds_no_closed_hold", file: "core/outcome/version.go", testName: "TestFutureHoldFromBeforeVersion4IsNotReportedMissing",
			original: "s.boundUndatedHolds()", replacement: "",
		},
		{
			name: "restore_admits_old_uuidv7", file: backupHorizons, testName: oldBackup,
			original: "id.UnixMilli() < s.version7HorizonMs &&", replacement: "false &&",
		},
		{
			name: "second_backup_forgets_uuidv7_bound", file: backupHorizons, testName: oldBackup,
			original: " s.version7HorizonMs,\n", replacement: " 0,\n",
		},
		{
			name: "horizons_omit_transfers_in_transit", file: "core/kv/view.go", testName: keptGaps,
			original: "s.Payments.ListUnsettled()", replacement: "nil",
		},
		{
			name: "repeated_fence_closes_gaps", file: "core/kv/store.go", testName: keptGaps,
			original: "FenceRequestIDs(fence.HorizonMs)", replacement: "ExpireOutcomes(fence.HorizonMs, false)",
		},
		{
			name: "restore_drops_sent_horizon", file: backupHorizons, testName: keptFirstSends,
			original: "table.sentHorizonMs, horizons.SentMs)", replacement: "table.sentHorizonMs, 0)",
		},
		{
			name: "restored_records_lack_timestamps", file: backupHorizons, testName: keptFirstSends,
			original: "table.unsealed.latestMs, horizons.latestSentMs)", replacement: "table.unsealed.latestMs, 0)",
		},
		{
			name: "unkeyed_outcome_answers_other_key", file: "core/outcome/digest.go", testName: "TestUnkeyedRecordAnswersNoOtherKey",
			original: "IsUnkeyedMatch = s.legacy == nil", replacement: "IsUnkeyedMatch = false",
		},
	} {
		added.testPackage = "core/outcome"
		mutants = append(mutants, added)
	}
	mutants = append(mutants, mutant{
		name: "keys_never_expire_without_agreed_time", file: "core/shard/retention.go",
		original: "case s.getVersion() < protocol.Version5:", replacement: "case true:",
		testPackage: "core/engine", testName: "TestDatedKeysExpireAfterRebootBesideDeadNodes",
	})
}
