package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// rollbackCluster delivers credits to a store of its own, so that a rollback of all disks hits only the source.
type rollbackCluster struct {
	*paymentCluster
	destination *kv.Store
}

// startRollbackCluster returns a link with one transfer, whose sequence has the answer to another of 30.
func startRollbackCluster(t *testing.T, version protocol.Version) rollbackCluster {
	c := rollbackCluster{startPaymentClusterAt(t, version), kv.NewStore()}
	put := c.BuildPut("100")
	put.Key = c.to
	c.applyAtDestination(put)
	c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	c.WaitUntil("a credit is sent", func() bool { return len(c.credits) > 0 })
	lost := c.credits[0].Command
	lost.Credit.Delivery.IdentityHash++
	lost.Credit.Delivery.StampMs--
	c.applyAtDestination(lost)
	return c
}

func (c rollbackCluster) applyAtDestination(applied command.Command) (result command.Result) {
	c.destination.Apply(c.newID(), applied.AppendTo(nil), command.HashKey(applied.Key), &result)
	return result
}

func (c rollbackCluster) deliverCredits() {
	for end := c.Now + settleDelay; c.Now < end; c.Advance(stepInterval) {
		if len(c.credits) > 0 {
			credit := c.takeCredit()
			credit.complete(c.applyAtDestination(credit.Command))
		}
	}
}

// saveDisks returns a function that restarts every node on its present disk.
func (c rollbackCluster) saveDisks() (rollBack func()) {
	images := map[quorum.NodeID]*memfs.FS{}
	for _, id := range allNodes {
		images[id] = c.copyDisk(id, memfs.AsImage)
	}
	return func() {
		c.credits = nil
		for _, id := range allNodes {
			c.replaceDisk(id, images[id].Clone(memfs.AsImage))
			c.nodes[id].engine.ClearLostState()
		}
	}
}

func (c rollbackCluster) sendLinkReset(reset command.LinkReset) command.Result {
	c.T.Helper()
	built := reset.BuildCommand()
	built.ShardCount = uint32(c.clusterMap.CountDataShards())
	started := c.SubmitToShard(c.WaitForLeader(allNodes...), sourceShard, built)
	c.deliverCredits()
	return c.WaitForResult(started)
}

func (c rollbackCluster) expectOneCredit() {
	c.T.Helper()
	var result command.Result
	get := command.Command{Kind: command.Get, Key: c.to}
	if c.destination.Read(get.AppendTo(nil), command.HashKey(c.to), &result); string(result.Value) != "160" {
		c.T.Fatalf("the destination's balance is %s, expected 160", result.Value)
	}
}

func TestRollbackOfResetCreditsNoTransferTwice(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isCopyStopped bool
		clockErrorMs  int64
	}{
		"the copy has the stopped link":       {isCopyStopped: true},
		"the copy precedes the stop":          {},
		"the clocks are set back for a reset": {isCopyStopped: true, clockErrorMs: -60_000},
	} {
		t.Run(name, func(t *testing.T) {
			c := startRollbackCluster(t, protocol.Latest)
			if test.isCopyStopped {
				c.deliverCredits()
			}
			for _, id := range allNodes {
				c.nodes[id].clockErrorMs = test.clockErrorMs
			}
			rollBack := c.saveDisks()
			for epoch := range command.LinkEpoch(3) {
				rollBack()
				c.WaitForLeader(allNodes...)
				c.deliverCredits()
				report, err := command.DecodeLinkReport(c.sendLinkReset(command.LinkReset{Epoch: epoch + 1}).Value)
				if c.expectOneCredit(); err != nil || len(report.InDoubt) != int(min(epoch, 1)) {
					t.Fatalf("reset %d gave %+v and the error %v, expected the transfer in doubt after the first", epoch+1, report, err)
				}
			}
		})
	}
}

// The destination has since lost the other transfer, so it credits the suspended one when the leader asks again.
func TestResetDoesNotRepeatCreditThatConfirmationDelivered(t *testing.T) {
	t.Parallel()
	c := startRollbackCluster(t, protocol.Latest)
	c.deliverCredits()
	c.saveDisks()()
	put := c.BuildPut("130")
	c.destination, put.Key = kv.NewStore(), c.to
	c.applyAtDestination(put)
	report, err := command.DecodeLinkReport(c.sendLinkReset(command.LinkReset{Epoch: 1}).Value)
	if c.expectOneCredit(); err != nil || report.StoppedCount != 0 {
		t.Fatalf("the reset gave %+v and the error %v, expected no stopped link", report, err)
	}
}
