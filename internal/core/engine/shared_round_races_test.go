package engine_test

import (
	"maps"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// takeFrames removes the frames in flight from the network.
func (c *cluster) takeFrames() (taken []frame) {
	taken, c.inFlight = c.inFlight, nil
	return taken
}

// listAskedNodes returns the receivers of the read requests in flight, in ascending order.
func (c *cluster) listAskedNodes() []quorum.NodeID {
	c.T.Helper()
	asked := slices.Sorted(maps.Keys(c.listMessagesInFlight(replica.ReadRequest)))
	if len(asked) != 2 {
		c.T.Fatalf("the round asks the nodes %v, expected two", asked)
	}
	return asked
}

// runWhileSuspended isolates node 1 and stops its clock during run, so none of its rounds becomes late.
func (c *cluster) runWhileSuspended(run func()) {
	suspendedAt := c.Now
	c.crash(1)
	c.Partition(1)
	run()
	c.nodes[1].crashed = false
	c.nodes[1].suspendedTime += c.Now - suspendedAt
}

func (c *cluster) expectNoStaleValue(read *scripted.Request) {
	c.T.Helper()
	result := c.WaitForResult(read)
	if result.Status.IsDefinite() && string(result.Value) != "new" {
		c.T.Fatalf("the read gave %v %q, expected \"new\" or a refusal", result.Status, result.Value)
	}
}

func TestReadDoesNotJoinSharedRoundInFlight(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first := c.Submit(1, scripted.BuildGet())
	c.Advance(2 * stepInterval)
	replies := c.takeFrames()
	c.runWhileSuspended(func() { c.Put(c.WaitForLeader(2, 3, 4, 5), "new") })

	second := c.Submit(1, scripted.BuildGet())
	c.inFlight = append(c.inFlight, replies...)
	c.Advance(stepInterval)
	c.expectAnswered(first)
	c.ExpectStatus(second, command.StatusUnavailable)
}

// The peers still follow node 1 in the other shard, so their shared reply has one shard and their own reply the other.
func TestSharedRoundFindsNewLeaderOfOneShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.WaitUntil("the handover has begun", func() bool { return c.nodes[1].engine.InspectReplica(dataShard).HandOverTo(5) == nil })
	c.Submit(1, scripted.BuildGet()) // InspectReplica does not activate the shard.
	c.WaitUntil("the handover is sent", func() bool { return len(c.listMessagesInFlight(replica.Handover)) > 0 })
	c.runWhileSuspended(func() { c.Put(c.WaitForLeader(5), "new") })

	c.inFlight = nil
	c.Heal()
	reads := c.readAllShards(1)
	c.Advance(readDuration)
	c.expectAnswered(reads[quorum.SystemShard])
	c.expectNoStaleValue(reads[dataShard])
}

func TestRepeatedSharedReplyCountsOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	read := c.Submit(1, scripted.BuildGet())
	c.Advance(stepInterval)
	answering := c.listAskedNodes()[0]
	c.Advance(stepInterval)
	replies := slices.DeleteFunc(c.takeFrames(), func(sent frame) bool { return sent.from != answering })
	c.Partition(1)
	// The copies arrive before and after the round is dissolved.
	for range 20 {
		c.inFlight = append(c.inFlight, slices.Repeat(replies, 3)...)
		c.Advance(stepInterval)
	}
	c.ExpectStatus(read, command.StatusUnavailable)
}

func TestSharedRoundCountsUnderTableThatChangedInFlight(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	read := c.Submit(1, scripted.BuildGet())
	c.Advance(stepInterval)
	asked := c.listAskedNodes()
	table := c.getStatus(1).Table
	table.Members = slices.Clone(table.Members)
	table.ReadThreshold, table.WriteThreshold = 4, 4
	_, err := c.nodes[1].engine.ForceTable(dataShard, table)
	if err != nil {
		t.Fatal(err)
	}
	c.Partition(append(asked, 1)...)
	c.Advance(readDuration)
	if read.IsAnswered {
		t.Fatalf("3 votes ended the read as %v, expected it to need the 4 of the new table", read.Status)
	}
	c.Heal()
	c.ExpectStatus(read, command.StatusOK)
}

func TestEmptyPeerDoesNotConfirmSharedRound(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	read := c.Submit(1, scripted.BuildGet())
	c.Advance(stepInterval)
	asked := c.listAskedNodes()
	c.replaceDisk(asked[0], memfs.New())
	c.nodes[asked[0]].diskStalled = true
	c.Partition(append(asked, 1)...)
	c.ExpectStatus(read, command.StatusUnavailable)
}

func TestSharedRoundsSurviveLossOfAllTheirFrames(t *testing.T) {
	t.Parallel()
	c := startManyShards(t, 20)
	c.intercept = func(frame) bool { return true }
	var reads []*scripted.Request
	// The clock stands still, so the rounds exceed their limit before any is late.
	for range 80 {
		reads = append(reads, c.readAllShards(1)...)
		c.nodes[1].engine.Flush()
	}
	c.Advance(10 * stepInterval)
	c.intercept = nil
	c.Advance(settleDelay)
	c.expectAnswered(reads...)
}

func TestPeersWithMapOfVersion4AnswerSharedRound(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.clusterMap.ProtocolVersion = protocol.Version4
	c.initialize()
	c.sendLatestVersion(1)
	reads := c.readAllShards(1)
	c.Advance(readDuration)
	c.expectAnswered(reads...)
	reads = c.readAllShards(2)
	c.Advance(settleDelay)
	c.expectAnswered(reads...)
}
