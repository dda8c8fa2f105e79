package examples_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// requireCommand skips the test if the command fails, unless CI is set.
func requireCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not usable (.ci/run installs it): %v\n%s", name, err, output)
	} else if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

// startListener runs a program until the test ends, and returns once it accepts connections at address.
func startListener(t *testing.T, network, address, name string, arguments ...string) {
	process := exec.CommandContext(t.Context(), name, arguments...)
	process.Stdout, process.Stderr = t.Output(), t.Output()
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) } // nginx must end its workers
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // the end of t.Context stops it
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial(network, address)
		if err == nil {
			conn.Close()
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s does not listen: %v", name, err)
		}
	}
}

func listAddresses(cluster *devcluster.Cluster) (addresses []string) {
	for _, node := range cluster.Describe().Nodes {
		addresses = append(addresses, node.GetAddress())
	}
	return addresses
}

// startBalancer runs haproxy or nginx with its example configuration on free ports, and returns its addresses for gRPC and for JSON.
// replacements has pairs of old and new text for the configuration.
func startBalancer(t *testing.T, name string, cluster *devcluster.Cluster, replacements ...string) (grpcAddress, jsonAddress string) {
	return startBalancerForAddresses(t, name, listAddresses(cluster), replacements...)
}

func startBalancerForAddresses(t *testing.T, name string, addresses []string, replacements ...string) (grpcAddress, jsonAddress string) {
	requireCommand(t, name, "-v")
	basePort, directory := clustertest.ReservePorts(t), t.TempDir()
	grpcAddress, jsonAddress = fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1)
	path := filepath.Join(directory, "nginx.conf")
	arguments := []string{"-p", directory, "-c", path}
	if name == "haproxy" {
		path, jsonAddress = filepath.Join(directory, "haproxy.cfg"), grpcAddress
		arguments = []string{"-f", path}
	}
	replacements = append(replacements, "127.0.0.1:7380", grpcAddress, "127.0.0.1:7381", jsonAddress)
	for index, address := range addresses {
		replacements = append(replacements, fmt.Sprint("127.0.0.1:", 7400+index), address)
	}
	config, err := os.ReadFile(filepath.Base(path))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(config))), 0o600))
	startListener(t, "tcp", jsonAddress, name, arguments...)
	return grpcAddress, jsonAddress
}

func newHTTP2Transport(t *testing.T) *http.Transport {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// The clients do not retry, and nginx repeats no call that it has sent, so a request that a stopping node drops fails the test.
func TestNodeShutdownFailsNoCallBehindABalancer(t *testing.T) {
	for _, name := range []string{"haproxy", "nginx"} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv"), ServerArguments: []string{"--shutdown-timeout=5s"}})
			grpcAddress, jsonAddress := startBalancer(t, name, cluster, "grpc_next_upstream", "#")
			response, err := http.Post("http://"+jsonAddress+"/wqkv.v1.KV/Get", "application/json", strings.NewReader(`{"key":"k"}`))
			requireNoError(t, err)
			if body, _ := io.ReadAll(response.Body); response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Errorf("a JSON call returned %s %s", response.Status, body)
			}

			ctx, cancel := context.WithCancel(t.Context())
			var callers sync.WaitGroup
			var callCount atomic.Int64
			for range 20 {
				kv := wqkvv1connect.NewKVClient(&http.Client{Transport: newHTTP2Transport(t)}, "http://"+grpcAddress, connect.WithGRPC())
				callers.Go(func() {
					for ctx.Err() == nil {
						if _, err := kv.Get(t.Context(), connect.NewRequest(&wqkvv1.GetRequest{Key: "k"})); err != nil {
							t.Errorf("call %d: %v", callCount.Load(), err)
							return
						}
						callCount.Add(1)
					}
				})
			}
			for _, node := range []string{"n1", "n2"} {
				time.Sleep(500 * time.Millisecond)
				requireNoError(t, cluster.SignalNode(node, syscall.SIGTERM))
				time.Sleep(time.Second)
			}
			cancel()
			if callers.Wait(); callCount.Load() == 0 {
				t.Error("no call succeeded")
			}
		})
	}
}

func TestIdleStreamOutlastsTheDefaultTimeoutsOfNginx(t *testing.T) {
	// The defaults of 60 s are shortened, and the stream's location must override them.
	address, _ := startBalancer(t, "nginx", startCluster(t, time.Hour),
		"access_log off;", "access_log off; grpc_read_timeout 1s; grpc_send_timeout 1s; client_body_timeout 1s; send_timeout 1s;")
	stream := wqkvv1connect.NewKVStreamClient(&http.Client{Transport: newHTTP2Transport(t)}, "http://"+address, connect.WithGRPC()).Execute(t.Context())
	defer stream.CloseResponse() //nolint:errcheck // Receive has reported the outcome.
	for _, idleDuration := range []time.Duration{0, 3 * time.Second} {
		time.Sleep(idleDuration)
		operation := &wqkvv1.StreamOperation{Request: &wqkvv1.StreamOperation_Get{Get: &wqkvv1.GetRequest{Key: "k"}}}
		requireNoError(t, stream.Send(&wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{operation}}))
		_, err := stream.Receive()
		requireNoError(t, err)
	}
	requireNoError(t, stream.CloseRequest())
}
