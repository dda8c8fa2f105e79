package cli

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// startFlakyBalancer forwards connections to target, except that it closes the next one while closesNext is set.
func startFlakyBalancer(t *testing.T, target string, closesNext *atomic.Bool) (address string) {
	return startForwarder(t, func() string {
		if closesNext.Swap(false) {
			return ""
		}
		return target
	})
}

// startForwarder forwards each connection to the address that selectTarget returns, and closes it if that is empty.
func startForwarder(t *testing.T, selectTarget func() string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	failOnError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	forward := func(caller net.Conn) {
		defer caller.Close()
		target := selectTarget()
		if target == "" {
			return
		}
		node, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer node.Close()
			_, _ = io.Copy(node, caller) // ends with either connection
		}()
		_, _ = io.Copy(caller, node)
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go forward(caller)
		}
	}()
	return listener.Addr().String()
}

func TestBulkCommandsRetryTheirFirstConnection(t *testing.T) {
	var closesNext atomic.Bool
	node := strings.TrimPrefix(startTestCluster(t, 5).ListEndpoints()[0], "http://")
	t.Setenv("WQKV_ENDPOINTS", startFlakyBalancer(t, node, &closesNext))
	for _, arguments := range [][]string{
		buildImportArguments(t, writeImportFile(t, "key,value\na,1\n")), {"export", "--sum"}, {"backup", filepath.Join(t.TempDir(), "backup")},
	} {
		closesNext.Store(true)
		runCommand(t, exitSuccess, arguments...)
	}
}
