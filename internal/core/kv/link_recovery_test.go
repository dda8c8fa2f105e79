package kv

import (
	"fmt"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/core/command"
)

// saveShard returns a function that rolls the shard back to its present state. The leader after a rollback has a new stamp.
func (c *testCluster) saveShard(index int) (rollBack func()) {
	view := c.shards[index].OpenView()
	defer view.Release()
	encoded := encodeView(c.t, view)
	return func() {
		c.shards[index].Store = decodeStore(c.t, encoded)
		c.stampShards()
	}
}

func (c *testCluster) sendLinkReset(index int, reset command.LinkReset) command.LinkReport {
	request := reset.BuildCommand()
	request.ShardCount = uint32(len(c.shards))
	report, err := command.DecodeLinkReport(c.shards[index].execute(request).Value)
	if err != nil {
		c.t.Fatalf("the report of shard %d: %v", index+1, err)
	}
	return report
}

// resetLinks does what `wqkv recover reset-links` does, and returns the transfers that it writes off.
func (c *testCluster) resetLinks() (inDoubt []command.ReportedTransfer) {
	var epoch command.LinkEpoch
	resets := make([]command.LinkReset, len(c.shards))
	for index := range resets {
		report := c.sendLinkReset(index, command.LinkReset{})
		epoch, inDoubt = max(epoch, report.HighestEpoch+1), append(inDoubt, report.InDoubt...)
		for _, doubted := range report.InDoubt {
			resets[index].WriteOffs = append(resets[index].WriteOffs, command.Delivery{Peer: doubted.Destination, Sequence: doubted.Sequence})
		}
	}
	for index, reset := range resets {
		reset.Epoch = epoch
		c.sendLinkReset(index, reset)
	}
	return inDoubt
}

// linkTest has the account from in shard 1 and the account to in shard 2.
type linkTest struct {
	*testCluster
	from, to string
}

func newLinkTest(t *testing.T) linkTest {
	c := newTestCluster(t, 2, nil)
	l := linkTest{c, c.findKeyInShard(1), c.findKeyInShard(2)}
	c.putValue(l.from, "100")
	c.putValue(l.to, "0")
	return l
}

func (l linkTest) buildPayment(name string) command.Command {
	return withKey(name, buildTransfer(l.from, l.to, 10, 0))
}

func (l linkTest) completePayments(names ...string) {
	for _, name := range names {
		l.execute(l.buildPayment(name))
		l.deliverTransfers()
	}
}

func (l linkTest) joinShards() error {
	_, err := JoinTransfers([]ShardTransit{l.copyTransit(1), l.copyTransit(2)})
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
			rollBack := l.saveShard(test.rolledBackIndex)
			l.completePayments(test.lostNames...)
			rollBack()
			from, _ := strconv.Atoi(l.getValue(l.from))
			to, _ := strconv.Atoi(l.getValue(l.to))

			l.expectOutcome(l.buildPayment("new"), "transfer_pending")
			if l.joinShards() == nil {
				t.Error("JoinTransfers accepted a link whose ends disagree")
			}
			delayed := l.buildCredit(l.listTransfers()[0])
			l.deliverTransfers()
			l.reloadShard(0)
			l.reloadShard(1)
			l.expectOutcome(delayed, "reused")
			l.expectOutcome(l.buildPayment("new"), "transfer_pending")
			l.expectOutcome(l.buildPayment("refused"), "destination_unavailable")
			l.expectValues(l.from, strconv.Itoa(from-10), l.to, strconv.Itoa(to))
			if count := l.shards[0].Stats().Payments.StoppedLinkCount; count != 1 {
				t.Fatalf("%d links are stopped, expected 1", count)
			}

			if inDoubt, err := l.resetLinks(), l.joinShards(); len(inDoubt) > 0 || err != nil {
				t.Fatalf("the reset wrote off %+v, and JoinTransfers then gave the error %v", inDoubt, err)
			}
			l.completePayments("refused")
			l.execute(delayed)
			l.expectOutcome(l.buildPayment("new"), "applied")
			l.expectOutcome(l.buildPayment("refused"), "applied")
			l.expectValues(l.from, strconv.Itoa(from-20), l.to, strconv.Itoa(to+20))
			if stats := l.shards[0].Stats().Payments; stats.StoppedLinkCount+stats.TransitCount != 0 {
				t.Fatalf("the stats are %+v, expected no stopped link and no transfer", stats)
			}
		})
	}
}

func TestNewTransferDoesNotGetLostTransfersRefusal(t *testing.T) {
	l := newLinkTest(t)
	rollBack := l.saveShard(0)
	l.putValue(l.to, "text")
	l.completePayments("lost")
	l.putValue(l.to, "0")
	rollBack()
	l.completePayments("new")
	l.expectOutcome(l.buildPayment("new"), "transfer_pending")
}

func TestForgottenTransferIsWrittenOff(t *testing.T) {
	l := newLinkTest(t)
	doubted := l.buildPayment("doubted")
	l.execute(doubted)
	rollBack := l.saveShard(0)
	l.completePayments("doubted", "lost")
	rollBack()
	l.deliverTransfers()
	// No reset forgets a transfer that its caller has not seen.
	if report := l.sendLinkReset(0, command.LinkReset{Epoch: 1}); report.StoppedCount != 1 {
		t.Fatalf("the report is %+v, expected a stopped link", report)
	}
	if inDoubt, expected := l.resetLinks(), (command.ReportedTransfer{Destination: 2, From: l.from, To: l.to, Amount: 10}); len(inDoubt) != 1 || inDoubt[0] != expected {
		t.Fatalf("the reset wrote off %+v, expected %+v", inDoubt, expected)
	}
	l.deliverTransfers()
	l.expectValues(l.from, "90", l.to, "20")
	if repeat, resolved := l.execute(doubted), l.execute(deriveCommand(command.Resolve, doubted, 0)); repeat.Status != command.StatusExpired || resolved.GetResolveOutcome() != "expired" || !resolved.Status.IsDefinite() {
		t.Fatalf("the repeat gave %+v and Resolve %+v, expected both to be expired", repeat, resolved)
	}
}

func TestResetSparesTransferWithoutAnswer(t *testing.T) {
	l := newLinkTest(t)
	l.execute(l.buildPayment("credited"))
	l.expectOutcome(l.buildCredit(l.listTransfers()[0]), "applied")
	l.resetLinks()
	l.deliverTransfers()
	l.expectValues(l.from, "90", l.to, "10")
}

// A rollback of any shards loses the transfers before it. Each later one is credited exactly if its outcome is applied.
func TestTransfersAfterRollbackAreExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, 2, map[string]int64{"a": 1000, "b": 1000, "c": 1000})
		const accountCount = 60
		for index := range accountCount {
			if index%4 != 0 {
				c.putValue(fmt.Sprint("to/", index), "0")
			}
		}
		var transfers []command.Command
		var credits []sentCredit
		runStep := func() {
			switch step := rapid.IntRange(0, 11).Draw(t, "step"); {
			case step < 4 && len(transfers) < accountCount:
				to := fmt.Sprint("to/", len(transfers))
				transfers = append(transfers, withKey(to, buildTransfer(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "from"), to, 1, 0)))
				c.execute(transfers[len(transfers)-1])
			case step < 6:
				for _, unsettled := range c.listTransfers() {
					credits = append(credits, sentCredit{transfer: unsettled, credit: c.buildCredit(unsettled)})
				}
			case step < 9 && len(credits) > 0:
				sent := rapid.SampledFrom(credits).Draw(t, "credit")
				if answer := c.execute(sent.credit); rapid.Bool().Draw(t, "isAnswered") {
					c.settleTransfer(sent.transfer, answer)
				}
			case step == 9:
				c.deliverTransfers()
			case step == 10:
				c.reloadShard(rapid.IntRange(0, 1).Draw(t, "shard"))
			case rapid.Bool().Draw(t, "isReset"):
				c.resetLinks()
			}
		}
		rollBacks := []func(){c.saveShard(0), c.saveShard(1)}
		for range 4 {
			for range 12 {
				runStep()
			}
			index := rapid.IntRange(0, 1).Draw(t, "saved")
			rollBacks[index] = c.saveShard(index)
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
				c.execute(transfer)
			}
			c.deliverTransfers()
			c.resetLinks()
			c.deliverTransfers()
		}
		for index, transfer := range transfers[firstNew:] {
			if (firstNew+index)%4 == 0 {
				c.expectOutcome(transfer, "destination_not_found")
			} else {
				c.expectOutcome(transfer, "applied")
				c.expectValues(string(transfer.Transfer.Destination), "1")
			}
		}
		if _, err := JoinTransfers([]ShardTransit{c.copyTransit(1), c.copyTransit(2)}); err != nil || len(c.listTransfers()) > 0 {
			t.Fatalf("%d transfers remain, and JoinTransfers gave the error %v", len(c.listTransfers()), err)
		}
	})
}
