package engine_test

import (
	"maps"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// readDuration is one round trip from the iteration that admits a read.
const readDuration = 3 * stepInterval

// listMessagesInFlight returns the messages of one kind by receiver.
func (c *cluster) listMessagesInFlight(kind replica.MessageKind) map[quorum.NodeID][]replica.Message {
	found := map[quorum.NodeID][]replica.Message{}
	for _, sent := range c.inFlight {
		for _, message := range new(engine.FrameInspector).DecodeMessages(sent.data) {
			if message.Kind == kind {
				found[sent.to] = append(found[sent.to], message)
			}
		}
	}
	return found
}

func (c *cluster) readAllShards(id quorum.NodeID) (reads []*scripted.Request) {
	for shard := range quorum.ShardID(len(c.clusterMap.Shards)) {
		reads = append(reads, c.SubmitToShard(id, shard, scripted.BuildGet()))
	}
	return reads
}

func (c *cluster) expectAnswered(reads ...*scripted.Request) {
	c.T.Helper()
	for index, read := range reads {
		if !read.IsAnswered || !read.Status.IsDefinite() {
			c.T.Fatalf("read %d has answered=%t and status %v, expected a definite answer", index, read.IsAnswered, read.Status)
		}
	}
}

func TestShardsShareOneReadRoundFromVersion6(t *testing.T) {
	t.Parallel()
	const shardCount = 20
	for version, expectedRoundCount := range map[protocol.Version]int{protocol.Version5: shardCount, protocol.Version6: 1} {
		c := createCluster(t)
		c.clusterMap.ProtocolVersion = version
		c.clusterMap.Shards = slices.Repeat([]placement.Shard{{Members: allNodes}}, shardCount)
		c.initialize()
		reads := c.readAllShards(1)
		c.Advance(stepInterval)
		rpcIDs := map[uint64]bool{}
		for _, requests := range c.listMessagesInFlight(replica.ReadRequest) {
			for _, request := range requests {
				rpcIDs[request.RPCID] = true
			}
		}
		if len(rpcIDs) != expectedRoundCount {
			t.Fatalf("the reads at version %d started %d rounds, expected %d", version, len(rpcIDs), expectedRoundCount)
		}
		c.Advance(readDuration - stepInterval)
		c.expectAnswered(reads...)
	}
}

func TestReplyToEarlierSharedRoundDoesNotConfirmRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Submit(1, scripted.BuildGet())
	c.Advance(2 * stepInterval)
	if len(c.listMessagesInFlight(replica.ReadReply)[1]) == 0 {
		t.Fatal("no reply is in flight")
	}
	delayed := slices.Clone(c.inFlight)
	c.inFlight = nil
	c.Advance(20 * stepInterval) // the hedge answers the first read

	pausedAt := c.Now
	c.crash(1)
	c.Partition(1)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
	c.nodes[1].crashed = false
	// The clock of node 1 has stopped too, so its peers look healthy.
	c.nodes[1].suspendedTime = c.Now - pausedAt
	read := c.Submit(1, scripted.BuildGet())
	c.Advance(stepInterval)
	c.inFlight = append(c.inFlight, delayed...)
	c.ExpectStatus(read, command.StatusUnavailable)
}

func TestRecoveringReplicaReportsItsFlagsToSharedRound(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Submit(1, scripted.BuildGet())
	c.Advance(stepInterval)
	asked := slices.Min(slices.Collect(maps.Keys(c.listMessagesInFlight(replica.ReadRequest))))
	delayed := slices.Clone(c.inFlight)
	c.start(asked)
	c.nodes[asked].diskStalled = true
	c.WaitUntil("the restarted node follows node 1", func() bool { return c.getStatus(asked).Leader == 1 })
	c.ExpectFlags(asked, true, false)

	c.inFlight = slices.DeleteFunc(delayed, func(sent frame) bool { return sent.to != asked })
	c.Advance(stepInterval)
	replies := c.listMessagesInFlight(replica.ReadReply)[1]
	if len(replies) != 1 || replies[0].Flags&quorum.Recovering == 0 {
		t.Fatalf("the replies are %+v, expected one with the flag Recovering", replies)
	}
}

func TestSharedRoundIsHedgedAroundStalledPeer(t *testing.T) {
	t.Parallel()
	c := startManyShards(t, 20)
	reads := c.readAllShards(1)
	c.Advance(stepInterval)
	c.crash(slices.Min(slices.Collect(maps.Keys(c.listMessagesInFlight(replica.ReadRequest)))))
	// The hedge delay is 2 ms and two round trips.
	c.Advance(6*stepInterval + readDuration)
	c.expectAnswered(reads...)
}

func TestHaltedReplicaDelaysNoOtherShardOfSharedRound(t *testing.T) {
	t.Parallel()
	const haltedShard = 7
	c := startManyShards(t, 20)
	reads := c.readAllShards(1)
	c.Advance(stepInterval)
	for asked := range c.listMessagesInFlight(replica.ReadRequest) {
		c.nodes[asked].engine.InspectReplica(haltedShard).Halt("halted by the test")
	}
	c.Advance(readDuration - stepInterval)
	if reads[haltedShard].IsAnswered {
		t.Fatal("a halted replica has confirmed a read")
	}
	c.expectAnswered(slices.Delete(slices.Clone(reads), haltedShard, haltedShard+1)...)
	c.WaitForResult(reads[haltedShard])
	c.expectAnswered(reads...)
}

func TestAcknowledgementWaitsForItsOwnBatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, id := range allNodes {
		c.nodes[id].diskStalled = true
	}
	first := c.Submit(1, c.BuildPut("first"))
	c.Advance(2 * stepInterval)
	second := c.Submit(1, c.BuildPut("second"))
	c.Advance(2 * stepInterval)
	// Only the batches in flight end. They have the first write.
	for _, id := range allNodes {
		runTasks(&c.nodes[id].diskTasks)
	}
	c.ExpectStatus(first, command.StatusOK)
	if c.Advance(settleDelay); second.IsAnswered {
		t.Fatalf("a write that no node has flushed ended as %v", second.Status)
	}
}
