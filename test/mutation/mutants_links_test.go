package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "repeat_needs_no_proof", file: "core/kv/inbox.go",
			original: " || *answer != 0 && answer.getProof() != proof", replacement: "",
			testPackage: "core/engine", testName: "TestReusedSequenceStopsLinkUntilReset",
		},
		{
			name: "floor_passes_missing_credit", file: "core/kv/inbox.go",
			original: "i.isMissingCredits = hasStamp && (", replacement: "i.isMissingCredits = false && (",
			testPackage: "core/kv", testName: "TestDisagreeingLinkStopsUntilItIsReset",
		},
		{
			name: "new_transfer_written_off", file: "core/kv/inbox.go",
			original: " && delivery.StampMs <= link.getDoubtStampMs(delivery.Sequence)", replacement: "",
			testPackage: "core/kv", testName: "TestDisagreeingLinkStopsUntilItIsReset",
		},
		{
			name: "forgotten_transfer_delivered_again", file: "core/kv/inbox.go",
			original: "delivery.StampMs <= link.getDoubtStampMs", replacement: "delivery.StampMs < link.getDoubtStampMs",
			testPackage: "core/kv", testName: "TestForgottenTransferIsWrittenOff",
		},
		{
			name: "reset_renumbers_credited_transfer", file: "core/kv/link_recovery.go",
			original: "transfer.Suspension != command.SuspensionUndelivered", replacement: "transfer.Suspension == command.SuspensionInDoubt",
			testPackage: "core/kv", testName: "TestResetSparesTransferWithoutAnswer",
		},
		{
			name: "reset_trusts_suspension_of_earlier_term", file: "core/shard/link_reset.go",
			original: "s.queueDelivery(tracked)", replacement: "",
			testPackage: "core/engine", testName: "TestRollbackOfResetCreditsNoTransferTwice",
		},
		{
			name: "earlier_epoch_ignores_current_credits", file: "core/kv/inbox.go",
			original: "return i.maxStampMs", replacement: "return i.floorStampMs",
			testPackage: "core/engine", testName: "TestRollbackOfResetCreditsNoTransferTwice",
		},
		{
			name: "reset_lowers_stamp", file: "core/shard/link_reset.go",
			original: "s.proposeStamp(maxStampMs)", replacement: "",
			testPackage: "core/engine", testName: "TestRollbackOfResetCreditsNoTransferTwice",
		},
		{
			name: "stall_is_not_replicated", file: "core/kv/transfer.go",
			original: "case link.isStalled:", replacement: "case false:",
			testPackage: "core/engine", testName: "TestStallOfLinkOutlastsLeaders",
		},
		{
			name: "refused_capture_reported_as_captured", file: "core/kv/hold.go",
			original: " || o.reason != command.ReasonNone:", replacement: ":",
			testPackage: "core/kv", testName: "TestEveryPairOfClosingsMatchesTheMoney",
		},
		{
			name: "void_does_not_wait_for_capture", file: "core/kv/hold.go",
			original: "case pending != nil:", replacement: "case pending != nil && request.Kind == command.Capture:",
			testPackage: "core/engine", testName: "TestVoidWaitsForPendingCapture",
		},
		{
			name: "whole_capture_differs_by_spelling", file: "core/kv/hold.go",
			original: "captured.Amount == open.Amount && ", replacement: "false && ",
			testPackage: "core/kv", testName: "TestEveryPairOfClosingsMatchesTheMoney",
		},
		{
			name: "whole_capture_marked_before_version_3", file: "core/kv/hold.go",
			original: "open.Amount && s.transit.stampMs != 0", replacement: "open.Amount",
			testPackage: "core/kv", testName: "TestWholeCaptureKeepsItsFingerprintBeforeVersion3",
		},
	}...)
}
