package identity

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
)

// startEndpoints returns the addresses of fake nodes that serve one map. Each letter of kinds is an endpoint that
// answers (a), is silent (s), fails (f) or is empty (e). The map lists the endpoints whose letter is in listedKinds.
func startEndpoints(t *testing.T, kinds, listedKinds string, changeNode ...func(*placement.Node)) (addresses []string) {
	var nodes []*fakeNode
	var listed []string
	for index, kind := range kinds {
		node := startFakeNode(t)
		switch kind {
		case 's':
			node.delay = time.Hour
		case 'e':
			empty := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				http.Error(writer, transport.NotInitializedPrefix, http.StatusServiceUnavailable)
			}))
			t.Cleanup(empty.Close)
			node.address = empty.Listener.Addr().String()
		case 'f':
			node.address = "127.0.0.1:7000" + string(rune('0'+index)) // an invalid port fails without a connection
		}
		if nodes, addresses = append(nodes, node), append(addresses, node.address); strings.ContainsRune(listedKinds, kind) {
			listed = append(listed, node.address)
		}
	}
	clusterMap := buildMap(t, 1)
	for index, address := range listed {
		clusterMap.Nodes[index].Address = address
		for _, change := range changeNode {
			change(&clusterMap.Nodes[index])
		}
	}
	for _, node := range nodes {
		node.clusterMap = clusterMap
	}
	return addresses
}

func TestDiscoveryRefusesMapThatOmitsOtherEndpoints(t *testing.T) {
	for _, kinds := range []string{"as", "af", "aass", "asf", "aee", "aef", "aaaaffffs", "saa", "aaf", "aaaaaas"} {
		t.Run(kinds, func(t *testing.T) {
			t.Parallel()
			addresses := startEndpoints(t, kinds, "a")
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			// A repeated endpoint counts once.
			if source, err := DiscoverCluster(ctx, transport.Dialer{}, append(addresses, addresses[0]), 0); !errors.Is(err, ErrUnconfirmedCluster) {
				t.Errorf("the source is %q, error %v; expected ErrUnconfirmedCluster", source.Address, err)
			}
			if _, err := DiscoverCluster(t.Context(), transport.Dialer{}, addresses, 1); err != nil {
				t.Errorf("with a cluster ID, the error is %v; expected none", err)
			}
		})
	}
}

func TestDiscoveryAcceptsMapThatListsOtherEndpoints(t *testing.T) {
	for name, test := range map[string]struct{ kinds, listedKinds, host string }{
		"one endpoint":                  {"a", "", "127.0.0.1"},
		"all serve it":                  {"aaaaaaaaa", "", "127.0.0.1"},
		"listed among many":             {"ssssaaaaa", "s", "127.0.0.1"},
		"a node to add":                 {"ae", "a", "127.0.0.1"},
		"listed":                        {"ssa", "as", "127.0.0.1"},
		"listed under their IP address": {"ssa", "as", "localhost"},
	} {
		t.Run(name, func(t *testing.T) {
			addresses := startEndpoints(t, test.kinds, test.listedKinds)
			for index, address := range addresses {
				addresses[index] = strings.Replace(address, "127.0.0.1", test.host, 1)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := DiscoverCluster(ctx, transport.Dialer{}, addresses, 0); err != nil || ctx.Err() != nil {
				t.Errorf("the error is %v, and that of the context %v; expected none", err, ctx.Err())
			}
		})
	}
}

func TestDiscoveryComparesEndpointsWithCurrentNodesByIPAddress(t *testing.T) {
	for name, test := range map[string]struct {
		kinds      string
		changeNode func(*placement.Node)
		expected   error
	}{
		"removed nodes":      {"aff", func(node *placement.Node) { node.State = placement.Removed }, ErrUnconfirmedCluster},
		"a removed minority": {"aaf", func(node *placement.Node) { node.State = placement.Removed }, nil},
		"host names":         {"aff", func(node *placement.Node) { node.Address = strings.Replace(node.Address, "127.0.0.1", "localhost", 1) }, nil},
	} {
		if _, err := DiscoverCluster(t.Context(), transport.Dialer{}, startEndpoints(t, test.kinds, "f", test.changeNode), 0); !errors.Is(err, test.expected) {
			t.Errorf("%s: the error is %v; expected %v", name, err, test.expected)
		}
	}
}
