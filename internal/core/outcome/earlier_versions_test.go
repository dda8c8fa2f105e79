package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestIdentityRulesHoldAtEarlierVersions(t *testing.T) {
	kvtest.RunAtEarlierVersions(t,
		TestResolveReturnsFirstOutcomeOrCancels,
		TestResolveNeverCancelsForgottenWrite,
		TestIdempotencyKeyLastsForWholeRetention,
		TestIdempotencyKeyIsScopedToItsKey,
		TestRequestHorizonCoversTransfersInTransit,
		TestSecondRestoreCancelsNoIgnoredRequestID,
	)
}
