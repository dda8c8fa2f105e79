package kv

import "testing"

func TestJoinKeepsUndeliveredTransferInTransit(t *testing.T) {
	l := newLinkTest(t)
	rollBack := l.saveShard(0)
	l.completePayments("lost", "lost too")
	rollBack()
	l.completePayments("undelivered")
	expectInTransit := func(expected int64) {
		t.Helper()
		if records, err := JoinTransfers([]ShardTransit{l.copyTransit(1), l.copyTransit(2)}); err == nil || len(records) != 1 || records[0].Amount != expected {
			t.Errorf("JoinTransfers returned %+v and the error %v, expected %d in transit and a mismatch", records, err, expected)
		}
	}
	expectInTransit(10)
	// A second rollback loses the reset that has delivered the transfer.
	rollBack = l.saveShard(0)
	l.resetLinks()
	l.deliverTransfers()
	rollBack()
	expectInTransit(0)
}
