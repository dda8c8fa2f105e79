package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// writeKeys writes count distinct keys through node 1, slowly enough for checkpoints to keep up.
func (c *cluster) writeKeys(count int) {
	c.T.Helper()
	for index := range count {
		put := c.BuildPut(strings.Repeat("x", 100))
		put.Key = fmt.Appendf(nil, "filler/%d", index)
		c.ExpectStatus(c.Submit(1, put), command.StatusOK)
		c.Advance(10 * stepInterval)
	}
}

// etcd issue 13766.
func TestCrashAtEveryDiskOperationLeavesReplicasEqual(t *testing.T) {
	t.Parallel()
	for operationCount, finished := 0, false; !finished; operationCount++ {
		c := startCluster(t, enableFrequentCheckpoints)
		// Node 3 installs a state copy, appends, writes checkpoints and truncates its log.
		c.Partition(3)
		c.writeKeys(12)
		disk := c.nodes[3].disk
		lastOperation := disk.CountOperations() + operationCount
		disk.CrashAfter(operationCount)
		c.Heal()
		c.writeKeys(20)
		counters := c.nodes[3].engine.GetStatus().Counters
		if finished = disk.CountOperations() <= lastOperation; finished && (counters.StateCopiesInstalled == 0 || counters.Checkpoints == 0) {
			t.Fatalf("counters are %+v, expected a state copy and a checkpoint", counters)
		}

		c.start(3)
		if restored := c.nodes[3].restored; restored.Report.Damaged || len(restored.CorruptShards) > 0 {
			t.Fatalf("a crash after %d operations was reported as corruption", operationCount)
		}
		c.expectEqualReplicas()
	}
}

// Redis issue 8111.
func TestNodeAcknowledgesNothingAfterFailedFlush(t *testing.T) {
	t.Parallel()
	for _, failing := range []quorum.NodeID{1, 3} {
		c := startCluster(t)
		c.Partition(1, 2, 3)
		c.nodes[failing].disk.FailAfter(1) // the write succeeds and the sync fails
		for range 3 {
			if result := c.WaitForResult(c.Submit(1, c.BuildPut("unacknowledged"))); result.Status == command.StatusOK {
				t.Fatalf("a write was acknowledged with the failed disk of node %d in its quorum", failing)
			}
		}
		operationCount := c.nodes[failing].disk.CountOperations()

		c.Heal()
		c.Put(c.WaitForLeader(allNodes...), "new")
		c.Advance(settleDelay)
		if status := c.nodes[failing].engine.GetStatus(); status.DiskError == "" || c.nodes[failing].disk.CountOperations() != operationCount {
			t.Fatalf("node %d reports disk error %q, expected an error and no further disk operation", failing, status.DiskError)
		}
		c.expectReadsRefused(failing)
		c.start(failing)
		c.expectEqualReplicas()
	}
}

func TestCorruptFileIsDetectedNeverServedAndRepaired(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		marker     string
		isDetected func(*node) bool
	}{
		"log":        {"value in the log", func(n *node) bool { return n.restored.Report.Damaged }},
		"checkpoint": {"value in the checkpoint", func(n *node) bool { return slices.Contains(n.restored.CorruptShards, dataShard) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.Partition(4, 5)
			c.Put(1, test.marker)
			if name == "checkpoint" {
				// The state copy that restores node 3 becomes its checkpoint.
				c.Heal()
				c.replaceDisk(3, memfs.New())
				c.waitForRecovery(3)
			}
			c.writeKeys(3) // so that the corrupt batch is not the tail of the log
			c.Advance(settleDelay)
			c.crash(3)
			disk := c.nodes[3].disk
			for _, path := range disk.ListPaths() {
				disk.EditFile(path, func(data []byte) []byte {
					return []byte(strings.ReplaceAll(string(data), "value in", "VALUE IN"))
				})
			}
			c.Partition(3, 4, 5)
			c.start(3)
			if !test.isDetected(c.nodes[3]) {
				t.Fatal("the corruption was not detected")
			}
			c.expectReadsRefused(3)
			c.expectReadsRefused(5)

			c.Heal()
			c.expectValue(test.marker, 3)
			c.expectEqualReplicas()
			c.start(3)
			if test.isDetected(c.nodes[3]) {
				t.Fatal("the disk is still corrupt after the repair")
			}
		})
	}
}

func TestRandomBitFlipNeverChangesAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		c := startCluster(t, enableFrequentCheckpoints)
		c.writeKeys(20)
		c.Put(1, "new")
		c.Advance(settleDelay)
		c.nodes[3].disk.Corrupt(seed)
		c.start(3)
		c.expectValue("new", 3)
		c.expectEqualReplicas()
	}
}

// The reply is deferred and its batch completes in one iteration of the event loop, on an otherwise idle node.
func TestReplyDeferredInSameIterationAsItsFlushIsSent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Partition(1, 2, 3)
	c.Put(1, "new")
	follower := c.nodes[3]
	c.Advance(100 * stepInterval)
	follower.diskStalled = true
	c.WaitUntil("node 3 flushes its commit index", func() bool { return len(follower.diskTasks) > 0 })

	// Node 1 probes node 3, whose reply needs no new record.
	var probe []frame
	c.intercept = func(sent frame) bool {
		if sent.to == 3 {
			probe = append(probe, sent)
		}
		return sent.to == 3
	}
	follower.engine.NoteConnectionReset(1)
	c.Advance(160 * stepInterval)
	c.inFlight, c.intercept, follower.diskStalled = append(c.inFlight, probe...), nil, false
	c.Advance(settleDelay)
	if ready := c.getStatus(1).Ready; !slices.Contains(ready, 3) {
		t.Fatalf("ready members are %v, expected node 3 to have answered the probe", ready)
	}
}
