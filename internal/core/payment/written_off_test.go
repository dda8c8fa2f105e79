package payment_test

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestWrittenOffTransferIsListedUntilAcknowledged(t *testing.T) {
	l := newLinkTest(t)
	l.Execute(l.buildPayment("doubted"))
	rollBack := l.SaveShard(0)
	l.completePayments("doubted", "lost")
	rollBack()
	l.DeliverTransfers()
	doubted, expected := []command.Delivery{{Peer: 2}}, []command.ReportedTransfer{{Destination: 2, From: l.from, To: l.to, Amount: 10}}
	expectList := func(reset command.LinkReset, expected []command.ReportedTransfer) {
		t.Helper()
		l.ReloadShard(0)
		if report := l.SendLinkReset(0, reset); !slices.Equal(report.WrittenOff, expected) || report.WrittenOffCount != len(expected) {
			t.Fatalf("%+v gave the report %+v, expected the written-off transfers %+v", reset, report, expected)
		}
	}
	undoWriteOff := l.SaveShard(0)
	expectList(command.LinkReset{WriteOffs: doubted}, nil) // an entry of version 3 keeps its effect
	expectList(command.LinkReset{KeepsWriteOffs: true}, nil)
	undoWriteOff()
	expectList(command.LinkReset{WriteOffs: doubted, KeepsWriteOffs: true}, expected)
	expectList(command.LinkReset{Epoch: 1, WriteOffs: doubted, KeepsWriteOffs: true}, expected)
	expectList(command.LinkReset{}, nil)
	expectList(command.LinkReset{KeepsWriteOffs: true, Acknowledged: doubted}, nil)
}
