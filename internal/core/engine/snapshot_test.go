package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const testPause = 40 * time.Millisecond

func (c *cluster) runSnapshotStep(id quorum.NodeID, request command.SnapshotRequest) command.SnapshotAnswer {
	c.T.Helper()
	answer, err := command.DecodeSnapshotAnswer(c.ExpectStatus(c.Submit(id, request.BuildCommand()), command.StatusOK).Value)
	if err != nil {
		c.T.Fatal(err)
	}
	return answer
}

func buildPrepare(leaseID uint64) command.SnapshotRequest {
	return command.SnapshotRequest{Step: command.SnapshotPrepare, LeaseID: leaseID, Pause: testPause}
}

func buildSavepoint(leaseID, number uint64) command.SnapshotRequest {
	return command.SnapshotRequest{Step: command.SnapshotSavepoint, LeaseID: leaseID, Number: number}
}

func (c *cluster) countSavepoints() (count int) {
	c.Advance(settleDelay)
	for _, id := range allNodes {
		count += c.getStatus(id).Store.SavepointCount
	}
	return count
}

func TestPauseDefersWritesUntilTheSavepoint(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	prepared := c.runSnapshotStep(1, buildPrepare(1))
	put := c.Submit(1, c.BuildPut("deferred"))
	if c.Advance(testPause / 2); put.IsAnswered {
		t.Fatal("a write was answered during the pause")
	}
	c.readBalance(1, c.from)
	pausedAt := c.Now
	if saved := c.runSnapshotStep(1, buildSavepoint(1, 1)); !saved.IsUnchangedSince(prepared) {
		t.Errorf("the answers %+v and %+v show a change", prepared, saved)
	}
	if c.ExpectStatus(put, command.StatusOK); c.Now-pausedAt > testPause/4 {
		t.Errorf("the write was answered %v after the Savepoint was sent", c.Now-pausedAt)
	}
}

func TestDeadCallerDelaysWritesOnlyByThePause(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	start := c.Now
	prepared := c.runSnapshotStep(1, buildPrepare(1))
	put := c.Submit(1, c.BuildPut("deferred"))
	// Neither a repeat nor another caller extends the pause, or starts the next one right after it.
	for leaseID := uint64(1); !put.IsAnswered; leaseID++ {
		if c.Submit(1, buildPrepare(leaseID).BuildCommand()); c.Now-start > 50*time.Millisecond {
			t.Fatalf("a write is unanswered after %v", c.Now-start)
		}
		c.Advance(time.Millisecond)
	}
	c.runSnapshotStep(1, buildPrepare(1000))
	start = c.Now
	if c.Put(1, "prompt"); c.Now-start > testPause/4 {
		t.Errorf("a write right after the pause took %v", c.Now-start)
	}
	if saved := c.runSnapshotStep(1, buildSavepoint(1, 1)); saved.IsUnchangedSince(prepared) {
		t.Errorf("the answers %+v and %+v hide the writes after the pause", prepared, saved)
	}
}

func TestNewLeaderReportsAWriteBetweenTheRounds(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	prepared := c.runSnapshotStep(1, buildPrepare(1))
	c.Partition(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.Put(leader, "not deferred")
	if saved := c.runSnapshotStep(leader, buildSavepoint(1, 1)); saved.SavepointIndex == 0 || saved.IsUnchangedSince(prepared) {
		t.Errorf("the answers are %+v and %+v, expected a savepoint and a change", prepared, saved)
	}
}

func TestTwoReplicasKeepASavepointUntilItsLastLeaseEnds(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.runSnapshotStep(1, buildSavepoint(1, 1))
	c.runSnapshotStep(1, buildSavepoint(2, 1))
	for leaseID, expected := range []int{2, 2, 0} {
		if c.runSnapshotStep(1, command.SnapshotRequest{Step: command.SnapshotRelease, LeaseID: uint64(leaseID)}); c.countSavepoints() != expected {
			t.Fatalf("%d replicas keep the savepoint after the release of lease %d, expected %d", c.countSavepoints(), leaseID, expected)
		}
	}

	c.runSnapshotStep(1, buildSavepoint(3, 2))
	c.Advance(command.SnapshotLeaseTimeout * 2 / 3)
	c.runSnapshotStep(1, buildSavepoint(3, 2))
	for _, expected := range []int{2, 0} {
		c.Advance(command.SnapshotLeaseTimeout * 2 / 3)
		if c.Put(1, "a change"); c.countSavepoints() != expected {
			t.Fatalf("%d replicas keep the renewed savepoint, expected %d", c.countSavepoints(), expected)
		}
	}
}
