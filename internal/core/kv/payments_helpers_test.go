package kv

import (
	"fmt"
	"strconv"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	testRetentionMs = 64_000
	testStartMs     = 1 << 40
)

// testCluster is the data shards of a cluster. Its methods do what their leaders would.
type testCluster struct {
	t                reporter
	shards           []*testShard
	clockMs, stampMs int64
}

func newTestCluster(t reporter, shardCount int, balances map[string]int64) *testCluster {
	c := &testCluster{t: t}
	for range shardCount {
		c.shards = append(c.shards, newTestShard())
	}
	c.stampShards()
	for key, balance := range balances {
		c.putValue(key, strconv.FormatInt(balance, 10))
	}
	return c
}

// stampShards starts a new term in every shard.
func (c *testCluster) stampShards() {
	c.stampMs++
	for _, shard := range c.shards {
		shard.execute(command.StampArguments{UnixMs: testStartMs + c.stampMs}.BuildCommand())
	}
}

func (c *testCluster) findShardID(key []byte) quorum.ShardID {
	return command.FindDataShard(command.HashKey(key), len(c.shards))
}

func (c *testCluster) findShard(key []byte) *testShard { return c.shards[c.findShardID(key)-1] }

func (c *testCluster) execute(request command.Command) command.Result {
	request.ShardCount = uint32(len(c.shards))
	return c.findShard(request.Key).execute(request)
}

func (c *testCluster) putValue(key, value string) {
	c.execute(command.Command{
		Kind: command.Put, Key: []byte(key), Value: []byte(value), RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	})
}

func (c *testCluster) getValue(key string) string {
	return string(c.execute(command.Command{Kind: command.Get, Key: []byte(key)}).Value)
}

func (c *testCluster) expectValues(keysAndValues ...string) {
	c.t.Helper()
	for index := 0; index < len(keysAndValues); index += 2 {
		if actual := c.getValue(keysAndValues[index]); actual != keysAndValues[index+1] {
			c.t.Fatalf("%s is %q, expected %q", keysAndValues[index], actual, keysAndValues[index+1])
		}
	}
}

// expectOutcome executes request and compares "applied", the reason, or the name of an error status.
func (c *testCluster) expectOutcome(request command.Command, expected string) command.Result {
	c.t.Helper()
	result := c.execute(request)
	if actual := describeOutcome(result); actual != expected {
		c.t.Fatalf("%v of %s gave %s, expected %s", request.Kind, request.Key, actual, expected)
	}
	return result
}

func describeOutcome(result command.Result) string {
	switch {
	case result.Status == command.StatusOK:
		return "applied"
	case result.Reason != command.ReasonNone:
		return result.Reason.String()
	case result.Refusal != command.RefusalNone:
		return result.Refusal.String()
	}
	return result.Status.String()
}

func (c *testCluster) listTransfers() (transfers []*Transfer) {
	for _, shard := range c.shards {
		transfers = append(transfers, shard.buildPaymentsView().transfers...)
	}
	return transfers
}

func (c *testCluster) buildCredit(sent *Transfer) command.Command {
	floor, _ := c.findShard(sent.From).GetOutbox(sent.Destination)
	return sent.BuildCredit(c.findShardID(sent.From), floor)
}

// settleTransfer logs the destination's answer in the source, and returns the result of that entry.
func (c *testCluster) settleTransfer(sent *Transfer, answer command.Result) command.Result {
	delivery := command.Delivery{Peer: sent.Destination, Sequence: sent.Sequence, Reason: answer.Reason}
	entry := map[command.Status]command.Command{
		command.StatusOK:       {Kind: command.Settle, Value: command.AppendSettlement(nil, delivery)},
		command.StatusRejected: command.RefundArguments{Delivery: delivery}.BuildCommand(sent.From),
		command.StatusReused:   {Kind: command.Suspend, Value: command.AppendSuspension(nil, delivery, command.SuspensionUndelivered)},
		command.StatusExpired:  {Kind: command.Suspend, Value: command.AppendSuspension(nil, delivery, command.SuspensionInDoubt)},
		command.StatusUnknown:  {Kind: command.Settle},
	}[answer.Status]
	return c.findShard(sent.From).execute(entry)
}

func (c *testCluster) deliverTransfers() {
	for _, sent := range c.listTransfers() {
		c.settleTransfer(sent, c.execute(c.buildCredit(sent)))
	}
}

// advanceClock starts the pending timeouts, lets elapsedMs pass and releases the holds that are due.
func (c *testCluster) advanceClock(elapsedMs int64) {
	for _, step := range []int64{0, elapsedMs} {
		c.clockMs += step
		for _, shard := range c.shards {
			shard.execute(command.AdvanceArguments{ClockMs: c.clockMs, RetentionMs: testRetentionMs, UnixMs: testStartMs + c.clockMs}.BuildCommand())
			for _, release := range shard.ListReleases(1000) {
				shard.execute(release)
			}
		}
	}
}

func (c *testCluster) reloadShard(index int) {
	view := c.shards[index].OpenView()
	defer view.Release()
	before := c.shards[index].Store
	after := decodeStore(c.t, encodeView(c.t, view))
	if after.computeDigest() != view.Digest() || after.CountDataBytes() != before.CountDataBytes() || after.Stats().Payments != before.Stats().Payments {
		c.t.Fatalf("shard %d differs after a reload: %+v, expected %+v", index+1, after.Stats(), before.Stats())
	}
	c.shards[index].Store = after
}

// withKey returns request with idempotencyKey as its identity.
func withKey(idempotencyKey string, request command.Command) command.Command {
	if err := request.SetIdempotencyKey(idempotencyKey); err != nil {
		panic(err)
	}
	return request
}

func buildAdd(key string, delta int64) command.Command {
	return command.Command{
		Kind: command.Add, Key: []byte(key),
		Add: command.AddArguments{Delta: delta, MaxBalance: command.NoMaxBalance},
	}
}

func buildTransfer(from, to string, amount, holdTimeoutMs int64) command.Command {
	return command.Command{
		Kind: command.Transfer, Key: []byte(from),
		Transfer: command.TransferArguments{Destination: []byte(to), Amount: amount, HoldTimeoutMs: holdTimeoutMs},
	}
}

// deriveCommand returns the Resolve, Capture or Void with the identity of write.
func deriveCommand(kind command.Kind, write command.Command, amount int64) command.Command {
	return command.Command{
		Kind: kind, Key: write.Key, RequestID: write.RequestID, Flags: write.Flags & command.FlagIdempotencyKey,
		Capture: command.CaptureArguments{Amount: amount},
	}
}

// runWithEachIdentity runs test with a function that gives a write a new identity of one kind.
func runWithEachIdentity(t *testing.T, test func(t *testing.T, identify func(command.Command) command.Command)) {
	count := uint64(0)
	t.Run("request_id", func(t *testing.T) {
		test(t, func(write command.Command) command.Command {
			count++
			write.RequestID = command.BuildRequestID(testStartMs, 0, count)
			return write
		})
	})
	t.Run("idempotency_key", func(t *testing.T) {
		test(t, func(write command.Command) command.Command {
			count++
			return withKey(fmt.Sprint("payment-", count), write)
		})
	})
}
