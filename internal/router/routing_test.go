package router

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/routertest"
)

func (f *fixture) getPresumedLeader() quorum.NodeID {
	return f.router.core.GetLeader(f.cluster.FindShard(testKey))
}

var nodeFaults = map[string]func(*routertest.Node){
	"killed": (*routertest.Node).Kill,
	"silent": func(node *routertest.Node) { node.IsSilent.Store(true) },
	"slow":   func(node *routertest.Node) { node.SetDelay(800 * time.Millisecond) },
}

func TestOperationsSurviveLeaderFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, Config{})
			f.mustDo(buildAdd(testKey))
			injectFault(f.replicas[0])
			f.mustDo(buildGet())
			var writes []<-chan command.Status
			for range 1000 {
				writes = append(writes, f.submit(buildAdd(testKey)))
			}
			routertest.WaitUntil(t, "followers receive discovery attempts", func() bool { return countWrites(f.replicas[1:]) > 5 })
			f.setLeader(f.replicas[3])
			for _, statuses := range writes {
				f.expectStatus(statuses, command.StatusOK)
			}
			f.expectBalance("1001")
		})
	}
}

func TestWaitingWritesShareProbes(t *testing.T) {
	const minDiscoveryInterval = 4 * time.Millisecond
	t.Parallel()
	f := newFixture(t, Config{})
	interceptCalls(f.replicas[0])
	startTime := time.Now()
	for range 1000 {
		f.submit(buildAdd(testKey))
	}
	routertest.WaitUntil(t, "followers receive discovery attempts", func() bool { return countWrites(f.replicas[1:]) > 5 })
	if count, limit := countWrites(f.replicas[1:]), int64(time.Since(startTime)/minDiscoveryInterval)+1; count > limit {
		t.Errorf("followers received %d discovery attempts; expected at most %d", count, limit)
	}
	if count := f.replicas[0].WriteCount.Load(); count > 1000 {
		t.Errorf("the leader received %d attempts of 1000 writes on one connection", count)
	}
}

func TestLateHintDoesNotUndoNewerOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	calls, newLeaderCalls := interceptCalls(f.replicas[0]), interceptCalls(f.replicas[1])
	redirectRelays(f.replicas[2:])
	f.submit(buildAdd(testKey))
	lateCall := <-calls
	f.setLeader(f.replicas[1])
	routertest.WaitUntil(t, "the new leader is known", func() bool { return f.getPresumedLeader() == f.replicas[1].ID })
	setScripts(f.replicas[2:], func(*routertest.Call) {})
	<-newLeaderCalls
	lateCall.Reply(command.Result{Status: command.StatusRedirect, Leader: f.replicas[2].ID})
	// The write returns to the old leader as a discovery attempt only after that response was handled.
	<-calls
	if leader := f.getPresumedLeader(); leader != f.replicas[1].ID {
		t.Fatalf("presumed leader is %d; expected %d", leader, f.replicas[1].ID)
	}
}

func TestReadHintCorrectsLeader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	f.replicas[2].SetScript(func(*routertest.Call) {}) // the leader's answer to a hedge would have no hint
	f.setLeader(f.replicas[2])
	f.mustDo(buildGet())
	if leader := f.getPresumedLeader(); leader != f.replicas[2].ID {
		t.Fatalf("presumed leader is %d; expected %d", leader, f.replicas[2].ID)
	}
}

func TestUnreachableLeaderIsRelayed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed", "silent"} {
		f := newFixture(t, Config{})
		var relayCount atomic.Int64
		setScripts(f.replicas[1:], func(call *routertest.Call) {
			if call.Request.Flags&command.SessionRelay != 0 {
				relayCount.Add(1)
			}
			call.Reply(call.Execute())
		})
		nodeFaults[name](f.replicas[0])
		f.mustDo(buildAdd(testKey))
		f.mustDo(buildAdd(testKey))
		f.expectBalance("2")

		countBefore := relayCount.Load()
		statuses := make(chan command.Status, 1)
		f.router.SubmitRelayed(NewCallerID(), f.cluster.FindShard(testKey), buildAdd(testKey), time.Now().Add(100*time.Millisecond),
			func(result *command.Result) { statuses <- result.Status })
		if status := <-statuses; status.IsDefinite() || relayCount.Load() != countBefore {
			t.Errorf("%s: a relayed write was relayed again, with status %s", name, status)
		}
	}
}

func TestReadsAvoidSlowNodeUntilItRecovers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	leader := f.replicas[0]
	leader.SetDelay(800 * time.Millisecond)
	reachesLeader := func() bool {
		countBefore := leader.ReadCount.Load()
		for range 50 {
			f.mustDo(buildGet())
		}
		return leader.ReadCount.Load() > countBefore
	}
	routertest.WaitUntil(t, "reads avoid the slow node", func() bool { return !reachesLeader() })
	leader.SetDelay(0)
	routertest.WaitUntil(t, "reads return to the node", reachesLeader)
}

func TestStaleRoutesDoNotWaitForMap(t *testing.T) {
	t.Parallel()
	// With several endpoints, a request of the first fetch can arrive after that has ended.
	f := newFixtureWithEndpoints(t, Config{}, 1)
	f.cluster.MapDelay.Store(int64(time.Hour))
	countBefore := f.cluster.MapFetchCount.Load()
	for _, node := range f.cluster.ListNodes() {
		f.cluster.MoveLeaders(node)
	}
	for index := range 500 {
		f.mustDo(buildAdd(fmt.Sprint("key/", index)))
	}
	if count := f.cluster.MapFetchCount.Load() - countBefore; count != 0 {
		t.Errorf("%d map requests; expected none", count)
	}
}

func TestUnknownNodeCausesOneMapFetch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	countBefore := f.cluster.MapFetchCount.Load()
	added := f.cluster.AddNode("n8")
	for shard := range f.cluster.GetMap().Shards {
		f.cluster.SetLeader(quorum.ShardID(shard), added)
	}
	var writes []<-chan command.Status
	for index := range 2000 {
		writes = append(writes, f.submit(buildAdd(fmt.Sprint("key/", index))))
	}
	for _, statuses := range writes {
		f.expectStatus(statuses, command.StatusOK)
	}
	routertest.WaitUntil(t, "the map is refreshed", func() bool { return f.router.GetMap().Version == 2 })
	// One fetch may ask each of its sources.
	if count := f.cluster.MapFetchCount.Load() - countBefore; count > maxRefreshNodes+7 {
		t.Errorf("%d map requests; expected one fetch", count)
	}
}

func TestPreviousMembersAreTheFallback(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	nodes := f.cluster.ListNodes()
	outsider := nodes[slices.IndexFunc(nodes, func(node *routertest.Node) bool { return !slices.Contains(f.replicas, node) })]
	f.router.GetMap().Shards[f.cluster.FindShard(testKey)].Previous = []quorum.NodeID{outsider.ID}
	f.setLeader(outsider)
	setScripts(f.replicas, replyWith(command.StatusRedirect, ""))
	f.mustDo(buildAdd(testKey))
	f.expectBalance("1")
}

func TestConnectionsOpenOnDemandAndCloseWhenIdle(t *testing.T) {
	t.Parallel()
	cluster := routertest.NewCluster(t, 30, 64)
	countSessions := func() (total int64) {
		for _, node := range cluster.ListNodes() {
			total += node.SessionCount.Load()
		}
		return total
	}
	// An operation that waits this long for a connection, as on a loaded machine, searches all nodes by design.
	const searchDelay = 300 * time.Millisecond
	routertest.WaitUntil(t, "a router's first operation, and the first after its idle timeout, need no search", func() bool {
		r := New(Config{Endpoints: cluster.ListEndpoints(), IdleTimeout: 300 * time.Millisecond})
		defer r.Close()
		for range 2 {
			startTime := time.Now()
			if _, err := r.Do(t.Context(), buildAdd(testKey)); err != nil {
				t.Fatal(err)
			}
			isTimely := time.Since(startTime) < searchDelay
			if count := countSessions(); isTimely && count > 6 {
				t.Fatalf("%d connections are open for one shard of 6 replicas", count)
			}
			routertest.WaitUntil(t, "idle connections are closed", func() bool { return countSessions() == 0 })
			if !isTimely {
				return false
			}
		}
		return true
	})
}
