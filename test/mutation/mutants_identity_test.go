package mutation

func init() {
	const (
		backupHorizons = "core/outcome/backup_horizons.go"
		anyClocks      = "TestForgottenDatedWriteIsRefusedWhateverTheClocks"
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
			name: "debit_loses_first_send", file: "core/outcome/outcome.go", testName: anyClocks,
			original: "d.RequestMs-d.FirstSentMs)", replacement: "d.RequestMs)",
		},
		{
			name: "upgrade_bounds_no_closed_hold", file: "core/outcome/version.go", testName: "TestFutureHoldFromBeforeVersion4IsNotReportedMissing",
			original: "s.GetAppliedRequestHorizonMs())", replacement: "0)",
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
			original: "s.sentHorizonMs, horizons.SentMs)", replacement: "s.sentHorizonMs, 0)",
		},
		{
			name: "unkeyed_outcome_answers_other_key", file: "core/outcome/digest.go", testName: "TestUnkeyedRecordAnswersNoOtherKey",
			original: "IsUnkeyedMatch = s.legacy == nil", replacement: "IsUnkeyedMatch = false",
		},
		{
			name: "hold_without_closing_counts_as_paid", file: "core/payment/unmarked_holds.go", testName: "TestLookupOfHoldWithoutItsClosingIsExpired",
			original: "case first.IsHold:", replacement: "case false:",
		},
		{
			name: "closed_earlier_hold_refuses_its_resend", file: "core/outcome/digest.go", testName: "TestUnkeyedRecordAnswersNoOtherKey",
			original: "return !mayBeEarlierHold ||", replacement: "return true || !mayBeEarlierHold ||",
		},
		{
			name: "earlier_hold_accepts_any_arguments", file: "core/outcome/digest.go", testName: "TestUnkeyedRecordAnswersNoOtherKey",
			original: "return !mayBeEarlierHold ||", replacement: "return !mayBeEarlierHold || false &&",
		},
		{
			name: "ambiguous_record_counts_as_reuse", file: "core/kv/resolve.go", testName: "TestUnkeyedRecordAnswersNoOtherKey",
			original: "!s.payments.IsAmbiguous(&digest, write.Key) && ", replacement: "",
		},
	} {
		added.testPackage = "core/outcome"
		mutants = append(mutants, added)
	}
}
