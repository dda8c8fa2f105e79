package payment_test

import (
	"fmt"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// linkTest has the account from in shard 1 and the account to in shard 2.
type linkTest struct {
	*kvtest.Cluster
	from, to string
}

func newLinkTest(t *testing.T) linkTest {
	c := kvtest.NewCluster(t, 2, nil)
	l := linkTest{c, c.FindKeyInShard(1), c.FindKeyInShard(2)}
	c.PutValue(l.from, "100")
	c.PutValue(l.to, "0")
	return l
}

func (l linkTest) buildPayment(name string) command.Command {
	return kvtest.WithKey(name, kvtest.BuildTransfer(l.from, l.to, 10, 0))
}

func (l linkTest) completePayments(names ...string) {
	for _, name := range names {
		l.Execute(l.buildPayment(name))
		l.DeliverTransfers()
	}
}

func (l linkTest) joinShards() error {
	_, err := kv.JoinTransfers([]payment.ShardTransit{l.CopyTransit(1), l.CopyTransit(2)})
	return err
}

func TestDisagreeingLinkStopsUntilItIsReset(t *testing.T) {
	for name, test := range map[string]struct {
		rolledBackIndex int
		lostNames       []string
	}{
		"the sequence has another transfer's answer": {0, []string{"lost"}},
		"the sequence is below the floor":            {0, []string{"lost", "lost too"}},
		"the floor passes a missing credit":          {1, []string{"lost"}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLinkTest(t)
			l.completePayments("kept")
			rollBack := l.SaveShard(test.rolledBackIndex)
			l.completePayments(test.lostNames...)
			rollBack()
			from, _ := strconv.Atoi(l.GetValue(l.from))
			to, _ := strconv.Atoi(l.GetValue(l.to))

			l.ExpectOutcome(l.buildPayment("new"), "transfer_pending")
			if l.joinShards() == nil {
				t.Error("JoinTransfers accepted a link whose ends disagree")
			}
			delayed := l.BuildCredit(l.ListTransfers()[0])
			l.DeliverTransfers()
			l.ReloadShard(0)
			l.ReloadShard(1)
			l.ExpectOutcome(delayed, "reused")
			l.ExpectOutcome(l.buildPayment("new"), "transfer_pending")
			l.ExpectOutcome(l.buildPayment("refused"), "destination_unavailable")
			l.ExpectValues(l.from, strconv.Itoa(from-10), l.to, strconv.Itoa(to))
			if count := l.Shards[0].Stats().Payments.StoppedLinkCount; count != 1 {
				t.Fatalf("%d links are stopped, expected 1", count)
			}

			if inDoubt, err := l.ResetLinks(), l.joinShards(); len(inDoubt) > 0 || err != nil {
				t.Fatalf("the reset wrote off %+v, and JoinTransfers then gave the error %v", inDoubt, err)
			}
			l.completePayments("refused")
			l.Execute(delayed)
			l.ExpectOutcome(l.buildPayment("new"), "applied")
			l.ExpectOutcome(l.buildPayment("refused"), "applied")
			l.ExpectValues(l.from, strconv.Itoa(from-20), l.to, strconv.Itoa(to+20))
			if stats := l.Shards[0].Stats().Payments; stats.StoppedLinkCount+stats.TransitCount != 0 {
				t.Fatalf("the stats are %+v, expected no stopped link and no transfer", stats)
			}
		})
	}
}

func TestNewTransferDoesNotGetLostTransfersRefusal(t *testing.T) {
	l := newLinkTest(t)
	rollBack := l.SaveShard(0)
	l.PutValue(l.to, "text")
	l.completePayments("lost")
	l.PutValue(l.to, "0")
	rollBack()
	l.completePayments("new")
	l.ExpectOutcome(l.buildPayment("new"), "transfer_pending")
}

func TestForgottenTransferIsWrittenOff(t *testing.T) {
	l := newLinkTest(t)
	doubted := l.buildPayment("doubted")
	l.Execute(doubted)
	rollBack := l.SaveShard(0)
	l.completePayments("doubted", "lost")
	rollBack()
	l.DeliverTransfers()
	// No reset forgets a transfer that its caller has not seen.
	if report := l.SendLinkReset(0, command.LinkReset{Epoch: 1}); report.StoppedCount != 1 {
		t.Fatalf("the report is %+v, expected a stopped link", report)
	}
	if inDoubt, expected := l.ResetLinks(), (command.ReportedTransfer{Destination: 2, From: l.from, To: l.to, Amount: 10}); len(inDoubt) != 1 || inDoubt[0] != expected {
		t.Fatalf("the reset wrote off %+v, expected %+v", inDoubt, expected)
	}
	l.DeliverTransfers()
	l.ExpectValues(l.from, "90", l.to, "20")
	if repeat, resolved := l.Execute(doubted), l.Execute(kvtest.DeriveCommand(command.Resolve, doubted, 0)); repeat.Status != command.StatusExpired || resolved.GetResolveOutcome() != "expired" || !resolved.Status.IsDefinite() {
		t.Fatalf("the repeat gave %+v and Resolve %+v, expected both to be expired", repeat, resolved)
	}
}

func TestResetSparesTransferWithoutAnswer(t *testing.T) {
	l := newLinkTest(t)
	l.Execute(l.buildPayment("credited"))
	l.ExpectOutcome(l.BuildCredit(l.ListTransfers()[0]), "applied")
	l.ResetLinks()
	l.DeliverTransfers()
	l.ExpectValues(l.from, "90", l.to, "10")
}

// A rollback of any shards loses the transfers before it. Each later one is credited exactly if its outcome is applied.
func TestTransfersAfterRollbackAreExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := kvtest.NewCluster(t, 2, map[string]int64{"a": 1000, "b": 1000, "c": 1000})
		const accountCount = 60
		for index := range accountCount {
			if index%4 != 0 {
				c.PutValue(fmt.Sprint("to/", index), "0")
			}
		}
		var transfers []command.Command
		var credits []sentCredit
		runStep := func() {
			switch step := rapid.IntRange(0, 11).Draw(t, "step"); {
			case step < 4 && len(transfers) < accountCount:
				to := fmt.Sprint("to/", len(transfers))
				transfers = append(transfers, kvtest.WithKey(to, kvtest.BuildTransfer(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "from"), to, 1, 0)))
				c.Execute(transfers[len(transfers)-1])
			case step < 6:
				for _, unsettled := range c.ListTransfers() {
					credits = append(credits, sentCredit{transfer: unsettled, credit: c.BuildCredit(unsettled)})
				}
			case step < 9 && len(credits) > 0:
				sent := rapid.SampledFrom(credits).Draw(t, "credit")
				if answer := c.Execute(sent.credit); rapid.Bool().Draw(t, "isAnswered") {
					c.SettleTransfer(sent.transfer, answer)
				}
			case step == 9:
				c.DeliverTransfers()
			case step == 10:
				c.ReloadShard(rapid.IntRange(0, 1).Draw(t, "shard"))
			case rapid.Bool().Draw(t, "isReset"):
				c.ResetLinks()
			}
		}
		rollBacks := []func(){c.SaveShard(0), c.SaveShard(1)}
		for range 4 {
			for range 12 {
				runStep()
			}
			index := rapid.IntRange(0, 1).Draw(t, "saved")
			rollBacks[index] = c.SaveShard(index)
		}
		for _, rollBack := range rollBacks {
			rollBack()
		}
		firstNew := len(transfers)
		credits = nil
		for range 50 {
			runStep()
		}
		for range 3 {
			for _, transfer := range transfers[firstNew:] {
				c.Execute(transfer)
			}
			c.DeliverTransfers()
			c.ResetLinks()
			c.DeliverTransfers()
		}
		for index, transfer := range transfers[firstNew:] {
			if (firstNew+index)%4 == 0 {
				c.ExpectOutcome(transfer, "destination_not_found")
			} else {
				c.ExpectOutcome(transfer, "applied")
				c.ExpectValues(string(transfer.Transfer.Destination), "1")
			}
		}
		if _, err := kv.JoinTransfers([]payment.ShardTransit{c.CopyTransit(1), c.CopyTransit(2)}); err != nil || len(c.ListTransfers()) > 0 {
			t.Fatalf("%d transfers remain, and JoinTransfers gave the error %v", len(c.ListTransfers()), err)
		}
	})
}
