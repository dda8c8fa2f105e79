package mutation

func init() {
	const (
		archive   = "core/outcome/archive.go"
		check     = "core/outcome/check.go"
		retention = "core/outcome/retention.go"
		rules     = "core/outcome/forgetting.go"
		required  = "TestRequirementOfFirstSendOutlastsOlderMapAndRestore"
		twins     = "TestArchivedStoreAnswersAsOneThatNeverFreezes"
		drop      = "TestDroppedFileForgetsOnlyItsPeriod"
		jump      = "TestJumpOfWallClocksShortensNoRetention"
		undated   = "TestDroppedFileCoversUndatedWritesDespiteWrongClocks"
	)
	for _, added := range []mutant{
		{
			name: "stale_check_is_accepted", file: check,
			original: "check.LastTail >= s.catalog", replacement: "check.LastTail+1 >= s.catalog",
		},
		{
			name: "check_omits_unkeyed_hash", file: archive,
			original: "a.hasUnkeyedRecords || mayBeUnkeyed(id, first)", replacement: "false",
		},
		{
			name: "view_omits_frozen_tail", file: "core/outcome/archive_view.go",
			original: "frozen: a.frozen, ", replacement: "",
		},
		{
			name: "view_shares_chunk_list", file: "core/outcome/archive_view.go",
			original: "slices.Clone(a.tail.log)", replacement: "a.tail.log",
		},
		{
			name: "lookup_skips_frozen_tail", file: archive,
			original: "s.frozen.records.findOutcome(id); ok", replacement: "s.frozen.records.findOutcome(id); ok && false",
		},
		{
			name: "freeze_replaces_frozen_tail", file: archive,
			original: "s.frozen != nil || freeze.Tail", replacement: "freeze.Tail",
		},
	} {
		added.testPackage = "testsupport/kvtest"
		added.testName = twins
		mutants = append(mutants, added)
	}
	for _, added := range []mutant{
		{
			name: "hold_with_request_id_needs_no_check", file: "core/command/check.go", testName: "TestResendOfHoldWithRequestIDFindsItsRecordInFile",
			original: " || c.Transfer.HoldTimeoutMs > 0", replacement: "",
		},
		{
			name: "file_with_other_records_is_added", file: archive, testName: "TestFileWithOtherRecordsDoesNotReplaceFrozenTail",
			original: "file.Summary != s.frozen.GetSummary() || ", replacement: "",
		},
		{
			name: "hold_and_closing_expire_apart", file: archive, testName: "TestHoldStaysWithCaptureThatSettlesInLaterTail",
			original: "\ts.carryCapturedHolds()\n", replacement: "",
		},
		{
			name: "earlier_record_follows_later_one", file: archive, testName: "TestHoldFromVersion4ExpiresWithItsCaptureOfVersion5",
			original: "s.addEarlierRecords(s.table.TakeHash(id.Hash))", replacement: "",
		},
		{
			name: "lost_closing_is_denied", file: "core/payment/hold.go", testName: "TestLossOfEitherRecordOfCapturedHoldGivesNoWrongAnswer",
			original: "|| mayHaveClosed)", replacement: "|| mayHaveClosed && false)",
		},
		{
			name: "closed_hold_opens_again", file: "core/kv/once.go", testName: "TestClosedHoldWithoutItsRecordIsNotOpenedAgain",
			original: "s.legacy == nil && s.outcomes.HasClosing(digest.Identity)", replacement: "false",
		},
		{
			name: "drop_raises_no_horizon", file: rules, testName: drop,
			original: "max(r.sentHorizonMs, r.ComputeDropHorizonMs(maxTime, nowMs))", replacement: "max(r.sentHorizonMs, 0)",
		},
		{
			name: "drop_admits_undated_resend", file: rules, testName: "TestDropAtVersion5RequiresFirstSend",
			original: "r.requiresFirstSend = true", replacement: "",
		},
		{
			name: "drop_trusts_time_of_freeze", file: rules, testName: undated,
			original: "max(horizonMs, nowMs)", replacement: "max(horizonMs, 0)",
		},
		{
			name: "drop_omits_clock_lead", file: rules, testName: undated,
			original: " + maxSenderClockLead.Milliseconds()", replacement: "",
		},
		{
			name: "older_map_admits_undated_resend", file: retention, testName: required,
			original: "s.requiresFirstSend || advance", replacement: "advance",
		},
		{
			name: "slow_clock_dates_tail_before_seal", file: archive, testName: jump,
			original: "s.getSealedTime())", replacement: "0)",
		},
		{
			name: "fast_seal_is_not_corrected", file: retention, testName: "TestSealOfFastClocksRefusesNoWrite",
			original: "\ts.correctSeals(now)\n", replacement: "",
		},
		{
			name: "seal_counts_without_confirmation", file: retention, testName: jump,
			original: "latestUnixMs-oldest.unixMs > max(", replacement: "0 > max(",
		},
		{
			name: "record_lacks_its_timestamp", file: "core/outcome/lookup.go", testName: "TestNoScheduleOfClocksAppliesTwiceOrCancelsFalsely",
			original: "archive.ConvertTime(digest.getIdentityMs())", replacement: "archive.ConvertTime(0)",
		},
		{
			name: "undated_horizon_omits_clock_lead", file: retention, testName: "TestUndatedKeyIsRefusedWithFirstSendOfFastClock",
			original: "(latestUnixMs, retentionMs))", replacement: "(latestUnixMs, 0))",
		},
		{
			name: "restore_admits_undated_resend", file: "core/outcome/backup_horizons.go", testName: required,
			original: "s.requiresFirstSend || horizons.RequiresFirstSend", replacement: "false",
		},
		{
			name: "restored_transfer_lacks_timestamp", file: "core/outcome/backup_records.go", testName: "TestRestoredTransferKeepsItsFutureFirstSend",
			original: "ConvertTime(s.restoredSentMs)", replacement: "ConvertTime(0)",
		},
	} {
		added.testPackage = "core/outcome"
		mutants = append(mutants, added)
	}
	mutants = append(mutants, mutant{
		name: "caller_supplies_check", file: "core/command/validate.go",
		original: "c.Flags&FlagChecked != 0", replacement: "false",
		testPackage: "core/command", testName: "TestCallerCannotSupplyCheck",
	})
}
