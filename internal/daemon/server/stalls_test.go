package server

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

const minBufferBytes = 16 << 20

func dialRaw(t *testing.T, node *testNode) net.Conn {
	socket, err := net.Dial("tcp", node.address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	return socket
}

func formatRequestHead(path string, lengthBytes int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", path, lengthBytes)
}

func measureLiveHeap() int64 {
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestStalledUploadsStayWithinTheBudget(t *testing.T) {
	for _, sentBytes := range []int{100 << 10, 1000 << 10} {
		config := buildTestConfig(t, "n1")
		config.maxBufferBytes = minBufferBytes
		node, fragment := startNode(t, config, nil), strings.Repeat(" ", sentBytes)
		mustCall(t, node.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{})
		initialBytes := measureLiveHeap()
		for range 500 {
			// The write fails if the node has refused the upload.
			_, _ = io.WriteString(dialRaw(t, node), formatRequestHead("/wqkv.v1.KV/Put", sentBytes+1)+fragment)
		}
		waitUntilInputIsRead(t, node)
		if grownBytes := measureLiveHeap() - initialBytes; grownBytes > 2*minBufferBytes {
			t.Errorf("500 uploads of %d KiB keep %d MiB, expected at most %d", sentBytes>>10, grownBytes>>20, 2*minBufferBytes>>20)
		}
		// The node has no cluster, so this code shows that it read the whole request.
		expectCallError(t, node.kv.Put, buildOverwrite("k", strings.Repeat("v", command.MaxValueBytes)), connect.CodeUnavailable, "")
		node.stop()
	}
}

func TestEveryStalledConnectionEnds(t *testing.T) {
	config := buildTestConfig(t, "n1")
	config.stallTimeout = 200 * time.Millisecond
	node := startNode(t, config, nil)
	for _, path := range []string{"/healthz", "/grpc.health.v1.Health/Check", "/wqkv.v1.Admin/GetNodeInfo", "/unknown"} {
		socket := dialRaw(t, node)
		_, err := io.WriteString(socket, formatRequestHead(path, 9)+"{")
		requireNoError(t, err)
		if _, err := io.Copy(io.Discard, socket); err != nil {
			t.Errorf("the upload to %s: %v", path, err)
		}
	}

	socket, requests := dialRaw(t, node), strings.Repeat(http.MethodGet+" /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", 1000)
	var err error
	for err == nil {
		_, err = io.WriteString(socket, requests)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a connection whose responses are not read stayed open")
	}
}
