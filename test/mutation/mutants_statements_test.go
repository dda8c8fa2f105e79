package mutation

func init() {
	for _, added := range []mutant{
		{
			name: "lookup_skips_read_barrier", file: "core/shard/request.go",
			original:    "case command.PeekKind(body).IsRead():",
			replacement: "case command.PeekKind(body) == command.Lookup:\ns.answerRead(admitted, body)\ncase command.PeekKind(body).IsRead():",
			testName:    "TestLookupAtAnIsolatedReplicaIsRefused",
		},
		{
			name: "lookup_skips_unread_file", file: "core/shard/lookup.go",
			original:    "s.failSearch(read.request, result)",
			replacement: "s.answerLookup(read, command.Check{LastTail: result.UnreadFile.Tails.Last})",
			testName:    "TestLookupNeverSkipsAnUnreadableFile",
		},
		{
			name: "follower_answers_pending_lookup", file: "core/shard/lookup.go",
			original:    "default:\n\t\ts.redirect(read.request, s.GetLeader())",
			replacement: "default:\ns.respondToRead(read.request, command.LookupAnswer{State: command.StatePending}.BuildResult())",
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
	} {
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
}
