package engine_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// backlogTestValueCount values fill RetainedLogBytes. A leader keeps 16 to 24 times as many in memory during a state copy.
const backlogTestValueCount = 4

func (n *node) WriteBacklog(shard quorum.ShardID, id uint64, entries []byte) {
	n.diskTasks = append(n.diskTasks, func() {
		_, err := n.store.WriteCheckpoint(id, bytes.NewReader(entries))
		n.engine.CompleteBacklogWrite(shard, id, err)
	})
}

func (n *node) ReadBacklog(shard quorum.ShardID, id uint64) {
	n.diskTasks = append(n.diskTasks, func() {
		entries, _ := storage.ReadCheckpointBytes(n.store, id)
		n.engine.CompleteBacklogRead(shard, id, entries)
	})
}

// writeLargeValues requires every write to succeed.
func (c *cluster) writeLargeValues(writeCount, keyCount int) {
	c.T.Helper()
	for index := range writeCount {
		put := c.BuildPut(largeValue)
		put.Key = fmt.Append(nil, "key/", index%keyCount)
		c.ExpectStatus(c.Submit(1, put), command.StatusOK)
		c.Put(1, "small")
	}
}

func (c *cluster) listBacklogFiles(id quorum.NodeID) []uint64 {
	n := c.nodes[id]
	ids, err := n.store.ListCheckpoints()
	if err != nil {
		c.T.Fatal(err)
	}
	return slices.DeleteFunc(ids, func(id uint64) bool {
		return id == n.engine.InspectReplica(dataShard).GetCheckpointID() || id == n.engine.InspectReplica(quorum.SystemShard).GetCheckpointID()
	})
}

func (c *cluster) expectCatchUpAfter(expectedCopyCount uint64) {
	c.T.Helper()
	c.nodes[1].stateCopiesStalled = false
	c.WaitUntil("node 5 is ready", func() bool { return slices.Contains(c.getStatus(1).Ready, 5) })
	c.expectEqualReplicas()
	if count, files := c.nodes[1].engine.GetStatus().Counters.StateCopiesSent, c.listBacklogFiles(1); count != expectedCopyCount || len(files) > 0 {
		c.T.Fatalf("the leader sent %d state copies and keeps %d backlog files, expected %d and 0", count, len(files), expectedCopyCount)
	}
}

// startClusterWithStalledCopy returns while a state copy from node 1 to node 5 is in flight.
func startClusterWithStalledCopy(t *testing.T, configure ...func(*engine.Options)) *cluster {
	c := startCluster(t, append(configure, func(options *engine.Options) {
		options.RetainedLogBytes = backlogTestValueCount * command.MaxValueBytes
	})...)
	c.Partition(5)
	c.writeLargeValues(20, 1)
	c.Advance(settleDelay)
	c.nodes[1].stateCopiesStalled = true
	c.Heal()
	c.Advance(settleDelay)
	return c
}

func TestCatchUpConvergesUnderLargeWrites(t *testing.T) {
	t.Parallel()
	for name, counts := range map[string]struct{ writeCount, keyCount int }{
		"small state": {32 * backlogTestValueCount, 1},
		"large state": {80 * backlogTestValueCount, 25 * backlogTestValueCount},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithStalledCopy(t)
			c.writeLargeValues(counts.writeCount, counts.keyCount)
			c.Advance(settleDelay)
			c.nodes[1].stateCopiesStalled = false
			c.writeLargeValues(32*backlogTestValueCount, 1)
			c.expectCatchUpAfter(1)
		})
	}
}

func TestEndlessStateCopiesRefuseNoWriteAndKeepNoBacklog(t *testing.T) {
	t.Parallel()
	c := startClusterWithStalledCopy(t)
	for range 2 {
		c.writeLargeValues(45*backlogTestValueCount, 1)
		if c.Advance(settleDelay); len(c.listBacklogFiles(1)) > 0 {
			t.Fatalf("the leader keeps %d files of a backlog that has passed its limit", len(c.listBacklogFiles(1)))
		}
		runTasks(&c.nodes[1].stateCopyTasks)
		c.Advance(settleDelay)
	}
	c.expectCatchUpAfter(3)
}

func TestBacklogOutlastsLostMessages(t *testing.T) {
	t.Parallel()
	for delay := range 12 {
		c := startClusterWithStalledCopy(t)
		c.writeLargeValues(32*backlogTestValueCount, 1)
		c.nodes[1].stateCopiesStalled = false
		c.Advance(time.Duration(1+3*delay) * stepInterval)
		c.Partition(5)
		c.Advance(3 * time.Second)
		c.Heal()
		c.expectCatchUpAfter(1)
	}
}

// The second member's state copy ends at a different entry of a segment in each run.
func TestTwoMembersShareBacklog(t *testing.T) {
	t.Parallel()
	for extraCount := range 3 {
		c := startClusterWithStalledCopy(t)
		c.crash(4)
		for range 1 + extraCount {
			c.Put(1, "small")
		}
		c.replaceDisk(4, memfs.New())
		c.Advance(settleDelay)
		c.writeLargeValues(32*backlogTestValueCount, 32*backlogTestValueCount)
		c.nodes[1].stateCopiesStalled = false
		c.expectEqualReplicas()
	}
}

func TestUnreadableBacklogCausesAnotherStateCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithStalledCopy(t)
	c.writeLargeValues(32*backlogTestValueCount, 1)
	c.Advance(settleDelay)
	if err := c.nodes[1].store.DeleteCheckpoint(c.listBacklogFiles(1)[0]); err != nil {
		t.Fatal(err)
	}
	c.expectCatchUpAfter(2)
}

func (c *cluster) handOver(from, to quorum.NodeID) {
	c.T.Helper()
	c.WaitUntil("the handover has begun", func() bool { return c.nodes[from].engine.InspectReplica(dataShard).HandOverTo(to) == nil })
	c.Submit(from, scripted.BuildGet()) // InspectReplica does not activate the shard.
	c.WaitForLeader(to)
}

func TestStateCopyOutlastsChangesOfLeader(t *testing.T) {
	t.Parallel()
	c := startClusterWithStalledCopy(t)
	for leader := quorum.NodeID(2); leader <= 4; leader++ {
		c.handOver(leader-1, leader)
		for range 10 * backlogTestValueCount {
			c.Put(leader, largeValue)
		}
	}
	c.nodes[1].stateCopiesStalled = false
	c.expectEqualReplicas()
	c.Advance(16 * time.Second)
	var copyCount uint64
	for _, id := range allNodes {
		if copyCount += c.nodes[id].engine.GetStatus().Counters.StateCopiesSent; len(c.listBacklogFiles(id)) > 0 {
			t.Errorf("node %d keeps its backlog", id)
		}
	}
	if copyCount != 1 {
		t.Errorf("the leaders sent %d state copies, expected 1", copyCount)
	}
}

func TestStateCopyOfDeadLeaderIsNotAwaited(t *testing.T) {
	t.Parallel()
	c := startClusterWithStalledCopy(t)
	c.crash(1, 2)
	c.expectWriteWithin(5*time.Second, 3, 4, 5)
}

func TestStateCopyOfSlowDeposedLeaderIsNotAwaited(t *testing.T) {
	t.Parallel()
	c := startClusterWithStalledCopy(t, enablePlanner)
	c.nodes[1].flushDelay = 500 * time.Millisecond
	c.Submit(1, c.BuildPut("slow"))
	leader := c.WaitForLeader(2, 3, 4)
	for range 10 {
		c.Put(leader, "new")
		c.Advance(500 * time.Millisecond)
	}
	if actual, expected := c.getStatus(5).Last, c.getStatus(leader).Last; actual != expected {
		t.Fatalf("the log of node 5 ends at %v, expected %v", actual, expected)
	}
}

func (c *cluster) countSentStateCopies() (copyCount uint64) {
	for _, id := range allNodes {
		copyCount += c.nodes[id].engine.GetStatus().Counters.StateCopiesSent
	}
	return copyCount
}

// A sender with little bandwidth answers heartbeats in time, so it has no verdict.
func TestStateCopyOfHealthyDeposedLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	for slowSenderCount, timeout := range map[quorum.NodeID]time.Duration{1: 3 * time.Second, 2: 35 * time.Second} {
		c := startClusterWithStalledCopy(t)
		for sender := quorum.NodeID(1); sender <= slowSenderCount; sender++ {
			c.nodes[sender+1].stateCopiesStalled = sender < slowSenderCount
			c.handOver(sender, sender+1)
			c.Put(sender+1, "new")
			c.Advance(timeout)
		}
		if actual, expected := c.getStatus(5).Last, c.getStatus(slowSenderCount+1).Last; actual != expected {
			t.Errorf("the log of node 5 ends at %v after %d slow senders, expected %v", actual, slowSenderCount, expected)
		}
	}
}

func TestReplacedStateCopyCountsIfItEndsFirst(t *testing.T) {
	t.Parallel()
	c := startClusterWithStalledCopy(t)
	c.nodes[2].stateCopiesStalled = true
	c.handOver(1, 2)
	for range 4 {
		for range 10 * backlogTestValueCount / 4 {
			c.Put(2, largeValue)
		}
		c.Advance(time.Second)
	}
	c.nodes[1].stateCopiesStalled = false
	c.Advance(time.Second)
	if actual, expected, copyCount := c.getStatus(5).Last, c.getStatus(2).Last, c.countSentStateCopies(); actual != expected || copyCount != 2 {
		t.Fatalf("the log of node 5 ends at %v after %d state copies, expected %v after 2", actual, copyCount, expected)
	}
	c.nodes[2].stateCopiesStalled = false
	c.Put(2, "new")
	c.expectEqualReplicas()
}

// The first copy has a lead of 10 MB, and gains 1 MB/s.
func TestReplacementIsAbortedUnlessFaster(t *testing.T) {
	t.Parallel()
	for bytesPerSecond, expectsAbort := range map[int64]bool{1 << 20: true, 3 << 20: false} {
		var headers [][]byte
		c := startCluster(t, func(options *engine.Options) {
			options.RetainedLogBytes = backlogTestValueCount * command.MaxValueBytes
		})
		c.observeStateCopy = func(header []byte) { headers = append(headers, header) }
		c.nodes[1].stateCopiesStalled, c.nodes[2].stateCopiesStalled = true, true
		c.Partition(5)
		c.writeLargeValues(20, 1)
		c.Advance(settleDelay)
		c.Heal()
		c.WaitUntil("node 1 sends a state copy", func() bool { return len(headers) == 1 })
		receiver := c.nodes[5].engine
		firstErr := receiver.NoteStateCopyProgress(1, headers[0], 10<<20)
		c.handOver(1, 2)
		c.WaitUntil("node 2 sends a state copy", func() bool { return len(headers) == 2 })
		c.Advance(2 * time.Second)
		firstErr = cmp.Or(firstErr, receiver.NoteStateCopyProgress(1, headers[0], 12<<20))
		err := receiver.NoteStateCopyProgress(2, headers[1], 2*bytesPerSecond)
		if firstErr != nil || (err != nil) != expectsAbort {
			t.Fatalf("at %d bytes/s the copies got the errors %v and %v, expected none and an abort: %t", bytesPerSecond, firstErr, err, expectsAbort)
		}
		if expectsAbort {
			c.nodes[5].refusesStateCopies = true
			runTasks(&c.nodes[2].stateCopyTasks)
			if c.Advance(20 * time.Second); len(headers) != 2 {
				t.Fatalf("%d state copies began within 20 s of the abort, expected 0", len(headers)-2)
			}
		}
	}
}

// Each state copy takes 25 s, and each leadership 5 s.
func TestCatchUpEndsUnderFrequentChangesOfLeader(t *testing.T) {
	t.Parallel()
	const copySeconds, leadershipSeconds, timeoutSeconds = 25, 5, 40
	c := startClusterWithStalledCopy(t)
	tasksBySecond, leader := map[int][]func(){}, quorum.NodeID(1)
	for second := range timeoutSeconds {
		for _, id := range allNodes {
			sender := c.nodes[id]
			tasksBySecond[second+copySeconds] = append(tasksBySecond[second+copySeconds], sender.stateCopyTasks...)
			sender.stateCopyTasks, sender.stateCopiesStalled = nil, true
		}
		dueTasks := tasksBySecond[second]
		runTasks(&dueTasks)
		if second%leadershipSeconds == 0 {
			c.handOver(leader, leader%4+1)
			leader = leader%4 + 1
		}
		c.Put(leader, largeValue)
		c.Advance(time.Second)
	}
	if actual, expected, copyCount := c.getStatus(5).Last, c.getStatus(leader).Last, c.countSentStateCopies(); actual != expected || copyCount > 2 {
		t.Fatalf("the log of node 5 ends at %v after %d state copies, expected %v after at most 2", actual, copyCount, expected)
	}
}

func TestStateCopyOfDeposedLeaderReplacesNoLaterEntry(t *testing.T) {
	t.Parallel()
	c := startClusterWithStalledCopy(t)
	c.Partition(1)
	leader := c.WaitForLeader(2, 3, 4)
	c.Put(leader, "new")
	c.WaitUntil("node 5 has caught up", func() bool { return c.getStatus(5).Last == c.getStatus(leader).Last })
	c.Heal()
	runTasks(&c.nodes[1].stateCopyTasks)
	if actual, expected := c.getStatus(5).Last, c.getStatus(leader).Last; actual != expected {
		t.Fatalf("the log of node 5 ends at %v, expected %v", actual, expected)
	}
}

// writeBesideDistantMember writes 9 MB/s, while frames to node 5 pass a link of bytesPerSecond and then take delay.
// It returns the longest wait for the link, and the share of the last second in which node 5 was ready.
func writeBesideDistantMember(t *testing.T, delay time.Duration, bytesPerSecond int) (c *cluster, longestWait time.Duration, readyPercent int) {
	const writeInterval, writeCount, sampleCount = 7 * time.Millisecond, 700, 140
	c = createClusterWithSegments(t, largeSegmentBytes).initialize()
	c.writeLargeValues(200, 200)
	var delayed []frame
	var arrivalTimes []time.Duration
	var linkFreeAt time.Duration
	c.intercept = func(sent frame) bool {
		if sent.to == 5 {
			linkFreeAt = max(linkFreeAt, c.Now) + time.Duration(len(sent.data))*time.Second/time.Duration(bytesPerSecond)
			delayed, arrivalTimes, longestWait = append(delayed, sent), append(arrivalTimes, linkFreeAt+delay), max(longestWait, linkFreeAt-c.Now)
		}
		return sent.to == 5
	}
	advance := func(duration time.Duration) {
		for endAt := c.Now + duration; c.Now < endAt; c.Advance(stepInterval) {
			for len(delayed) > 0 && arrivalTimes[0] <= c.Now {
				c.inFlight, delayed, arrivalTimes = append(c.inFlight, delayed[0]), delayed[1:], arrivalTimes[1:]
			}
		}
	}
	advance(5 * time.Second)
	readyCount := 0
	for index := range writeCount {
		c.Submit(1, c.BuildPut(largeValue))
		if advance(writeInterval); index >= writeCount-sampleCount && slices.Contains(c.getStatus(1).Ready, 5) {
			readyCount++
		}
	}
	return c, longestWait, 100 * readyCount / sampleCount
}

func TestDistantMemberKeepsUpWithoutStateCopy(t *testing.T) {
	t.Parallel()
	c, _, readyPercent := writeBesideDistantMember(t, 300*time.Millisecond, 100<<20)
	if count := c.nodes[1].engine.GetStatus().Counters.StateCopiesSent; count > 0 || readyPercent < 100 {
		t.Fatalf("node 5 got %d state copies and was ready for %d%% of the last second, expected 0 and 100%%", count, readyPercent)
	}
}

func TestSendWindowStaysSmallOnSaturatedLink(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, maxQueuedBytes = 6 << 20, 3 << 20
	if _, longestWait, _ := writeBesideDistantMember(t, 0, bytesPerSecond); longestWait > time.Second*maxQueuedBytes/bytesPerSecond {
		t.Fatalf("a frame waited %v for the link, expected at most %d bytes before it", longestWait, maxQueuedBytes)
	}
}
