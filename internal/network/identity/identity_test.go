package identity

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
)

// buildMap returns a map whose first nodes have the given addresses.
func buildMap(t *testing.T, clusterID uint64, addresses ...string) *placement.Map {
	nodes := make([]placement.Node, placement.DefaultReplicaCount)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprint("n", index+1), Address: fmt.Sprint("[::1]:", index+1)}
		if index < len(addresses) {
			nodes[index].Address = addresses[index]
		}
	}
	clusterMap, err := placement.NewMap(placement.Config{ClusterID: clusterID, ShardCount: 1}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

// fakeNode is a node called n1 that ignores the identity in requests.
type fakeNode struct {
	address    string
	clusterMap *placement.Map
	delay      time.Duration
}

func startFakeNode(t *testing.T) *fakeNode {
	node := &fakeNode{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-time.After(node.delay):
		case <-request.Context().Done():
		}
		Identity{ClusterID: ClusterID(node.clusterMap.ClusterID), NodeName: "n1"}.SetHeader(writer.Header())
		if request.URL.Path != transport.SessionPath {
			_, _ = writer.Write(node.clusterMap.Encode())
		} else if conn, err := transport.Accept(writer, request, nil); err == nil {
			conn.Close()
		}
	}))
	t.Cleanup(server.Close)
	node.address = server.Listener.Addr().String()
	return node
}

func TestCallerChecksTheAnsweringNode(t *testing.T) {
	node := startFakeNode(t)
	node.clusterMap = buildMap(t, 1, node.address)
	for name, test := range map[string]struct {
		callerMap *placement.Map
		expected  error
	}{
		"same cluster":  {node.clusterMap, nil},
		"other cluster": {buildMap(t, 2, node.address), ErrMismatch},
	} {
		target := NewTarget(test.callerMap, &test.callerMap.Nodes[0])
		conn, err := target.DialSession(t.Context(), transport.Dialer{}, http.Header{})
		if err == nil {
			conn.Close()
		}
		response, httpErr := HTTPClient{Target: target, Client: http.DefaultClient}.Do(newRequest(t, node.address))
		if httpErr == nil {
			response.Body.Close()
		}
		if !errors.Is(err, test.expected) || !errors.Is(httpErr, test.expected) {
			t.Errorf("%s: the errors are %v for a session and %v for a request, expected %v", name, err, httpErr, test.expected)
		}
	}
	otherNode := NewTarget(node.clusterMap, &placement.Node{Name: "n2", Address: node.address})
	if _, err := otherNode.DialSession(t.Context(), transport.Dialer{}, http.Header{}); !errors.Is(err, ErrMismatch) {
		t.Errorf("the error for another node of the cluster is %v, expected ErrMismatch", err)
	}
}

func newRequest(t *testing.T, address string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address, nil)
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func TestDiscoveryDoesNotDependOnTheFastestEndpoint(t *testing.T) {
	fast, slow := startFakeNode(t), startFakeNode(t)
	slow.delay = 2 * memberGracePeriod
	addresses := []string{fast.address, slow.address}
	for name, test := range map[string]struct {
		fastMap, slowMap *placement.Map
		configuredID     ClusterID
		expectedID       uint64 // 0: ErrSeveralClusters
	}{
		"one cluster":                        {buildMap(t, 1), buildMap(t, 1), 0, 1},
		"two clusters":                       {buildMap(t, 1, fast.address), buildMap(t, 2, slow.address), 0, 0},
		"two clusters and a configured ID":   {buildMap(t, 1, fast.address), buildMap(t, 2, slow.address), 2, 2},
		"foreign node at a member's address": {buildMap(t, 1, fast.address), buildMap(t, 2, addresses...), 0, 2},
	} {
		fast.clusterMap, slow.clusterMap = test.fastMap, test.slowMap
		source, err := DiscoverCluster(t.Context(), transport.Dialer{}, addresses, test.configuredID)
		if test.expectedID == 0 && !errors.Is(err, ErrSeveralClusters) || test.expectedID != 0 && (err != nil || source.Map.ClusterID != test.expectedID) {
			t.Errorf("%s: the source is %+v, error %v; expected cluster %d", name, source, err, test.expectedID)
		}
	}
}

func TestDiscoveryDoesNotWaitForSilentEndpoint(t *testing.T) {
	silent, healthy := startFakeNode(t), startFakeNode(t)
	silent.delay, healthy.clusterMap = time.Hour, buildMap(t, 1, silent.address, healthy.address)
	silent.clusterMap = healthy.clusterMap
	for _, clusterID := range []ClusterID{0, 1} {
		if source, err := DiscoverCluster(t.Context(), transport.Dialer{}, []string{silent.address, healthy.address}, clusterID); source.Address != healthy.address {
			t.Errorf("the source is %+v, error %v; expected %s", source, err, healthy.address)
		}
	}
}

func TestMalformedClusterHeaderIsAnError(t *testing.T) {
	for _, values := range [][]string{{"12345678901234567890"}, {"0"}, {"prod"}, {"-1"}, {"1", "2"}} {
		if parsed, err := ParseHeader(http.Header{ClusterHeader: values}); err == nil {
			t.Errorf("header values %q were accepted as %v", values, parsed)
		}
	}
}
