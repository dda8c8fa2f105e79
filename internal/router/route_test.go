package router

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestFormerMembersDoNotKeepAReadFromSlowMembers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{Timeout: 10 * time.Second})
	former, current := f.replicas[:3], f.replicas[3:]
	for index, node := range former {
		members := []quorum.NodeID{former[(index+1)%len(former)].ID}
		node.SetScript(func(call *routertest.Call) {
			call.Reply(command.Result{Status: command.StatusRedirect, Members: members})
		})
	}
	setScripts(current, replyWith(command.StatusNotFound, ""))
	for _, node := range current {
		node.SetDelay(500 * time.Millisecond)
		f.router.getSession(node.ID).conn.Load().readLatency.Store(500 * time.Millisecond)
	}
	routertest.WaitUntil(t, "the current members are degraded", func() bool {
		return !slices.ContainsFunc(current, func(node *routertest.Node) bool { return f.router.getSession(node.ID).isHealthy() })
	})
	f.mustDo(buildGet())
}
