package clusterstatus

import (
	"fmt"
	"math"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// sumPayments returns the sum of two reports, either of which may be nil. Amounts stop at math.MaxInt64.
func sumPayments(a, b *wqkvv1.PaymentStatus) *wqkvv1.PaymentStatus {
	if b == nil {
		return a
	}
	addAmounts := func(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }
	return &wqkvv1.PaymentStatus{
		IdempotencyRecordCount: a.GetIdempotencyRecordCount() + b.IdempotencyRecordCount,
		HoldCount:              a.GetHoldCount() + b.HoldCount,
		HeldAmount:             addAmounts(a.GetHeldAmount(), b.HeldAmount),
		DeferredRefundCount:    a.GetDeferredRefundCount() + b.DeferredRefundCount,
		TransitCount:           a.GetTransitCount() + b.TransitCount,
		TransitAmount:          addAmounts(a.GetTransitAmount(), b.TransitAmount),
		StalledCount:           a.GetStalledCount() + b.StalledCount,
		StoppedLinkCount:       a.GetStoppedLinkCount() + b.StoppedLinkCount,
	}
}

// DescribePayments returns the held amount and the amount in transit. They are lower bounds unless every data shard serves.
func DescribePayments(status *wqkvv1.ClusterStatus) (held, inTransit string) {
	prefix, payments := "", status.GetPayments()
	if status.KeyCountIsPartial {
		prefix = "at least "
	}
	return fmt.Sprintf("%s%d in %d holds", prefix, payments.GetHeldAmount(), payments.GetHoldCount()),
		fmt.Sprintf("%s%d in %d transfers", prefix, payments.GetTransitAmount(), payments.GetTransitCount())
}

func listPaymentCaveats(payments *wqkvv1.PaymentStatus) (caveats []string) {
	if count := payments.GetStoppedLinkCount(); count > 0 {
		caveats = append(caveats, fmt.Sprintf("%d links between shards refuse transfers, because a rollback has lost acknowledged writes at one of their ends. "+
			"Run `wqkv recover reset-links`, and reconcile the balances.", count))
	}
	if count := payments.GetStalledCount(); count > 0 {
		caveats = append(caveats, fmt.Sprintf("%d transfers are debited and wait for the shard of their destination. They finish when it serves.", count))
	}
	if count := payments.GetDeferredRefundCount(); count > 0 {
		caveats = append(caveats, fmt.Sprintf("%d refunds stay held, because their keys were overwritten with something that is not a balance, or would overflow.", count))
	}
	return caveats
}
