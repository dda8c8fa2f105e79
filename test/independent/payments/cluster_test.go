package payments

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	"bunting.example/wqkv/client"
)

const (
	repositoryRoot = "../../.."
	// recoveryTimeout only ends a test that is stuck.
	recoveryTimeout = 2 * time.Minute
)

var (
	isFullRun        = flag.Bool("full", false, "run every fault, at 5, 6 and 7 replicas")
	fullRunNodeCount = flag.Int("nodes", 0, "nodes of each cluster of TestEveryFault (default: two more than the replicas)")
	basePort         = flag.Int("base-port", 20600, "port of each cluster's proxy, which its nodes follow")
	outputDirectory  = flag.String("output", "", "directory that keeps each test's logs (default: a temporary one)")

	buildDirectory string
	buildCheckout  = sync.OnceValues(func() (string, error) { return cluster.BuildCheckout(repositoryRoot, buildDirectory) })
	buildRelease   = sync.OnceValues(func() (string, error) { return cluster.BuildRelease(repositoryRoot, "cc1d362a", buildDirectory) })
)

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "wqkv-payments-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// testCluster has a client of each interface.
type testCluster struct {
	*cluster.Cluster
	t      *testing.T
	origin time.Time
	store  *client.Client
	// proxy is nil until startProxy. It has no data directory.
	proxy *cluster.Node
	// jsonDrivers has one for each address, since each keeps connections.
	jsonDrivers sync.Map
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// startCluster completes config, which has the counts and the flags.
func startCluster(t *testing.T, name string, build func() (string, error), config cluster.Config) *testCluster {
	c := &testCluster{t: t, origin: time.Now()}
	var err error
	config.Binary, err = build()
	c.requireNoError(err)
	config.Directory = t.TempDir()
	if *outputDirectory != "" {
		config.Directory = filepath.Join(*outputDirectory, t.Name(), name)
	}
	config.Host = cluster.PickHost()
	config.BasePort = *basePort
	config.ServerEnvironment = append([]string{"WQKV_ARCHIVE_TAIL_SIZE=8KiB"}, config.ServerEnvironment...)
	c.Cluster, err = cluster.Create(t.Context(), config)
	t.Cleanup(func() {
		for _, crash := range c.Close() {
			t.Error(crash)
		}
	})
	c.requireNoError(err)
	c.store, err = client.New(t.Context(), client.Config{Endpoints: c.ListEndpoints(), ClusterID: c.ID})
	c.requireNoError(err)
	t.Cleanup(func() { c.store.Close() })
	return c
}

// startProxy makes the proxy one of the endpoints of all later calls.
func (c *testCluster) startProxy() {
	process, err := c.StartProxy()
	c.requireNoError(err)
	connection, err := driver.Connect(process.Address, c.ID)
	c.requireNoError(err)
	c.t.Cleanup(func() { connection.Close() })
	c.proxy = &cluster.Node{Process: process, Connection: connection}
}

// pickEndpoint returns a random member, or the proxy.
func (c *testCluster) pickEndpoint() *cluster.Node {
	if c.proxy != nil && rand.N(6) == 0 {
		return c.proxy
	}
	return pickRandom(c.ListMembers()...)
}

func (c *testCluster) getTime() time.Duration { return time.Since(c.origin) }

func pickRandom[Element any](elements ...Element) Element { return elements[rand.N(len(elements))] }

// invoke makes one attempt, through a random interface of a random endpoint.
func (c *testCluster) invoke(timeout time.Duration, request, response proto.Message) (interfaceName string, answer Answer) {
	node := c.pickEndpoint()
	jsonDriver, _ := c.jsonDrivers.LoadOrStore(node.Address, driver.NewJSON(node.Address, c.ID))
	interfaceName = pickRandom("grpc", "json", "stream")
	drivers := map[string]driver.Unary{"grpc": driver.NewGRPC(node.Connection), "json": jsonDriver.(driver.Unary), "stream": newStreamDriver(node.Connection)}
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	failure := drivers[interfaceName](ctx, getMethodName(request), request, response)
	if failure.Code != "" {
		return interfaceName, Answer{Code: failure.Code, Message: failure.Message}
	}
	return interfaceName, convertResponse(response)
}

// invokeUntilAnswered requires an idempotent request.
func (c *testCluster) invokeUntilAnswered(request, response proto.Message) (answer Answer) {
	c.waitUntil(func() error {
		proto.Reset(response)
		_, answer = c.invoke(2*time.Second, request, response)
		if answer.Code != "" {
			return fmt.Errorf("%s %v: %s: %s", getMethodName(request), request, answer.Code, answer.Message)
		}
		return nil
	})
	return answer
}

// waitUntil may be called from any goroutine.
func (c *testCluster) waitUntil(attempt func() error) {
	if err := cluster.WaitUntil(c.t.Context(), recoveryTimeout, attempt); err != nil {
		c.t.Error(err)
	}
}

func (c *testCluster) runCommand(arguments ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	_, err := c.RunCommand(ctx, arguments...)
	c.requireNoError(err)
}

func (c *testCluster) heal() {
	c.t.Helper()
	c.requireNoError(c.Heal(c.t.Context(), recoveryTimeout))
}

func (c *testCluster) startEmptyNode() *cluster.Node {
	node, err := c.StartEmptyNode()
	c.requireNoError(errors.Join(err, node.WaitUntilHealthy(c.t.Context(), "/healthz")))
	return node
}
