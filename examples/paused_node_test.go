package examples_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// fakeNode answers the health checks, and any other request with its index.
type fakeNode struct {
	index               int
	isUnready, isPaused atomic.Bool
}

func (n *fakeNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch {
	case n.isPaused.Load():
		<-request.Context().Done()
	case request.URL.Path == "/readyz" && n.isUnready.Load():
		writer.WriteHeader(http.StatusServiceUnavailable)
	default:
		fmt.Fprint(writer, n.index)
	}
}

// queryNodeIndex returns the index of the fakeNode that serves conn.
func queryNodeIndex(conn net.Conn) (index int, err error) {
	if _, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: node\r\n\r\n"); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = fmt.Fscan(response.Body, &index)
	return index, err
}

// startHAProxyWithFakeNodes returns five nodes, and a function that connects to the balancer.
func startHAProxyWithFakeNodes(t *testing.T, replacements ...string) (nodes []*fakeNode, dialBalancer func() net.Conn) {
	var addresses []string
	for index := range 5 {
		nodes = append(nodes, &fakeNode{index: index})
		server := httptest.NewServer(nodes[index])
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	address, _ := startBalancerForAddresses(t, "haproxy", addresses, replacements...)
	return nodes, func() net.Conn {
		conn, err := net.Dial("tcp", address)
		requireNoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		return conn
	}
}

// K444: HAProxy kept the connections of a paused node for 15 minutes, or for as long as their callers sent.
func TestHAProxyClosesTheConnectionsOfAPausedNode(t *testing.T) {
	nodes, dialBalancer := startHAProxyWithFakeNodes(t, "check inter 2s", "check inter 100ms")
	var conn net.Conn
	routertest.WaitUntil(t, "a node answers", func() bool {
		conn = dialBalancer()
		index, err := queryNodeIndex(conn)
		nodes[index].isPaused.Store(err == nil)
		return err == nil
	})
	if _, err := queryNodeIndex(conn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a call to the paused node returned the error %v, expected a closed connection", err)
	}
}

func TestHAProxySpreadsNewConnectionsOverReadyNodesAndKeepsOldOnes(t *testing.T) {
	// No liveness check may fail because the machine is starved.
	nodes, dialBalancer := startHAProxyWithFakeNodes(t, "fall 4", "fall 1000")
	oldConn := dialBalancer()
	unreadyIndex, err := queryNodeIndex(oldConn)
	requireNoError(t, err)
	nodes[unreadyIndex].isUnready.Store(true)
	routertest.WaitUntil(t, "only the unready node gets none of 12 connections", func() bool {
		counts := make([]int, len(nodes))
		for range 12 {
			conn := dialBalancer()
			defer conn.Close()
			index, err := queryNodeIndex(conn)
			requireNoError(t, err)
			counts[index]++
		}
		return counts[unreadyIndex] == 0 && slices.Min(slices.Delete(counts, unreadyIndex, unreadyIndex+1)) >= 2
	})
	_, err = queryNodeIndex(oldConn)
	requireNoError(t, err)
}

// K444: the channel of the Python example sent no PINGs.
func TestPythonChannelLeavesASilentConnection(t *testing.T) {
	// The responses exceed the relay's limit several times.
	const program = `
import sys, grpc, grpc_client
kv, success_count = grpc_client.kv_pb2_grpc.KVStub(grpc_client.open_channel(sys.argv[1])), 0
while success_count < 300:
    try:
        kv.Get(grpc_client.kv_pb2.GetRequest(key="k"), timeout=grpc_client.CALL_TIMEOUT_SECONDS, wait_for_ready=True)
        success_count += 1
    except grpc.RpcError as error:
        print(error.code())
`
	command := preparePython(t)
	_, err := os.Stat(command[len(command)-1]) // registers the file with the test cache
	requireNoError(t, err)
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv")})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	arguments := append(command[1:len(command)-1], "-B", "-c", program, startStallingRelay(t, listAddresses(cluster)[0], 1000))
	process := exec.CommandContext(ctx, command[0], arguments...)
	process.Dir = "python"
	process.Stderr = t.Output()
	if output, err := process.Output(); err != nil || len(output) == 0 {
		t.Errorf("the program printed %q with the error %v, expected some failed calls and then 300 successes", output, err)
	}
}
