package payment_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestPaymentRulesHoldAtEarlierVersions(t *testing.T) {
	for version := protocol.Version3; version < protocol.Latest; version++ {
		kvtest.RunAtVersion(t, version,
			TestTransferIsAllOrNothing,
			TestRepeatedCreditKeepsItsAnswer,
			TestTransitIsBounded,
			TestLateOutcomeOutlivesRequestID,
			TestHoldClosesOnce,
			TestHoldOutlivesRetention,
			TestCaptureBeforeHoldCancelsIt,
			TestChangedSourceLosesNoMoney,
			TestEveryPairOfClosingsMatchesTheMoney,
			TestResentHoldDoesNotOpenAgainAfterARestore,
			TestClosingCancelsNoHoldThatARestoreLost,
			TestTransfersConserveMoney,
			TestDisagreeingLinkStopsUntilItIsReset,
			TestNewTransferDoesNotGetLostTransfersRefusal,
			TestForgottenTransferIsWrittenOff,
			TestWrittenOffTransferIsListedUntilAcknowledged,
			TestRestoredWriteOffsAreListedOnceUntilAcknowledged,
			TestResetSparesTransferWithoutAnswer,
			TestTransfersAfterRollbackAreExact,
			TestJoinFindsEveryHalfCopiedTransfer,
		)
	}
}
