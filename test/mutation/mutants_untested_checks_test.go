package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "closing_of_hold_without_deadline_is_not_checked", file: "core/shard/holds.go",
			original: "deadlineMs != 0 && ", replacement: "",
			testPackage: "core/engine", testName: "TestSalvageAfterLongOutageRevivesNoHold",
		},
		{
			name: "backup_discards_clock_offset", file: "tools/backup/create.go",
			original: "source.ClockOffset = true, ", replacement: "_ = true, ",
			testPackage: "tools/cli", testName: "TestBackupIsDatedByTheClocksOfTheNodes",
		},
		{
			name: "backup_ends_by_slowest_clock", file: "tools/backup/create.go",
			original: "Add(clockBounds.Upper)", replacement: "Add(clockBounds.Lower)",
			testPackage: "tools/cli", testName: "TestBackupSpansClocksThatMayBeRight",
		},
		{
			name: "restore_discards_clock_offset", file: "tools/cli/backup.go",
			original: "options.ClockOffset = ", replacement: "_ = ",
			testPackage: "tools/cli", testName: "TestRestoredRowsPassAFenceAheadOfThisMachine",
		},
		{
			name: "simulated_transfer_is_debited_on_stalled_link", file: "core/payment/transfer.go",
			original: "case link.isStalled:", replacement: "case false:",
			testPackage: "testsupport/sim", testName: "TestLoggedTransferIsRefusedOnStalledLink",
		},
	}...)
}
