package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "inherited_transfer_is_pending", file: "core/shard/lookup.go",
			original: "(unsettled).isInherited = true", replacement: "(unsettled)",
			testPackage: "core/engine", testName: "TestNextLeaderDoesNotReportAcknowledgedTransferAsPending",
		},
		{
			name: "inherited_decision_is_pending", file: "core/coordinator/completion.go",
			original: "timeoutCause = FailureInheritedTimeout", replacement: "timeoutCause = FailureTimeout",
			testPackage: "core/engine", testName: "TestNextLeaderDoesNotReportAcknowledgedDecisionAsPending",
		},
		{
			name: "lookup_reports_credit_before_first_commit", file: "core/shard/lookup.go",
			original: "case !s.payments.areInheritedMarked:", replacement: "case !s.payments.areInheritedMarked:\ns.respondToRead(read.request, answer.BuildResult())\ncase false:",
			testPackage: "core/engine", testName: "TestLeaderReportsNoCreditBeforeItsFirstCommit",
		},
		{
			name: "closed_hold_awaits_its_opening", file: "core/payment/decide.go",
			original: "state != command.StateApplied && state != command.StateHeld", replacement: "s.ledger.FindDecisionOf(id.DeriveClosing()) != nil",
			testPackage: "core/engine", testName: "TestVoidedHoldIsNotPendingForItsOpening",
		},
		{
			name: "lookup_ignores_deferred_refund", file: "core/payment/write_state.go",
			original: "if isReturned && s.", replacement: "if false && isReturned && s.",
			testPackage: "core/engine", testName: "TestLookupHasNoFinalStateWhileRefundIsDeferred",
		},
		{
			name: "upgrade_forgets_unmarked_holds", file: "core/kv/version.go",
			original: "NoteUnmarkedHolds(s.ConvertToVersion(index))", replacement: "NoteUnmarkedHolds(0)",
			testPackage: "core/outcome", testName: "TestLookupOfUnmarkedHoldWithoutItsClosingIsExpired",
		},
		{
			name: "decision_of_hold_has_no_mark", file: "core/payment/decide.go",
			original: "decision.First.IsHold = true", replacement: "",
			testPackage: "core/ledger", testName: "TestLateSettlementOfOpeningDoesNotOutlastClosing",
		},
		{
			name: "restore_expires_later_writes", file: "core/payment/unmarked_holds.go",
			original: "s.restore.MayPrecedeRestore(first.Version)", replacement: "s.restore.IsRestored()",
			testPackage: "core/outcome", testName: "TestLookupOfWriteAfterRestoreIsAppliedAtVersion5",
		},
		{
			name: "restored_hold_counts_as_paid", file: "core/payment/unmarked_holds.go",
			original: " || s.restore.MayPrecedeRestore(first.Version)", replacement: "",
			testPackage: "core/outcome", testName: "TestLookupOfWriteAfterRestoreIsAppliedAtVersion5",
		},
		{
			name: "retry_unmarks_deferred_credit", file: "core/payment/hold.go",
			original: "if debited.isDeferredCredit() {", replacement: "if debited.isDeferredCredit() && lastRetryMs == 0 {",
			testPackage: "core/ledger", testName: "TestDeferredCreditDoesNotChangeStateOfPayeesHold",
		},
	}...)
}
