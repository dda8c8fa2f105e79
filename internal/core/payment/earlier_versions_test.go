package payment_test

import (
	"testing"

	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestPaymentRulesHoldAtEarlierVersions(t *testing.T) {
	kvtest.RunAtEarlierVersions(t,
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
