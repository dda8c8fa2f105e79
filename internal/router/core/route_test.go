package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestFormerMembersDoNotKeepAReadFromSlowMembers(t *testing.T) {
	f := newFixture(t)
	former, current := f.links[:3], f.links[3:]
	for index, link := range former {
		members := []quorum.NodeID{former[(index+1)%len(former)].conn.session.id}
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Members: members})
	}
	for _, link := range current {
		link.latency = 500 * time.Millisecond
		link.conn.readLatency.Store(link.latency)
	}
	f.runFor(2 * idleTickInterval)
	for index, link := range current {
		if link.conn.session.isHealthy() {
			t.Fatalf("current member %d is healthy; expected degraded", index)
		}
	}
	f.expectNotFound()
}
