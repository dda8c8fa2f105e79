package router

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

const testKey = "account/1"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a router that is connected to every replica of testKey.
type fixture struct {
	t        testing.TB
	cluster  *routertest.Cluster
	router   *Router
	replicas []*routertest.Node // of testKey, the initial leader first
}

func newFixture(t testing.TB, config Config) *fixture { return newFixtureWithEndpoints(t, config, 7) }

func newFixtureWithEndpoints(t testing.TB, config Config, endpointCount int) *fixture {
	f := &fixture{t: t, cluster: routertest.NewCluster(t, 7, 128)}
	f.replicas = f.cluster.ListReplicas(testKey)
	config.Endpoints = f.cluster.ListEndpoints()[:endpointCount]
	if config.Timeout == 0 {
		config.Timeout = 20 * time.Second
	}
	f.router = New(config)
	t.Cleanup(f.router.Close)
	if _, err := f.router.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, node := range f.replicas {
		routertest.WaitUntil(t, "the replica is connected", func() bool {
			return f.router.core.GetSession(node.ID).Connect(f.router.now())
		})
	}
	return f
}

func buildAdd(key string) *command.Command {
	return &command.Command{
		Kind: command.Add, Key: []byte(key), RequestID: command.NewRequestID(),
		Add: command.AddArguments{Delta: 1, Create: true, MaxBalance: command.NoMaxBalance},
	}
}

func buildGet() *command.Command {
	return &command.Command{Kind: command.Get, Key: []byte(testKey)}
}

func (f *fixture) mustDo(request *command.Command) command.Result {
	f.t.Helper()
	result, err := f.router.Do(f.t.Context(), request)
	if err != nil {
		f.t.Fatalf("%s failed: %v", request.Kind, err)
	}
	return result
}

// expectFailure runs request with timeout and checks its error class.
func (f *fixture) expectFailure(request *command.Command, timeout time.Duration, expected command.Status) Error {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	result, err := f.router.Do(ctx, request)
	failure, isFailure := errors.AsType[*Error](err)
	if !isFailure || failure.Status != expected || result.Status != expected {
		f.t.Fatalf("%s returned status %s and error %v; expected %s", request.Kind, result.Status, err, expected)
	}
	return *failure
}

func (f *fixture) expectBalance(expected string) {
	f.t.Helper()
	if actual := string(f.cluster.Apply(*buildGet()).Value); actual != expected {
		f.t.Fatalf("balance is %q; expected %q", actual, expected)
	}
}

// submit starts request and returns the channel of its status.
func (f *fixture) submit(request *command.Command) <-chan command.Status {
	statuses := make(chan command.Status, 1)
	f.router.Submit(f.router.FindShard(request.Key), request, time.Time{}, func(result *command.Result) { statuses <- result.Status })
	return statuses
}

func (f *fixture) expectStatus(statuses <-chan command.Status, expected command.Status) {
	f.t.Helper()
	if actual := <-statuses; actual != expected {
		f.t.Fatalf("status is %s; expected %s", actual, expected)
	}
}

func (f *fixture) setLeader(node *routertest.Node) {
	f.cluster.SetLeader(f.cluster.FindShard(testKey), node)
}

func setScripts(nodes []*routertest.Node, script routertest.Script) {
	for _, node := range nodes {
		node.SetScript(script)
	}
}

func replyWith(status command.Status, message string) routertest.Script {
	return func(call *routertest.Call) { call.Reply(command.Result{Status: status, Message: message}) }
}

// interceptCalls makes node pass its requests to the returned channel without answering.
func interceptCalls(node *routertest.Node) <-chan *routertest.Call {
	calls := make(chan *routertest.Call, 4096)
	node.SetScript(func(call *routertest.Call) { calls <- call })
	return calls
}

// redirectRelays keeps nodes from completing a write for a leader that looks cut off, as on a loaded machine.
func redirectRelays(nodes []*routertest.Node) {
	setScripts(nodes, func(call *routertest.Call) {
		call.Request.Flags &^= command.SessionRelay
		call.Reply(call.Execute())
	})
}

func countWrites(nodes []*routertest.Node) (total int64) {
	for _, node := range nodes {
		total += node.WriteCount.Load()
	}
	return total
}
