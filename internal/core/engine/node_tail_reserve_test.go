package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const smallMaxNodeTailBytes = 4 << 10

// startNodeReserveCluster returns one that can save no file, and whose shards never use their own reserves.
// c.from has the holds "0" and "1", and the result of findKey("large", sourceShard) has a large value.
func startNodeReserveCluster(t *testing.T, historyRetention string) *paymentCluster {
	c := startPaymentClusterAt(t, protocol.Version6, func(options *engine.Options) {
		options.Archive.TailBytes = 32
		options.MaxNodeTailBytes = smallMaxNodeTailBytes
	})
	c.setSetting("history_retention", historyRetention, allNodes...)
	for index := range 2 {
		hold := c.buildPayment(command.Transfer, fmt.Sprint(index))
		hold.Transfer.Amount = 1
		hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
		c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	}
	put := c.BuildPut(strings.Repeat("x", 1<<10))
	put.Key = c.findKey("large", sourceShard)
	c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
	c.Advance(settleDelay)
	c.setArchivesFull(true)
	return c
}

// submitToShardLeader follows redirects, since a resource limit moves leaderships.
func (c *paymentCluster) submitToShardLeader(write command.Command) (request *scripted.Request) {
	for _, id := range allNodes {
		request = c.submitByKey(id, write)
		if c.WaitForResult(request).Status != command.StatusRedirect {
			break
		}
	}
	return request
}

// fillDestinationTails sends keyed Deletes to the destination shard until one is refused, or its tails on node 1 exceed maxBytes.
func (c *paymentCluster) fillDestinationTails(maxBytes int64) (tailBytes int64, isRefused bool) {
	for index := 0; index < smallMaxNodeTailBytes && tailBytes <= maxBytes && !isRefused; index++ {
		deletion := c.buildKeyedDelete(fmt.Sprint(index))
		deletion.Key = c.findKey("missing", destinationShard)
		isRefused = c.WaitForResult(c.submitToShardLeader(deletion)).Status == command.StatusExhausted
		c.Advance(20 * time.Millisecond)
		status, _ := c.nodes[1].engine.GetShardStatus(destinationShard)
		tailBytes = status.Archive.TailBytes
	}
	c.Advance(settleDelay)
	return tailBytes, isRefused
}

func (c *paymentCluster) buildUnkeyedDelete(key []byte) command.Command {
	deletion := c.BuildWrite(command.Delete)
	deletion.Key = key
	deletion.Condition.Overwrite = true
	return deletion
}

func TestShardsOfLimitedNodesShareOneTailReserve(t *testing.T) {
	t.Parallel()
	for historyRetention, unkeyedStatus := range map[string]command.Status{"off": command.StatusOK, "720h": command.StatusExhausted} {
		t.Run(historyRetention, func(t *testing.T) {
			c := startNodeReserveCluster(t, historyRetention)
			c.limitAllNodes()
			// The source shard's few records count too.
			if tailBytes, isRefused := c.fillDestinationTails(smallMaxNodeTailBytes * 5 / 8); !isRefused || tailBytes < smallMaxNodeTailBytes/8 {
				t.Fatalf("the tails have %d bytes and isRefused is %t, expected a refusal near %d", tailBytes, isRefused, smallMaxNodeTailBytes/2)
			}
			c.ExpectStatus(c.submitToShardLeader(c.buildKeyedDelete("cleanup")), command.StatusExhausted)
			large := c.buildKeyedDelete("cleanup")
			large.Key = c.findKey("large", sourceShard)
			c.ExpectStatus(c.submitToShardLeader(large), command.StatusOK)
			c.ExpectStatus(c.submitToShardLeader(large), command.StatusOK) // a resend
			capture := c.buildPayment(command.Capture, "0")
			capture.Capture.Amount = 1
			captureRequest := c.submitByKey(c.WaitForLeader(allNodes...), capture)
			credit := c.takeCredit()
			destination, _ := c.nodes[1].engine.GetShardStatus(destinationShard)
			credit.complete(c.WaitForResult(c.SubmitToShard(destination.Leader, destinationShard, credit.Command)))
			c.ExpectStatus(captureRequest, command.StatusOK)
			c.ExpectStatus(c.submitToShardLeader(c.buildPayment(command.Void, "1")), command.StatusOK)
			c.ExpectStatus(c.submitToShardLeader(c.buildUnkeyedDelete(c.to)), unkeyedStatus)
		})
	}
}

func TestNodeTailReserveStopsClosingsOnlyAtAResourceLimit(t *testing.T) {
	t.Parallel()
	c := startNodeReserveCluster(t, "720h")
	if tailBytes, isRefused := c.fillDestinationTails(smallMaxNodeTailBytes); isRefused || tailBytes <= smallMaxNodeTailBytes {
		t.Fatalf("the tails have %d bytes and isRefused is %t, expected no refusal while the nodes have room", tailBytes, isRefused)
	}
	c.ExpectStatus(c.submitToShardLeader(c.buildPayment(command.Void, "0")), command.StatusOK)
	c.limitAllNodes()
	c.ExpectStatus(c.submitToShardLeader(c.buildPayment(command.Void, "1")), command.StatusExhausted)
	c.ExpectStatus(c.submitToShardLeader(c.buildPayment(command.Void, "0")), command.StatusOK)
	c.setArchivesFull(false)
	c.WaitUntil("the limited nodes admit the void", func() bool {
		return c.WaitForResult(c.submitToShardLeader(c.buildPayment(command.Void, "1"))).Status == command.StatusOK
	})
}
