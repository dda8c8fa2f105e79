package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const smallMaxTailBytes = 1 << 10

func limitTails(options *engine.Options) {
	options.Archive.TailBytes = 32
	options.MaxTailBytes = smallMaxTailBytes
}

func (c *cluster) setArchivesFull(isFull bool) {
	for _, id := range allNodes {
		c.nodes[id].isArchiveFull = isFull
	}
}

func (c *paymentCluster) buildKeyedDelete(idempotencyKey string) command.Command {
	deletion := c.buildPayment(command.Delete, idempotencyKey)
	deletion.Key = c.findKey("missing", sourceShard)
	deletion.Condition.Overwrite = true
	return deletion
}

func TestKeyedDeletesStopAtTheReserveOfTheTail(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version6, limitTails)
	c.setArchivesFull(true)
	var result command.Result
	for index := 0; index < smallMaxTailBytes && result.Status != command.StatusExhausted; index++ {
		result = c.WaitForResult(c.submitByKey(1, c.buildKeyedDelete(fmt.Sprint(index))))
	}
	if tailBytes := c.getStatus(1).Archive.TailBytes; result.Status != command.StatusExhausted || tailBytes < 2*smallMaxTailBytes || tailBytes > 3*smallMaxTailBytes {
		t.Fatalf("the last delete got %v with tails of %d bytes, expected a refusal just after %d", result.Status, tailBytes, 2*smallMaxTailBytes)
	}
	unrecorded := c.BuildWrite(command.Delete)
	unrecorded.Key = c.from
	unrecorded.Condition.Overwrite = true
	for _, admitted := range []command.Command{c.buildKeyedDelete("0"), unrecorded} {
		if result := c.WaitForResult(c.submitByKey(1, admitted)); !result.Status.IsDefinite() {
			t.Errorf("a delete that adds nothing to the tail got %v: %s", result.Status, result.Message)
		}
	}
	c.WaitUntil("the leader reports the failed tasks", func() bool { return c.getStatus(1).Archive.HasFailingTask })
	c.setArchivesFull(false)
	c.WaitUntil("the tails are files", func() bool { return c.getStatus(1).Archive.TailBytes == 0 && !c.getStatus(1).Archive.HasFailingTask })
}

// startLargeValueCluster returns one in which c.from has holdCount holds of 10 s and a value of smallMaxTailBytes, and no file can be saved.
func startLargeValueCluster(t *testing.T, holdCount int) *paymentCluster {
	c := startSettingsCluster(t, limitTails)
	for index := range holdCount {
		hold := c.buildPayment(command.Transfer, fmt.Sprint(index))
		hold.Transfer.Amount = 1
		hold.Transfer.HoldTimeoutMs = 10_000
		c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
		c.Advance(100 * time.Millisecond)
	}
	put := c.BuildPut(strings.Repeat("x", smallMaxTailBytes))
	put.Key = c.from
	c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
	c.Advance(settleDelay)
	c.setArchivesFull(true)
	return c
}

func (c *paymentCluster) expectBoundedHistoryUntilHoldsClose() {
	c.T.Helper()
	const maxBytes = 8 * smallMaxTailBytes // both tails, each with its reserve and one record
	if sizeBytes := c.openHistorySnapshot(1).CountDataBytes(); sizeBytes > maxBytes {
		c.T.Fatalf("the tails of history have %d bytes, expected at most %d", sizeBytes, maxBytes)
	}
	c.setArchivesFull(false)
	c.WaitUntil("all holds are deferred refunds", func() bool {
		payments := c.getStatus(1).Store.Payments
		return payments.HoldCount == payments.DeferredRefundCount
	})
}

func TestExpiriesWaitForTheReserveOfTheTail(t *testing.T) {
	t.Parallel()
	c := startLargeValueCluster(t, 20)
	c.Advance(11 * time.Second)
	c.expectBoundedHistoryUntilHoldsClose()
}

func TestConcurrentVoidsStopAtTheReserveOfTheTail(t *testing.T) {
	t.Parallel()
	const holdCount = 20
	c := startLargeValueCluster(t, holdCount)
	var voids []*scripted.Request
	for index := range holdCount {
		voids = append(voids, c.submitByKey(1, c.buildPayment(command.Void, fmt.Sprint(index))))
	}
	c.ExpectStatus(voids[0], command.StatusOK)
	c.ExpectStatus(voids[holdCount-1], command.StatusExhausted)
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "0")), command.StatusOK)
	c.expectBoundedHistoryUntilHoldsClose()
}

// Larger limits stand for an earlier release, whose tails had none.
func TestOversizedFrozenTailsBecomeSeveralFiles(t *testing.T) {
	t.Parallel()
	const writeCount = 200
	c := startPaymentClusterAt(t, protocol.Version5, func(options *engine.Options) { options.Archive.TailBytes = 0 })
	c.setSetting("history_retention", "720h", allNodes...)
	c.setSetting("idempotency_retention", "unlimited", allNodes...)
	for index := range writeCount {
		c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement(fmt.Sprint(index))), command.StatusOK)
	}
	limitTails(&c.options)
	c.options.Archive.TierRunCount = writeCount // no merge
	c.restartProcess(allNodes...)
	c.setArchivesFull(true)
	c.WaitUntil("the history is frozen", func() bool { return c.openHistorySnapshot(1).GetFrozenTail() != nil })
	end := c.openHistorySnapshot(1).GetEnd()

	c.clusterMap = c.clusterMap.RaiseProtocolVersion(protocol.Version6)
	c.sendMap(allNodes...)
	c.Advance(settleDelay)
	c.expectEqualReplicas()
	c.setArchivesFull(false)
	leader := c.WaitForLeader(allNodes...)
	c.WaitUntil("the tails are files", func() bool { return c.getStatus(leader).Archive.TailBytes == 0 })
	for _, files := range [][]*archive.Descriptor{c.listFiles(leader), c.listHistoryFiles(leader)} {
		recordCount := 0
		for _, file := range files {
			recordCount += file.RecordCount
		}
		if len(files) < 4 || recordCount != writeCount {
			t.Errorf("%d files have %d records, expected at least 4 with %d", len(files), recordCount, writeCount)
		}
	}
	for index := range writeCount {
		if result := c.ExpectStatus(c.submitByKey(leader, c.buildKeyedIncrement(fmt.Sprint(index))), command.StatusOK); result.Balance != int64(101+index) {
			t.Fatalf("the resend of write %d gave the balance %d, expected %d", index, result.Balance, 101+index)
		}
	}
	if actual := c.openHistorySnapshot(leader).GetCatalog().GetEnd(); actual != end {
		t.Errorf("the history ends at %+v, expected %+v", actual, end)
	}
	c.expectEqualReplicas()
}
