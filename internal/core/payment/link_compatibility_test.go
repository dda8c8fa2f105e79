package payment_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
)

func TestJoinKeepsUndeliveredTransferInTransit(t *testing.T) {
	l := newLinkTest(t)
	rollBack := l.SaveShard(0)
	l.completePayments("lost", "lost too")
	rollBack()
	l.completePayments("undelivered")
	expectInTransit := func(expected int64) {
		t.Helper()
		if records, err := kv.JoinTransfers([]payment.ShardTransit{l.CopyTransit(1), l.CopyTransit(2)}); err == nil || len(records) != 1 || records[0].Amount != expected {
			t.Errorf("JoinTransfers returned %+v and the error %v, expected %d in transit and a mismatch", records, err, expected)
		}
	}
	expectInTransit(10)
	// A second rollback loses the reset that has delivered the transfer.
	rollBack = l.SaveShard(0)
	l.ResetLinks()
	l.DeliverTransfers()
	rollBack()
	expectInTransit(0)
}
