package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "delta_ignores_previous_balance", file: "core/keys/change.go",
			original: "record.Balance - location.GetBalance()", replacement: "record.Balance",
			testPackage: "core/history", testName: "TestWritesOfOneKeyYieldOneRecordEach",
		},
		{
			name: "restored_key_gets_record", file: "core/keys/write.go",
			original: "request.Import.BackupID != 0", replacement: "false",
			testPackage: "core/history", testName: "TestRestoreKeepsOriginsAndRecordsNoKeys",
		},
		{
			name: "restore_keeps_cursors", file: "core/kv/restore.go",
			original: "s.history.BeginRestore()", replacement: "",
			testPackage: "core/history", testName: "TestRestoreEndsEarlierPoints",
		},
		{
			name: "credit_lacks_origin", file: "core/payment/transfer.go",
			original: "t.creditOrigin != nil", replacement: "false",
			testPackage: "core/history", testName: "TestBothSidesOfTransferHaveItsOrigin",
		},
		{
			name: "origin_of_debit_is_not_stored", file: "core/payment/debit.go",
			original: "decoded.setKeys(from, to, origin)", replacement: "decoded.setKeys(from, to, nil)\n\t_ = origin",
			testPackage: "core/history", testName: "TestEveryClosingOfHoldYieldsRecord",
		},
		{
			name: "origin_stored_below_version_5", file: "core/payment/origin.go",
			original: "s.legacy != nil", replacement: "false",
			testPackage: "core/history", testName: "TestHoldFromBeforeVersion5HasOriginOfItsClosing",
		},
		{
			name: "every_retry_of_refund_gets_record", file: "core/payment/hold.go",
			original: "lastRetryMs == 0 {", replacement: "true {",
			testPackage: "core/history", testName: "TestDeferredRefundIsRecordedOnceItArrives",
		},
		{
			name: "fingerprint_omits_metadata", file: "core/outcome/digest.go",
			original: "request.Kind.IsClosing()", replacement: "true",
			testPackage: "core/history", testName: "TestResendWithOtherMetadataIsRefused",
		},
		{
			name: "cursor_spans_period_without_history", file: "core/history/state.go",
			original: "Position: s.GetEnd().Position + 1,", replacement: "Position: s.GetEnd().Position,",
			testPackage: "core/history", testName: "TestPeriodWithoutHistoryIsNeverSilent",
		},
		{
			name: "history_file_added_without_its_sum", file: "core/history/state.go",
			original: "file.Summary != s.frozen.GetSummary() || ", replacement: "",
			testPackage: "core/history", testName: "TestFileWithOtherRecordsIsRefused",
		},
		{
			name: "history_sealed_at_lower_bound", file: "core/history/expiry.go",
			original: "clockMs: maxClockMs", replacement: "clockMs: minClockMs",
			testPackage: "core/history", testName: "TestRecordsExpireOnlyByTheShardClock",
		},
		{
			name: "history_expires_by_wall_clock", file: "core/kv/store.go",
			original:    "s.history.ApplyAdvance(s.payments.GetClock().Ms, s.payments.GetClock().Ms+uncertaintyMs)",
			replacement: "s.history.ApplyAdvance(advance.GetWallTime().UnixMs, advance.GetWallTime().UnixMs+uncertaintyMs)",
			testPackage: "core/engine", testName: "TestHistoryExpiresByElapsedTime",
		},
		{
			name: "old_map_turns_history_off", file: "core/history/state.go",
			original: " && setting.MapVersion > s.mapVersion", replacement: "",
			testPackage: "core/engine", testName: "TestLeaderWithOldMapKeepsHistory",
		},
		{
			name: "write_precedes_history_setting", file: "core/shard/write.go",
			original: "s.proposeSettings()", replacement: "",
			testPackage: "core/engine", testName: "TestEveryRecordHasTheTimeOfItsEntry",
		},
		{
			name: "release_has_no_time", file: "core/shard/turn_returns.go",
			original: "s.addChangeTime(body)", replacement: "body",
			testPackage: "core/engine", testName: "TestEveryRecordHasTheTimeOfItsEntry",
		},
	}...)
}
