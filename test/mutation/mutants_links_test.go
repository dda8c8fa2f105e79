package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "repeat_needs_no_proof", file: "core/payment/inbox.go",
			original: " || *answer != 0 && answer.getProof() != proof", replacement: "",
			testPackage: "core/engine", testName: "TestReusedSequenceStopsLinkUntilReset",
		},
		{
			name: "floor_passes_missing_credit", file: "core/payment/inbox.go",
			original: "i.isMissingCredits = hasStamp && (", replacement: "i.isMissingCredits = false && (",
			testPackage: "core/payment", testName: "TestDisagreeingLinkStopsUntilItIsReset",
		},
		{
			name: "new_transfer_written_off", file: "core/payment/inbox.go",
			original: " && delivery.StampMs <= link.getDoubtStampMs(delivery.Sequence)", replacement: "",
			testPackage: "core/payment", testName: "TestDisagreeingLinkStopsUntilItIsReset",
		},
		{
			name: "forgotten_transfer_delivered_again", file: "core/payment/inbox.go",
			original: "delivery.StampMs <= link.getDoubtStampMs", replacement: "delivery.StampMs < link.getDoubtStampMs",
			testPackage: "core/payment", testName: "TestForgottenTransferIsWrittenOff",
		},
		{
			name: "reset_renumbers_credited_transfer", file: "core/payment/link_recovery.go",
			original: "transfer.Suspension != command.SuspensionUndelivered", replacement: "transfer.Suspension == command.SuspensionInDoubt",
			testPackage: "core/payment", testName: "TestResetSparesTransferWithoutAnswer",
		},
		{
			name: "reset_trusts_suspension_of_earlier_term", file: "core/shard/link_reset.go",
			original: "s.queueDelivery(tracked)", replacement: "",
			testPackage: "core/engine", testName: "TestRollbackOfResetCreditsNoTransferTwice",
		},
		{
			name: "earlier_epoch_ignores_current_credits", file: "core/payment/inbox.go",
			original: "return i.maxStampMs", replacement: "return i.floorStampMs",
			testPackage: "core/engine", testName: "TestRollbackOfResetCreditsNoTransferTwice",
		},
		{
			name: "reset_lowers_stamp", file: "core/shard/link_reset.go",
			original: "s.proposeStamp(maxStampMs)", replacement: "",
			testPackage: "core/engine", testName: "TestRollbackOfResetCreditsNoTransferTwice",
		},
		{
			name: "stall_is_not_replicated", file: "core/payment/transfer.go",
			original: "case link.isStalled:", replacement: "case false:",
			testPackage: "core/engine", testName: "TestStallOfLinkOutlastsLeaders",
		},
		{
			name: "refused_capture_reported_as_captured", file: "core/payment/hold.go",
			original: " || o.Reason != command.ReasonNone:", replacement: ":",
			testPackage: "core/payment", testName: "TestEveryPairOfClosingsMatchesTheMoney",
		},
		{
			name: "void_does_not_wait_for_capture", file: "core/payment/hold.go",
			original: "case isPending:", replacement: "case isPending && request.Kind == command.Capture:",
			testPackage: "core/engine", testName: "TestVoidWaitsForPendingCapture",
		},
		{
			name: "whole_capture_differs_by_spelling", file: "core/payment/hold.go",
			original: "captured.Amount == open.Amount && ", replacement: "false && ",
			testPackage: "core/payment", testName: "TestEveryPairOfClosingsMatchesTheMoney",
		},
		{
			name: "whole_capture_marked_before_version_3", file: "core/payment/hold.go",
			original: "open.Amount && (s.legacy == nil || s.legacy.MarksWholeCapture())", replacement: "open.Amount",
			testPackage: "core/payment", testName: "TestWholeCaptureKeepsItsFingerprintBeforeVersion3",
		},
	}...)
}
