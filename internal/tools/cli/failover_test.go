package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
)

// fakeAdminNode serves a cluster map. Without a fault it confirms every change as map version 2.
type fakeAdminNode struct {
	wqkvv1connect.UnimplementedAdminHandler
	changeError error
	isUnready   bool
	// settingsCallCount counts the calls of SetSettings, and statusCallCount those of GetClusterStatus.
	settingsCallCount, statusCallCount atomic.Int64
	// deniesMap makes all nodes of this first one treat the caller as a monitor.
	deniesMap bool
	// status replaces that of a healthy cluster.
	status *wqkvv1.ClusterStatus
	// pausedAtInit is closed by Init, after which the node answers nothing.
	pausedAtInit chan struct{}
	// pendingCallCount calls for a departing node are answered as not done.
	pendingCallCount atomic.Int64
}

const fakeNodeID = 77

func (n *fakeAdminNode) GetNodeInfo(ctx context.Context, _ *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
	select {
	case <-n.pausedAtInit:
		<-ctx.Done()
	default:
	}
	return connect.NewResponse(&wqkvv1.NodeInfo{}), ctx.Err()
}

func (n *fakeAdminNode) Init(ctx context.Context, _ *connect.Request[wqkvv1.InitRequest]) (*connect.Response[wqkvv1.InitResponse], error) {
	if n.pausedAtInit != nil {
		close(n.pausedAtInit)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return connect.NewResponse(&wqkvv1.InitResponse{ClusterId: 1}), n.changeError
}

func (n *fakeAdminNode) IdentifyNode(context.Context, *connect.Request[wqkvv1.IdentifyNodeRequest]) (*connect.Response[wqkvv1.IdentifyNodeResponse], error) {
	return connect.NewResponse(&wqkvv1.IdentifyNodeResponse{NodeId: fakeNodeID}), nil
}

func (n *fakeAdminNode) SetSettings(context.Context, *connect.Request[wqkvv1.SetSettingsRequest]) (*connect.Response[wqkvv1.SettingList], error) {
	n.settingsCallCount.Add(1)
	return connect.NewResponse(&wqkvv1.SettingList{}), n.changeError
}

func (n *fakeAdminNode) DrainNode(_ context.Context, request *connect.Request[wqkvv1.DrainNodeRequest]) (*connect.Response[wqkvv1.MembershipResponse], error) {
	return n.departNode(request.Msg.NodeId)
}

func (n *fakeAdminNode) ReplaceNode(_ context.Context, request *connect.Request[wqkvv1.ReplaceNodeRequest]) (*connect.Response[wqkvv1.MembershipResponse], error) {
	return n.departNode(request.Msg.NodeId)
}

func (n *fakeAdminNode) RemoveNode(_ context.Context, request *connect.Request[wqkvv1.RemoveNodeRequest]) (*connect.Response[wqkvv1.MembershipResponse], error) {
	return n.departNode(request.Msg.NodeId)
}

func (n *fakeAdminNode) departNode(id uint64) (*connect.Response[wqkvv1.MembershipResponse], error) {
	if id != fakeNodeID {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("node_id is %d, expected %d", id, fakeNodeID))
	}
	if n.pendingCallCount.Add(-1) >= 0 {
		return connect.NewResponse(&wqkvv1.MembershipResponse{MapVersion: 2, ShardsRemaining: 1}), nil
	}
	return connect.NewResponse(&wqkvv1.MembershipResponse{MapVersion: 2, Done: true}), n.changeError
}

func (n *fakeAdminNode) GetClusterStatus(context.Context, *connect.Request[wqkvv1.GetClusterStatusRequest]) (*connect.Response[wqkvv1.ClusterStatus], error) {
	n.statusCallCount.Add(1)
	if n.status != nil {
		return connect.NewResponse(n.status), nil
	}
	return connect.NewResponse(&wqkvv1.ClusterStatus{MapVersion: 2, AllShardsServing: true}), nil
}

// startFakeAdminNodes returns the addresses of first and of four nodes without a fault.
func startFakeAdminNodes(t *testing.T, first *fakeAdminNode) (addresses []string) {
	var servers []*httptest.Server
	var nodes []placement.Node
	for index := range 5 {
		servers = append(servers, httptest.NewUnstartedServer(nil))
		addresses = append(addresses, servers[index].Listener.Addr().String())
		nodes = append(nodes, placement.Node{Name: fmt.Sprint("n", index), Address: addresses[index]})
	}
	clusterMap, err := placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test", Settings: placement.Settings{ReplicaCount: 5}}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	for index, node := range []*fakeAdminNode{first, {}, {}, {}, {}} {
		mux := http.NewServeMux()
		mux.Handle(wqkvv1connect.NewAdminHandler(node))
		mux.HandleFunc("/readyz", func(writer http.ResponseWriter, _ *http.Request) {
			if node.isUnready {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		mux.HandleFunc(transport.MapPath, func(writer http.ResponseWriter, request *http.Request) {
			if first.deniesMap {
				writer.WriteHeader(http.StatusForbidden)
			} else if _, err := transport.AcceptVersion(writer, request); err == nil {
				_, _ = writer.Write(clusterMap.Encode()) // the client detects a short body
			}
		})
		servers[index].Config.Handler = port.RequireTarget(mux, func() identity.Identity { return identity.Identity{ClusterID: 1, NodeName: nodes[index].Name} })
		servers[index].Start()
		t.Cleanup(servers[index].Close)
	}
	return addresses
}

func TestCommandsMoveOnFromAFaultyFirstEndpoint(t *testing.T) {
	for name, faulty := range map[string]*fakeAdminNode{
		"failed disk": {changeError: errors.New("save cluster map version 2")},
		"no quorum":   {changeError: connect.NewError(connect.CodeUnavailable, errors.New("read the cluster map"))},
		"old map":     {status: &wqkvv1.ClusterStatus{MapVersion: 1, AllShardsServing: true}},
		"cut off": {status: &wqkvv1.ClusterStatus{
			MapVersion: 2, ShardsNotServing: []uint32{0}, Shards: []*wqkvv1.ShardStatus{{}}, Nodes: []*wqkvv1.NodeSummary{{StatusError: "no answer"}},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addresses := startFakeAdminNodes(t, faulty)
			runCommand(t, exitSuccess, "node", "remove", "n0", "--cluster-id", "0000000000000001", "--endpoints", strings.Join(addresses, ","))
			runCommand(t, exitSuccess, "node", "remove", "n0", "--endpoints", addresses[0])
			runCommand(t, exitSuccess, "init", strings.Join(addresses, ","))
		})
	}
}

func TestEveryCallForADepartingNodeHasItsID(t *testing.T) {
	for _, arguments := range [][]string{{"node", "drain", "n0"}, {"node", "remove", "n0"}, {"node", "replace", "n0", "127.0.0.1:1"}} {
		first := &fakeAdminNode{}
		first.pendingCallCount.Store(1)
		runCommand(t, exitSuccess, append(arguments, "--endpoints", startFakeAdminNodes(t, first)[0])...)
		if callCount := 1 - first.pendingCallCount.Load(); callCount != 2 {
			t.Errorf("%v made %d calls with the ID, expected 2", arguments, callCount)
		}
	}
}

func TestSingleCallMovesOnFromARemovedEndpoint(t *testing.T) {
	removed := &fakeAdminNode{changeError: connect.NewError(connect.CodeUnavailable, errors.New("node n0 "+identity.RemovedNodeMessage))}
	runCommand(t, exitSuccess, "settings", "set", "read_only=true", "--endpoints", startFakeAdminNodes(t, removed)[0])
}

func TestRefusalIsNotRepeatedAtAnotherEndpoint(t *testing.T) {
	addresses := startFakeAdminNodes(t, &fakeAdminNode{changeError: connect.NewError(connect.CodeInvalidArgument, errors.New("too few nodes"))})
	requireSubstring(t, runCommand(t, exitUsage, "node", "remove", "n0", "--endpoints", addresses[0]).stderr, "too few nodes")
}

func TestInitMovesOnFromANodeThatPausesDuringTheCall(t *testing.T) {
	addresses := startFakeAdminNodes(t, &fakeAdminNode{pausedAtInit: make(chan struct{})})
	requireSubstring(t, runCommand(t, exitSuccess, "init", strings.Join(addresses, ","), "--timeout", "2s").stderr, addresses[0]+" has stopped answering")
}

func TestBackupAndRestoreNameWhatTheyWaitFor(t *testing.T) {
	cluster, directory := startTestCluster(t, 5), t.TempDir()
	runCommand(t, exitSuccess, "backup", directory)
	for _, node := range cluster.Describe().Nodes[2:] {
		failOnError(t, cluster.SignalNode(node.ID, syscall.SIGKILL))
	}
	for _, arguments := range [][]string{{"backup", t.TempDir()}, {"restore", directory}} {
		ctx, cancel := context.WithCancel(t.Context())
		stderr := &cancelingWriter{text: "retrying until --retry-timeout: ", cancel: cancel}
		if Run(ctx, append(arguments, "--timeout", "3s", "--retry-timeout", "30s"), nil, io.Discard, stderr); ctx.Err() == nil {
			t.Errorf("wqkv %s ended without printing %q", arguments[0], stderr.text)
		}
		cancel()
	}
}

// cancelingWriter calls cancel when text is written.
type cancelingWriter struct {
	text   string
	cancel func()
}

func (w *cancelingWriter) Write(data []byte) (int, error) {
	if strings.Contains(string(data), w.text) {
		w.cancel()
	}
	return len(data), nil
}

func TestSettingsSetLeavesAnUnreadyEndpointWithoutQuorum(t *testing.T) {
	cutOff := &fakeAdminNode{isUnready: true, changeError: connect.NewError(connect.CodeUnavailable, errors.New("read the cluster map"))}
	addresses := startFakeAdminNodes(t, cutOff)
	runCommand(t, exitUnavailable, "settings", "set", "read_only=true", "--endpoints", addresses[0])
	if count := cutOff.settingsCallCount.Load(); count != 1 {
		t.Fatalf("the only endpoint got %d calls, expected 1", count)
	}
	// The command takes the endpoint that answers first.
	for cutOff.settingsCallCount.Load() == 1 && !t.Failed() {
		runCommand(t, exitSuccess, "settings", "set", "read_only=true", "--endpoints", strings.Join(addresses, ","))
	}
}

// K514: status gave the view of the endpoint that answered first.
func TestStatusLeavesAnUnreadyEndpointThatIsCutOff(t *testing.T) {
	for _, deniesMap := range []bool{false, true} {
		cutOff := &fakeAdminNode{isUnready: true, deniesMap: deniesMap, status: &wqkvv1.ClusterStatus{
			Nodes: []*wqkvv1.NodeSummary{{Name: "n1", StatusError: "timeout"}}, ShardsNotServing: []uint32{1},
		}}
		addresses := startFakeAdminNodes(t, cutOff)
		isServing := func(endpoints []string) bool {
			return runJSONCommand[map[string]any](t, exitSuccess, "status", "--endpoints", strings.Join(endpoints, ","))["all_shards_serving"] == true
		}
		if isServing(addresses[:1]) || cutOff.statusCallCount.Load() != 1 {
			t.Fatalf("the only endpoint got %d calls, expected 1 whose result is printed", cutOff.statusCallCount.Load())
		}
		// The command takes the endpoint that answers first.
		for cutOff.statusCallCount.Load() == 1 {
			if !isServing(addresses) {
				t.Fatalf("with deniesMap %v, status printed the view of the node that is cut off", deniesMap)
			}
		}
	}
}
