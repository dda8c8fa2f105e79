package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func (c *cluster) limitAllNodes() {
	for _, id := range allNodes {
		c.nodes[id].engine.SetResourceLimit("memory is low")
	}
	c.Advance(settleDelay)
}

// exhaustCancellations names unknown identities until a limited leader refuses each kind of request.
func (c *paymentCluster) exhaustCancellations(leader quorum.NodeID) {
	c.T.Helper()
	const maxRecordCount = 1024
	before := c.getStatus(leader).Store.Payments.IdempotencyCount
	kinds := []command.Kind{command.Resolve, command.Capture, command.Void}
	for index := range maxRecordCount + len(kinds) {
		result := c.WaitForResult(c.submitByKey(leader, c.buildPayment(kinds[index%len(kinds)], fmt.Sprint("unknown ", index))))
		if index >= maxRecordCount && result.Refusal != command.RefusalResourceLimit {
			c.T.Fatalf("request %d has the result %+v, expected resource_limit", index, result)
		}
	}
	if added := c.getStatus(leader).Store.Payments.IdempotencyCount - before; added > maxRecordCount {
		c.T.Fatalf("unknown identities added %d records, expected at most %d", added, maxRecordCount)
	}
}

func TestSettlingIsAdmittedAtResourceLimit(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	put := c.BuildPut("1")
	put.Key = c.findKey("other", sourceShard)
	applied := []command.Command{put, c.buildKeyedIncrement("applied")}
	for _, name := range []string{"voided", "captured"} {
		hold := c.buildPayment(command.Transfer, name)
		hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
		applied = append(applied, hold)
	}
	var versions []uint64
	for _, write := range applied {
		versions = append(versions, c.ExpectStatus(c.submitByKey(1, write), command.StatusOK).Version)
	}
	c.limitAllNodes()
	leader := c.WaitForLeader(allNodes...)
	for _, write := range []command.Command{c.buildKeyedIncrement("refused"), c.buildPayment(command.Transfer, "new")} {
		if result := c.ExpectStatus(c.submitByKey(leader, write), command.StatusExhausted); result.Refusal != command.RefusalResourceLimit {
			t.Fatalf("a new %v has the refusal %v, expected resource_limit", write.Kind, result.Refusal)
		}
	}
	for index, write := range applied {
		if result := c.ExpectStatus(c.submitByKey(leader, write), command.StatusOK); result.Version != versions[index] {
			t.Fatalf("the resent %v has version %d, expected %d", write.Kind, result.Version, versions[index])
		}
	}
	c.ExpectStatus(c.submitByKey(leader, c.buildResolve("applied", c.getUnixMs())), command.StatusOK)
	c.expectReason(c.submitByKey(leader, c.buildResolve("refused", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
	c.expectReason(c.submitByKey(leader, c.buildKeyedIncrement("refused")), command.StatusRejected, command.ReasonCanceled)
	c.exhaustCancellations(leader)
	c.ExpectStatus(c.submitByKey(leader, c.buildResolve("applied", c.getUnixMs())), command.StatusOK)
	c.expectReason(c.submitByKey(leader, c.buildResolve("refused", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Void, "voided")), command.StatusOK)
	capture := c.submitByKey(leader, c.buildPayment(command.Capture, "captured"))
	credit := c.takeCredit()
	destination, _ := c.nodes[1].engine.GetShardStatus(destinationShard)
	credit.complete(c.WaitForResult(c.SubmitToShard(destination.Leader, destinationShard, credit.Command)))
	c.ExpectStatus(capture, command.StatusOK)
	c.expectBalances(3, "71", "130")
}

func TestRestoreAddsNoRecordsAtResourceLimit(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.limitAllNodes()
	leader := c.WaitForLeader(allNodes...)
	step := command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand()
	c.ExpectStatus(c.Submit(leader, step), command.StatusOK)
	step = command.RestoreArguments{Step: command.RestoreTombstones, BackupID: 1, Records: make([]byte, 8)}.BuildCommand()
	c.ExpectStatus(c.Submit(leader, step), command.StatusExhausted)
}
