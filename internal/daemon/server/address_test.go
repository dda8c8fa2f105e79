package server

import (
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// startPortMapping forwards connections from address to target. Closing it leaves established ones open.
func startPortMapping(t *testing.T, address, target string) net.Listener {
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	forwardConnections(t, listener, target)
	return listener
}

func forwardConnections(t *testing.T, listener net.Listener, target string) {
	t.Cleanup(func() { listener.Close() })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // either end's close ends it
		destination.Close()
	}
	go func() {
		for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
			if inner, err := net.Dial("tcp", target); err != nil {
				outer.Close()
			} else {
				go copyStream(inner, outer)
				go copyStream(outer, inner)
			}
		}
	}()
}

func waitForReadiness(t *testing.T, node *testNode, expected string) {
	t.Helper()
	waitUntil(t, "/readyz answers "+expected, func() bool {
		statusCode, body := node.sendHTTP(t, "/readyz", "", nil)
		return strings.HasPrefix(body, expected) && (statusCode == http.StatusOK) == (expected == "ok")
	})
}

func TestNodeBehindFailedPortMappingHandsOverAndKeepsItsAddress(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 5)
	mapped, mapping := nodes[0], startPortMapping(t, reserveAddress(t), nodes[0].address)
	request := buildInitRequest(nodes)
	request.Addresses[0] = mapping.Addr().String()
	mustCall(t, mapped.admin.Init, request)
	countLedShards := func() int {
		return len(mustCall(t, mapped.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{LeadersOnly: true}).Shards)
	}
	waitUntil(t, "the node leads", func() bool { return countLedShards() > 0 })
	waitForReadiness(t, mapped, "ok")

	requireNoError(t, mapping.Close())
	waitForReadiness(t, mapped, "the peers cannot reach this node")
	waitUntil(t, "the node leads nothing", func() bool { return countLedShards() == 0 })
	putKeys(t, nodes[1], 20)

	mapped.stop()
	mapped = startNode(t, mapped.config, nil)
	waitForReadiness(t, mapped, "the peers cannot reach this node")
	time.Sleep(2 * moveDelay)
	startPortMapping(t, request.Addresses[0], mapped.address)
	waitForReadiness(t, mapped, "ok")
	if version := mustCall(t, mapped.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}).MapVersion; version != 1 {
		t.Errorf("the map has version %d, expected no change", version)
	}
}

func TestAddressCandidates(t *testing.T) {
	for _, test := range []struct {
		registered, local string
		expected          []string
	}{
		{"10.0.0.1:7400", "10.0.0.1:7500", []string{"10.0.0.1:7500"}},
		{"10.0.0.1:7400", "10.0.0.2:7500", []string{"10.0.0.1:7500", "10.0.0.2:7500"}},
		{"[fd00::1]:7400", "[fd00::2]:7400", []string{"[fd00::1]:7400", "[fd00::2]:7400"}},
		{"db1.example:7400", "10.0.0.2:7500", []string{"db1.example:7500"}},
		{"10.0.0.1:7400", "127.0.0.1:7500", []string{"10.0.0.1:7500"}},
		{"10.0.0.1:7400", "", nil},
	} {
		if actual := listAddressCandidates(test.registered, test.local); !slices.Equal(actual, test.expected) {
			t.Errorf("%s that listens at %q has the candidates %q, expected %q", test.registered, test.local, actual, test.expected)
		}
	}
}
