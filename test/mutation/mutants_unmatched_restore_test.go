package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "restore_admits_resend_of_credit_only", file: "tools/backup/unmatched.go",
			original: "(u.hasCreditsWithoutDebit() || ", replacement: "(",
			testPackage: "tools/cli", testName: "TestCreditWithoutDebitIsNotRepeatedAfterRestore",
		},
		mutant{
			name: "restore_keeps_credited_hold_capturable", file: "tools/backup/credited_holds.go",
			original: "return record.LowerExpiresAt(pastExpiresAtMs)", replacement: "return record",
			testPackage: "tools/cli", testName: "TestCreditedCaptureIsNotRepeatedAfterRestore",
		},
		mutant{
			name: "restore_trusts_history_after_credit", file: "tools/backup/credited_holds.go",
			original: " && payeeHistory.RetainedSinceMs <= b.Manifest.StartedAt.UnixMilli()", replacement: "",
			testPackage: "tools/cli", testName: "TestCreditedCaptureIsNotRepeatedAfterRestore",
		},
	)
}
