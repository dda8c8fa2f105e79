package router

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router/routertest"
)

// denyAt returns once the router has lost its connections to nodes.
func (f *fixture) denyAt(nodes []*routertest.Node) {
	for _, node := range nodes {
		node.SetDenied(true)
	}
	for _, node := range nodes {
		routertest.WaitUntil(f.t, "the router has seen the disconnection", func() bool { return !f.router.core.GetSession(node.ID).IsConnected() })
	}
}

func TestRevokedCredentialIsDeniedAndAWriteInFlightIsUnknown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{Timeout: time.Hour})
	calls := interceptCalls(f.replicas[0])
	inFlight := buildAdd(testKey)
	statuses := f.submit(inFlight)
	(<-calls).Execute()
	f.replicas[1].Kill()
	f.denyAt(f.replicas)
	f.expectStatus(statuses, command.StatusUnknown)
	f.expectFailure(inFlight, time.Minute, command.StatusUnknown)
	for _, request := range []*command.Command{buildGet(), buildAdd(testKey)} {
		if failure := f.expectFailure(request, time.Minute, command.StatusDenied); !strings.Contains(failure.Message, "deny list") {
			t.Errorf("message is %q; expected the node's explanation", failure.Message)
		}
	}

	setScripts(f.replicas, nil)
	for _, node := range f.replicas {
		node.SetDenied(false)
	}
	routertest.WaitUntil(t, "the resend is answered", func() bool { return <-f.submit(inFlight) == command.StatusOK })
	f.expectBalance("1")
}

func TestOneMemberThatAcceptsTheCredentialServesCalls(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	f.denyAt(f.replicas[:len(f.replicas)-1])
	f.mustDo(buildAdd(testKey))
	f.mustDo(buildGet())
}

func TestDenialByAMinorityIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, node := range f.replicas[1:] {
		node.Kill()
	}
	f.denyAt(f.replicas)
	f.expectFailure(buildGet(), 250*time.Millisecond, command.StatusUnavailable)
}

func TestDenialOfANodeCredentialIsUnavailable(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, cluster: routertest.NewCluster(t, 7, 128)}
	f.router = New(Config{GetMap: f.cluster.GetMap, Dial: func(context.Context, *placement.Node) (*transport.Conn, error) {
		return nil, &transport.RefusalError{StatusCode: http.StatusForbidden}
	}})
	defer f.router.Close()
	f.expectFailure(buildGet(), 250*time.Millisecond, command.StatusUnavailable)
}
