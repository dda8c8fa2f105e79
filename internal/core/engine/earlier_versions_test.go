package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// Until the raise to protocol version 5 a hold has no expires_at, and package wallclock bounds its Capture.
func TestHoldsAreTimelyAtVersion4(t *testing.T) {
	t.Parallel()
	kvtest.RunAtVersion(t, protocol.Version4,
		TestOutageRightAfterHoldCountsTowardTimeout,
		TestOutageOfMajorityCountsTowardTimeout,
		TestRestartedLeaderRejectsClosingAfterTimeout,
		TestRestartedLeaderWithSlowWallClocksRejectsClosingAfterTimeout,
		TestIdleTimeBeforeHoldDoesNotExtendItAfterPowerLoss,
		TestNoHoldIsCapturedLateAfterUncountedOutage,
		TestLateReadingOfAnchorAdmitsNoLateCapture,
		TestSlowLinkFromAnchorAdmitsNoLateCapture,
		TestUncommittedHoldsBeforePowerLossLengthenNoLaterHold,
		TestUncountedOutageRefusesNoTimelyClosing,
		TestFastWallClocksAfterOutageExpireNoHold,
		TestSlowMinorityOfWallClocksAdmitsNoLateCapture,
		TestSlowMajorityOfRunningClocksAdmitsNoLateCapture,
		TestFastMinorityBeforePowerLossAdmitsNoLateCapture,
		TestWrongMinorityBeforePowerLossMisleadsNoCaptureOrBackup,
		TestBackupRevivesNoOverdueHold,
		TestWrongWallClocksRefuseNoBackupWithoutOutage,
		TestWrongWallClocksShortenNoRestoredHold,
		TestSlowWallClocksBeforeOutageShortenNoRestoredHold,
		TestBackupBesideSkewedClocksRevivesNoOverdueHold,
		TestBackupBesideSlowHalfOfClocksRevivesNoOverdueHold,
		TestFastMinorityBeforePowerLossLengthensNoRestoredHold,
		TestResetWallClocksLengthenNoRestoredHold,
		TestRestoredHoldEndsCapturesOnTime,
		TestBoundFromBeforeSuspensionExpiresNoLaterHold,
		TestUnconfirmedBoundIsNotInherited,
		TestLoggedReadingFromBeforeSuspensionExpiresNoLaterHold,
		TestNoHoldIsCapturedLateAfterPartitionAndOutage,
		TestOutageCountsIfOneSurvivorHeardTheAnchor,
		TestOutageOfAllProcessesCountsWithoutWallClocks,
		TestHeardClockOverridesInheritedBound,
		TestHeardClockOverridesInheritedBoundWithoutQuorum,
		TestInheritedBoundFromBeforeHoldDoesNotExpireIt,
		TestRestoredHoldExpiresWithSource,
	)
}
