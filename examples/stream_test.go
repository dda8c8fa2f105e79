package examples_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// startStallingRelay forwards connections to target. The first stays open but silent after responseBytes.
func startStallingRelay(t *testing.T, target string, responseBytes int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for limitBytes := responseBytes; ; limitBytes = math.MaxInt64 {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _ = caller.Close() })
			server, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _ = server.Close() })
			go func() { _, _ = io.Copy(server, caller) }()
			go func() { _, _ = io.CopyN(caller, server, limitBytes) }()
		}
	}()
	return listener.Addr().String()
}

func TestNodeStreamLeavesASilentConnection(t *testing.T) {
	const depositCount = 10_000
	prepareNode(t)
	_, err := os.ReadDir("node") // registers the files with the test cache
	requireNoError(t, err)
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv")})
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.ListEndpoints(), Timeout: time.Minute})
	requireNoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	process := exec.CommandContext(ctx, "node", "node/stream_client.js", "k", fmt.Sprint(depositCount), startStallingRelay(t, listAddresses(cluster)[0], 20_000))
	process.Stderr = t.Output()
	output, err := process.Output()
	requireNoError(t, err)
	entry, err := store.Get(t.Context(), "k")
	requireNoError(t, err)
	if !strings.HasPrefix(string(output), fmt.Sprintf("applied: %d,", depositCount)) || strings.Contains(string(output), "failed streams: 0") || string(entry.Value) != fmt.Sprint(depositCount) {
		t.Errorf("the example printed %q and the balance is %s, expected %d deposits and a failed stream", output, entry.Value, depositCount)
	}
}
