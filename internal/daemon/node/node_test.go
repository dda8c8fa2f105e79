package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/fault"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

const accountCount = 200

// runOnAccounts runs a command on every account at once and checks the balance that it returns.
func runOnAccounts(t *testing.T, client *router.Router, build func(key []byte) *command.Command, expected int) {
	t.Helper()
	var callers errgroup.Group
	for index := range accountCount {
		callers.Go(func() error {
			result, err := runCommand(t, client, build(buildKey(index)))
			if err == nil && result.Balance != int64(expected) && string(result.Value) != strconv.Itoa(expected) {
				return fmt.Errorf("account %d returned %+v, expected balance %d", index, result, expected)
			}
			return err
		})
	}
	requireNoError(t, callers.Wait())
}

func buildGet(key []byte) *command.Command { return &command.Command{Kind: command.Get, Key: key} }

func TestWritesSurviveCrashOfAllNodes(t *testing.T) {
	c := startCluster(t)
	const roundCount = 20
	for round := range roundCount {
		runOnAccounts(t, c.nodes[round%len(c.nodes)].Router(), buildAdd, round+1)
	}
	waitUntil(t, "a checkpoint is written", func() bool { return c.nodes[0].getStatus().Counters.Checkpoints > 0 })
	for _, n := range c.nodes {
		n.disk.CrashAfter(0)
	}
	for index, n := range c.nodes {
		n.Close()
		n.disk.Crash(uint64(index))
	}
	for _, n := range c.nodes {
		n.openNode()
	}
	runOnAccounts(t, c.client, buildGet, roundCount)
	runOnAccounts(t, c.client, buildAdd, roundCount+1)
}

func TestWipedNodeRecoversFromStateCopies(t *testing.T) {
	c := startCluster(t)
	for round := range 5 {
		runOnAccounts(t, c.client, buildAdd, round+1)
	}
	wiped := c.nodes[2]
	wiped.Close()
	wiped.disk = memfs.New()
	wiped.openNode()
	wiped.Admit(identity.ClusterID(c.clusterMap.ClusterID))
	c.waitUntilRecovered()
	if wiped.getStatus().Counters.StateCopiesInstalled == 0 {
		t.Fatal("node recovered without a state copy")
	}
	key := buildKey(0)
	shard := c.clusterMap.FindShard(command.HashKey(key))
	waitUntil(t, "the local replica answers", func() bool {
		result, err := wiped.SubmitLocal(t.Context(), shard, buildGet(key))
		return err == nil && string(result.Value) == "5"
	})
	var appliedIndexes, digests [2]uint64
	waitUntil(t, "both replicas have a view at one index", func() bool {
		for index, n := range []*testNode{wiped, c.nodes[0]} {
			appliedIndex, view, err := n.OpenView(t.Context(), shard)
			requireNoError(t, err)
			appliedIndexes[index], digests[index] = appliedIndex, view.Digest()
			view.Release()
		}
		return appliedIndexes[0] == appliedIndexes[1]
	})
	if digests[0] != digests[1] {
		t.Fatalf("replica digests differ: %x", digests)
	}
}

func TestLeadershipLeavesFaultyNode(t *testing.T) {
	for name, inject := range map[string]func(c *testCluster, n *testNode){
		"network delay": func(c *testCluster, n *testNode) {
			c.setFaults(n, fault.Settings{NetworkDelay: 800 * time.Millisecond})
		},
		"stalled disk": func(c *testCluster, n *testNode) { c.setFaults(n, fault.Settings{DiskDelay: time.Hour}) },
		"failed flush": func(_ *testCluster, n *testNode) { n.disk.CrashAfter(0) },
		"shutdown":     func(c *testCluster, n *testNode) { requireNoError(c.t, n.HandOverLeadership(c.t.Context())) },
		"dropped output": func(c *testCluster, n *testNode) {
			c.setFaults(n, fault.Settings{DropTo: c.clusterMap.Shards[1].Members})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			runOnAccounts(t, c.client, buildAdd, 1)
			faulty, others := c.findLeader(buildKey(0))
			inject(c, faulty)
			runOnAccounts(t, others[0].Router(), buildAdd, 2)
			waitUntil(t, "another node leads", func() bool {
				leader, _ := c.findLeader(buildKey(0))
				return leader != faulty
			})
			c.setFaults(faulty, fault.Settings{})
			runOnAccounts(t, faulty.Router(), buildGet, 2)
		})
	}
}

func TestLowDiskSpaceRefusesWritesUntilFreed(t *testing.T) {
	c := startCluster(t)
	for _, n := range c.nodes {
		n.disk.SetCapacity(n.disk.UsedBytes() + 1<<20)
	}
	var result command.Result
	waitUntil(t, "writes are refused", func() bool {
		leader, _ := c.findLeader(buildKey(0))
		result, _ = leader.SubmitLocal(t.Context(), c.buildRequest(buildAdd(buildKey(0))).Shard, buildAdd(buildKey(0)))
		return result.Status == command.StatusExhausted
	})
	for _, n := range c.nodes {
		n.disk.SetCapacity(0)
	}
	waitUntil(t, "writes are accepted", func() bool {
		_, err := runCommand(t, c.client, buildAdd(buildKey(0)))
		return err == nil
	})
}

func TestFlushIsRepeatedWhileDiskIsFull(t *testing.T) {
	disk := memfs.New()
	store, err := storage.Open(storage.Options{Directory: "/data", FS: disk, SegmentBytes: 64 << 10})
	requireNoError(t, err)
	defer store.Close()
	report, err := store.Replay(func(uint64, []byte) error { return nil })
	requireNoError(t, err)
	batch := logBatch{report.NextSequence, make([]byte, 1<<20)}
	disk.SetCapacity(disk.UsedBytes() + 1)
	if err := store.Append(batch.sequence, batch.data); !errors.Is(err, storage.ErrDiskFull) {
		t.Fatalf("error is %v, expected ErrDiskFull", err)
	}
	time.AfterFunc(flushRetryInterval/2, func() { disk.SetCapacity(0) })
	flusher := &Node{ctx: t.Context(), store: store, logger: slog.New(slog.DiscardHandler)}
	requireNoError(t, flusher.appendBatch(batch))
}

func TestReweightWaitsForCommit(t *testing.T) {
	c := startCluster(t)
	key := buildKey(0)
	shard := c.clusterMap.FindShard(command.HashKey(key))
	var members []quorum.Member
	for _, id := range c.clusterMap.Shards[shard].Members {
		members = append(members, quorum.Member{Node: id, Votes: 3})
	}
	var leader *testNode
	waitUntil(t, "the reweight is accepted", func() bool {
		leader, _ = c.findLeader(key)
		return leader.Reweight(t.Context(), shard, members) == nil
	})
	status, err := leader.GetShardStatus(t.Context(), shard)
	if err != nil || status.Table.Members[0].Votes != 3 {
		t.Fatalf("table is %+v with error %v, expected 3 votes each", status.Table, err)
	}
}

func TestMapSpreadsAndRemovedNodeIsRefused(t *testing.T) {
	c := startCluster(t)
	runOnAccounts(t, c.client, buildAdd, 1)
	removed, added := c.nodes[4], startNode(t, "n6")
	added.Admit(identity.ClusterID(c.clusterMap.ClusterID))
	grown, err := c.clusterMap.AddNodes(added.getMapEntry())
	requireNoError(t, err)
	shrunk, err := grown.RemoveNode(removed.name)
	requireNoError(t, err)
	requireNoError(t, c.nodes[1].AdoptMap(shrunk))
	c.nodes[4] = added
	c.waitUntilRecovered()
	runOnAccounts(t, added.Router(), buildAdd, 2)

	requireNoError(t, added.AdoptMap(grown))
	foreign := *shrunk
	foreign.ClusterID, foreign.Version = 43, 100
	if err := added.AdoptMap(&foreign); !errors.Is(err, errForeignMap) || added.ClusterMap().Version != shrunk.Version {
		t.Fatalf("error is %v and map version %d, expected errForeignMap and %d", err, added.ClusterMap().Version, shrunk.Version)
	}

	valid := c.nodes[0].buildPeerHeader(grown.FindNodeByName(added.name)).Get(identityHeader)
	for expected, identity := range map[string]string{
		"was removed":        strings.Replace(valid, `"from":"n1"`, `"from":"n5"`, 1),
		"not in the cluster": strings.Replace(valid, `"from":"n1"`, `"from":"n9"`, 1),
		"own name":           strings.Replace(valid, `"from":"n1"`, `"from":"n6"`, 1),
		"expected node":      strings.Replace(valid, `"to":"n6"`, `"to":"n2"`, 1),
		"cluster ID":         strings.Replace(valid, `"cluster_id":42`, `"cluster_id":43`, 1),
		"cluster name":       strings.Replace(valid, `"test"`, `"other"`, 1),
		"parse header":       "",
	} {
		_, _, err := transport.Dialer{}.Dial(t.Context(), added.address, peerFramesPath, http.Header{identityHeader: {identity}})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("handshake error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestCorruptStateCopyIsRefused(t *testing.T) {
	c := startCluster(t)
	target := placement.DeriveNodeID(c.nodes[1].name)
	err := c.nodes[0].sendStateCopy(target, []byte("header"), strings.NewReader("not a state copy"))
	if refusal, ok := errors.AsType[*transport.RefusalError](err); !ok || !strings.Contains(refusal.Message, "read state copy") {
		t.Fatalf("error is %v, expected a refusal of the state copy", err)
	}
	runOnAccounts(t, c.client, buildAdd, 1)
}
