package mutation

import "cmp"

func init() {
	for _, added := range []mutant{
		{
			name: "lookup_skips_read_barrier", file: "core/shard/request.go",
			original:    "case command.PeekKind(body).IsRead():",
			replacement: "case command.PeekKind(body) == command.Lookup:\ns.answerRead(admitted, body)\ncase command.PeekKind(body).IsRead():",
			testName:    "TestLookupAtAnIsolatedReplicaIsRefused",
		},
		{
			name: "statement_passes_a_drop", file: "core/shard/list_changes.go",
			original: ", s.findLastKeylessChange())", replacement: ", 0)",
			testName: "TestListChangesWaitsForAnAcknowledgedDrop",
		},
		{
			name: "lookup_skips_unread_file", file: "core/shard/lookup.go",
			original:    "s.failSearch(read.request, result)",
			replacement: "s.answerLookup(read, command.Check{LastTail: result.UnreadFile.Tails.Last})",
			testName:    "TestLookupNeverSkipsAnUnreadableFile",
		},
		{
			name: "follower_answers_pending_lookup", file: "core/shard/lookup.go",
			original:    "case !s.IsLeader():\n\t\ts.redirect(read.request, s.GetLeader())",
			replacement: "case !s.IsLeader():\ns.respondToRead(read.request, command.LookupAnswer{State: command.StatePending}.BuildResult())",
			testName:    "TestLookupOfAnAcknowledgedTransferIsNotPending",
		},
		{
			name: "lookup_takes_refusal_for_credit", file: "core/shard/lookup.go",
			original: " && tracked.refusal == command.ReasonNone", replacement: "",
			testName: "TestWaitingLookupSeesTheRefund",
		},
		{
			name: "lookup_denies_forgotten_write", file: "core/payment/write_state.go",
			original: "isForgettable && (!found", replacement: "isForgettable && (false",
			testName: "TestLookupTellsNotFoundFromExpired",
		},
		{
			name: "statement_skips_read_barrier", file: "core/shard/request.go",
			original:    "s.submitListChanges(admitted, body)",
			replacement: "s.answerRead(admitted, body)",
			testName:    "TestListChangesAtAnIsolatedReplicaIsRefused",
		},
		{
			name: "statement_ignores_unapplied_entry", file: "core/shard/list_changes.go",
			original: "max(s.findLastWrite(keyHash), ", replacement: "max(0, ",
			testName: "TestListChangesWaitsForTheKeysUnappliedEntry",
		},
		{
			name: "statement_skips_unread_file", file: "core/statement/statement.go",
			original: "r.visitRecord); err != nil {\n\t\t\treturn buildUnreadOutcome(file, err)", replacement: "r.visitRecord); err != nil {\ncontinue",
			testName: "TestReplicaWithoutAHistoryFileRefusesAndRepairsIt",
		},
		{
			name: "statement_takes_merged_file_for_lost", file: "core/shard/list_changes.go",
			original: " || !s.machine.getStore().GetHistory().GetCatalog().HasFile(outcome.UnreadFile)", replacement: "",
			testName: "TestListChangesStartsAgainAfterAMerge",
		},
		{
			name: "statement_cursor_crosses_rollback", file: "core/statement/statement.go",
			original: " && record.GetChecksum() == r.cursor.AnchorChecksum", replacement: "",
			testPackage: "core/statement", testName: "TestCursorDoesNotCrossARollback",
		},
		{
			name: "statement_cursor_outlives_its_range", file: "core/statement/statement.go",
			original: "if hasLostRange || ", replacement: "if hasLostRange && false || ",
			testPackage: "core/statement", testName: "TestCursorExpiresWithItsRecords",
		},
		{
			name: "statement_asks_one_replica", file: "router/core/read.go",
			original: "!slices.Contains(op.unreadableAt, member) && !member.isDown(now)", replacement: "false",
			testPackage: "router", testName: "TestListChangesFindsTheOnlyGoodCopy",
		},
	} {
		added.testPackage = cmp.Or(added.testPackage, "core/engine")
		mutants = append(mutants, added)
	}
}
