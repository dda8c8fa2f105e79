package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestIdentityRulesHoldAtEarlierVersions(t *testing.T) {
	for version := protocol.Version3; version < protocol.Latest; version++ {
		kvtest.RunAtVersion(t, version,
			TestResolveReturnsFirstOutcomeOrCancels,
			TestResolveNeverCancelsForgottenWrite,
			TestIdempotencyKeyLastsForWholeRetention,
			TestIdempotencyKeyIsScopedToItsKey,
			TestRequestHorizonCoversTransfersInTransit,
			TestSecondRestoreCancelsNoIgnoredRequestID,
			TestRestoredIdempotencyKeysKeepTheRestOfTheirRetention,
		)
	}
}
