package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// startClusterWithLoadingReplica returns once node 5 has installed, but not loaded, a state copy with the value "copied".
func startClusterWithLoadingReplica(t *testing.T) *cluster {
	c := startCluster(t, func(options *engine.Options) { options.RetainedLogBytes = 1 << 10 })
	c.Partition(5)
	c.Advance(3 * time.Second)
	c.Put(1, "copied")
	c.putOtherKey(1, largeValue)
	c.Advance(settleDelay)
	c.nodes[5].defersStateLoads = true
	c.Heal()
	c.WaitUntil("node 5 has installed a state copy", func() bool { return c.nodes[5].finishStateLoad != nil })
	c.Advance(3 * time.Second)
	return c
}

func (c *cluster) putOtherKey(leader quorum.NodeID, value string) {
	c.T.Helper()
	put := c.BuildPut(value)
	put.Key = []byte("other")
	c.ExpectStatus(c.Submit(leader, put), command.StatusOK)
}

func TestLoadingReplicaAcknowledgesButServesNothing(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoadingReplica(t)
	c.Partition(3, 4)
	c.putOtherKey(1, "acknowledged by node 5")
	c.Advance(settleDelay)
	c.ExpectStatus(c.Submit(5, scripted.BuildGet()), command.StatusRedirect)
	if _, _, err := c.nodes[5].engine.OpenView(dataShard); err == nil || slices.Contains(c.getStatus(1).Ready, 5) {
		t.Fatalf("OpenView returned %v and the ready members are %v, expected an error and no node 5", err, c.getStatus(1).Ready)
	}
	c.Heal()
	c.Advance(3 * time.Second)
	c.nodes[5].finishStateLoad(true)
	c.WaitUntil("node 5 is ready", func() bool { return slices.Contains(c.getStatus(1).Ready, 5) })
	c.expectValue("copied", 5)
	c.expectEqualReplicas()
}

func TestLoadingReplicaDoesNotLead(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoadingReplica(t)
	c.Partition(3, 4)
	c.putOtherKey(1, "only node 5 can win the next election")
	c.crash(1, 2)
	c.Heal()
	c.Advance(5 * time.Second)
	if leader := c.FindLeader(3, 4, 5); leader != 0 {
		t.Fatalf("node %d leads, expected no leader during the load", leader)
	}
	c.nodes[5].finishStateLoad(true)
	c.expectValue("copied", c.WaitForLeader(3, 4, 5))
}

func TestLoadingReplicaKeepsItsCheckpointThroughRepairAndRestart(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoadingReplica(t)
	loading := c.nodes[5].engine
	loading.RepairDamage(storage.Damage{CheckpointID: loading.InspectReplica(dataShard).GetCheckpointID(), TruncateTo: loading.GetStatus().Counters.Flushes + 1})
	c.Advance(settleDelay)
	c.restartProcess(5)
	c.ExpectFlags(5, true, false)
	c.expectEqualReplicas()
}

func TestUnreadableStateCopyCountsAsLostState(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoadingReplica(t)
	c.nodes[5].finishStateLoad(false)
	if state := c.nodes[5].engine.InspectReplica(dataShard).Inspect(); !state.Recovering || !state.Lost {
		t.Fatalf("the replica is %+v, expected it to recover from lost state", state)
	}
	c.expectEqualReplicas()
}
