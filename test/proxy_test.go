package test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
)

func (c *testCluster) startProxy() devcluster.Node { return c.startProxyOf(binaryPath) }

func (c *testCluster) startProxyOf(path string) devcluster.Node {
	proxy := c.buildSpareNode()
	process := exec.CommandContext(c.t.Context(), path, "proxy", "--listen="+proxy.GetAddress(), "--endpoints="+strings.Join(c.Endpoints, ","))
	process.Stderr = c.t.Output()
	requireNoError(c.t, process.Start())
	c.t.Cleanup(func() { _ = process.Wait() }) // the test's context has killed it
	c.waitForProbe("/readyz", http.StatusOK, proxy)
	return proxy
}

func TestStreamsAndProxyStayCorrectWhileNodesFail(t *testing.T) {
	c := startCluster(t, 7, 6)
	endpointsFlag, proxy := "--endpoints="+strings.Join(c.Endpoints, ","), c.startProxy()

	var generators sync.WaitGroup
	defer generators.Wait()
	for index, arguments := range [][]string{{"--interface=stream"}, {"--interface=stream", "--proxy=" + proxy.GetAddress()}, {"--interface=grpc-health"}} {
		generators.Go(func() {
			// bench exits with 0 only if every balance is right and the sampled histories are linearizable.
			output, exitCode := c.runBinary(append([]string{"bench", endpointsFlag, fmt.Sprintf("--key-prefix=%d/", index), "--keys=200", "--rate=500", "--duration=10s"}, arguments...)...)
			if exitCode != 0 {
				t.Errorf("bench %v exited with code %d:\n%s", arguments, exitCode, output)
			}
		})
	}
	for index, injectFault := range []func(devcluster.Node) error{
		func(node devcluster.Node) error { return c.KillNodes(node) },
		func(node devcluster.Node) error {
			return c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{NetworkDelay: durationpb.New(800 * time.Millisecond)}, node)
		},
		func(node devcluster.Node) error { return c.SignalNodes(syscall.SIGTERM, node) },
	} {
		time.Sleep(2 * time.Second)
		requireNoError(t, injectFault(c.Nodes[index]))
		if index == 0 {
			requireNoError(t, c.RestartNodes(t.Context(), c.Nodes[index]))
		}
	}
}
