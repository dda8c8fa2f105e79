package router

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestFormerMembersDoNotKeepAReadFromTheCurrentOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{Timeout: 5 * time.Second})
	// Each former member names only the other, as tables from different times can.
	for index, node := range f.replicas[:2] {
		members := []quorum.NodeID{f.replicas[1-index].ID}
		node.SetScript(func(call *routertest.Call) {
			call.Reply(command.Result{Status: command.StatusRedirect, Members: members})
		})
	}
	setScripts(f.replicas[2:], replyWith(command.StatusNotFound, ""))
	f.mustDo(buildGet())
}
