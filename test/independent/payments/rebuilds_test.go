package payments

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/independent/cluster"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// shortRebuildDelay is also the unit of the waits in which no rebuild may happen.
const shortRebuildDelay = time.Second

// listShardsOf returns the shards whose vote table has member, by the reports of the other nodes.
// settledShards omits those with a substitute: when the member that it stands for returns, a dead one leaves in its place.
func (w *workload) listShardsOf(member *cluster.Node) (shards, settledShards []uint32) {
	observer := w.ListMembers()[0]
	if observer == member {
		observer = w.ListMembers()[1]
	}
	var status api.ClusterStatus
	w.waitUntil(func() error {
		err := observer.CallAdmin(w.t.Context(), "GetClusterStatus", &api.GetClusterStatusRequest{IncludeShards: true}, &status)
		if err == nil && !status.AllShardsServing {
			return fmt.Errorf("the shards %v are not serving", status.ShardsNotServing)
		}
		return err
	})
	for _, table := range status.Shards {
		if slices.ContainsFunc(table.Members, func(candidate *api.Member) bool { return candidate.Node == member.Name }) {
			shards = append(shards, table.Shard)
			if !slices.ContainsFunc(table.Members, func(candidate *api.Member) bool { return !slices.Contains(table.IntendedMembers, candidate.Node) }) {
				settledShards = append(settledShards, table.Shard)
			}
		}
	}
	return shards, settledShards
}

// delayRebuilds keeps the replicas of a dead node in place by each of two settings in turn, also across a restart, and then lets them move.
func (w *workload) delayRebuilds() {
	w.runCommand("settings", "set", "max_concurrent_moves=0", fmt.Sprint("rebuild_delay=", shortRebuildDelay))
	time.Sleep(3 * shortRebuildDelay) // Moves that have started still finish.
	members := w.ShuffleMembers()
	// On a busy machine, some nodes have lost their replicas for being slow.
	index := slices.IndexFunc(members, func(member *cluster.Node) bool {
		_, settledShards := w.listShardsOf(member)
		return len(settledShards) > 0
	})
	index = max(index, 0)
	members = slices.Concat(members[index:], members[:index])
	dead := members[0]
	cluster.KillNodes(members[:1])
	_, expectedShards := w.listShardsOf(dead)
	if len(expectedShards) == 0 {
		w.t.Fatalf("every shard of the dead node %s has a substitute, expected one with only its intended members", dead.Name)
	}
	requireNoRebuild := func(setting string) {
		time.Sleep(8 * shortRebuildDelay)
		shards, _ := w.listShardsOf(dead)
		if slices.ContainsFunc(expectedShards, func(shard uint32) bool { return !slices.Contains(shards, shard) }) {
			w.t.Errorf("with %s, the dead node %s went from the shards %v to %v", setting, dead.Name, expectedShards, shards)
		}
	}
	requireNoRebuild("max_concurrent_moves=0")
	w.runCommand("settings", "set", "max_concurrent_moves=1", "rebuild_delay=1h")
	w.restartWith(w.Binary, members[1:3])
	requireNoRebuild("rebuild_delay=1h")
	w.runCommand("settings", "set", fmt.Sprint("rebuild_delay=", shortRebuildDelay))
	start := time.Now()
	w.waitUntil(func() error {
		shards, _ := w.listShardsOf(dead)
		if len(shards) > 0 {
			return fmt.Errorf("the dead node %s is still a member of the shards %v", dead.Name, shards)
		}
		return nil
	})
	w.t.Logf("%d replicas waited for the settings, and were then rebuilt in %v", len(expectedShards), time.Since(start).Round(time.Second))
	w.runCommand("settings", "set", "max_concurrent_moves=2", "rebuild_delay=1m")
}
