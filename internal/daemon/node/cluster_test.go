package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/fault"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/network/poll"
	"bunting.example/wqkv/internal/router"
)

// testTimeout only bounds a failing test.
const testTimeout = 40 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// testNode is a node with an in-memory disk and a loopback listener that outlives restarts.
type testNode struct {
	*Node
	t       testing.TB
	name    string
	address string
	disk    *memfs.FS
	faults  *fault.Injector
	handler chan http.Handler // contains the current handler
}

func startNode(t testing.TB, name string) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	n := &testNode{t: t, name: name, address: listener.Addr().String(), disk: memfs.New(), faults: &fault.Injector{}, handler: make(chan http.Handler, 1)}
	n.handler <- nil
	n.openNode()
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler := <-n.handler
		n.handler <- handler
		handler.ServeHTTP(writer, request)
	})}
	go func() { _ = server.Serve(n.faults.WrapListener(poll.WrapListener(listener))) }()
	t.Cleanup(func() {
		n.Close()
		server.Close()
		_ = n.faults.Set(fault.Settings{}) // only stalls can fail
	})
	return n
}

func (n *testNode) openNode() {
	options := engine.DefaultOptions()
	options.MinLogBytes, options.RetainedLogBytes, options.RecoveryTimeout = 64<<10, 4<<10, time.Second
	opened, err := Open(Config{
		Name: n.name, ClusterName: "test", DataDirectory: "/data", FS: n.disk, Faults: n.faults, Engine: options,
		Logger: slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", n.name),
	})
	requireNoError(n.t, err)
	n.Node = opened
	routes := http.NewServeMux()
	routes.Handle(PeerPathPrefix, opened.PeerHandler())
	routes.Handle("/", opened.SessionHandler(func(request *http.Request) Access {
		access, _ := strconv.Atoi(cmp.Or(request.Header.Get("Access"), strconv.Itoa(int(AccessAdmin))))
		return Access(access)
	}, nil))
	<-n.handler
	n.handler <- routes
}

func (n *testNode) getMapEntry() placement.Node {
	return placement.Node{Name: n.name, Address: n.address, InitBootID: n.BootID()}
}

func (n *testNode) getStatus() engine.Status {
	status, err := n.GetStatus(n.t.Context())
	requireNoError(n.t, err)
	return status
}

type testCluster struct {
	t          testing.TB
	nodes      []*testNode
	clusterMap *placement.Map
	client     *router.Router
}

// startCluster starts five nodes with five replicas. Only one node is given the map.
func startCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t}
	var entries []placement.Node
	for index := range 5 {
		c.nodes = append(c.nodes, startNode(t, fmt.Sprintf("n%d", index+1)))
		entries = append(entries, c.nodes[index].getMapEntry())
	}
	var err error
	c.clusterMap, err = placement.NewMap(placement.Config{ClusterID: 42, ClusterName: "test", ShardCount: 5, Settings: placement.Settings{ReplicaCount: 5}}, entries)
	requireNoError(t, err)
	requireNoError(t, c.nodes[0].AdoptMap(c.clusterMap))
	c.waitUntilRecovered()
	c.client = router.New(router.Config{Endpoints: []string{c.nodes[0].address}, Timeout: testTimeout})
	t.Cleanup(c.client.Close)
	return c
}

// waitUntilRecovered waits until every replica is on its node and no longer recovering.
func (c *testCluster) waitUntilRecovered() {
	c.t.Helper()
	waitUntil(c.t, "all replicas have recovered", func() bool {
		recoveredCount := 0
		for _, n := range c.nodes {
			for _, shard := range n.getStatus().Shards {
				if !shard.Recovering && shard.Leader != 0 {
					recoveredCount++
				}
			}
		}
		return recoveredCount == len(c.clusterMap.Shards)*c.clusterMap.ReplicaCount
	})
}

func (c *testCluster) findLeader(key []byte) (leader *testNode, followers []*testNode) {
	waitUntil(c.t, "the shard has a leader", func() bool {
		leader, followers = nil, nil
		for _, n := range c.nodes {
			if status, _ := n.GetShardStatus(c.t.Context(), c.clusterMap.FindShard(command.HashKey(key))); status.Serving {
				leader = n
			} else {
				followers = append(followers, n)
			}
		}
		return leader != nil
	})
	return leader, followers
}

func buildKey(index int) []byte { return fmt.Appendf(nil, "account/%08d", index) }

func buildAdd(key []byte) *command.Command {
	return &command.Command{
		Kind: command.Add, Key: key, RequestID: command.NewRequestID(),
		Add: command.AddArguments{Delta: 1, Create: true, MaxBalance: command.NoMaxBalance},
	}
}

func (c *testCluster) buildRequest(cmd *command.Command) command.SessionRequest {
	return command.SessionRequest{Shard: c.clusterMap.FindShard(command.HashKey(cmd.Key)), Body: cmd.AppendTo(nil)}
}

func runCommand(t testing.TB, client *router.Router, cmd *command.Command) (command.Result, error) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	return client.Do(ctx, cmd)
}

func (c *testCluster) setFaults(n *testNode, settings fault.Settings) {
	if err := n.faults.Set(settings); err != nil {
		c.t.Error(err)
	}
}
