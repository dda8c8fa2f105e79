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

func TestRedirectToSuccessorMovesWritesOnlyAfterATakeover(t *testing.T) {
	const writeCount = 100
	f, completedCount := newFixture(t), 0
	leader, successor := f.links[0], f.links[len(f.links)-1]
	leaderID, successorID := leader.conn.session.id, successor.conn.session.id
	for _, follower := range f.links {
		follower.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: successorID, Successor: successorID})
	}
	leader.answer = func(*command.SessionRequest) *command.Result { return nil }
	var queuedIDs []uint64
	successor.answer = func(request *command.SessionRequest) *command.Result {
		queuedIDs = append(queuedIDs, request.ID)
		return nil
	}
	for range writeCount {
		f.core.Submit(testShard, buildTransfer(), Options{Timeout: 5 * time.Second}, f.now, func(result *command.Result) {
			if result.Status == command.StatusOK {
				completedCount++
			}
		})
	}
	f.runFor(100 * time.Millisecond)
	actual := f.core.GetLeader(testShard)
	if actual != leaderID || successor.requestCount == 0 || successor.requestCount > writeCount/2 {
		t.Fatalf("before the takeover, the leader is %d and the successor has %d requests; expected %d, and 1 to %d requests",
			actual, successor.requestCount, leaderID, writeCount/2)
	}
	successor.answer = answerWith(command.Result{Status: command.StatusOK})
	for _, id := range queuedIDs {
		frame := command.AppendSessionResponse(nil, id, &command.Result{Status: command.StatusOK})
		successor.responses = append(successor.responses, delayedResponse{f.now, frame})
	}
	f.runFor(5 * successor.latency)
	actual = f.core.GetLeader(testShard)
	if actual != successorID || completedCount != writeCount {
		t.Errorf("after the takeover, the leader is %d and %d writes are complete; expected %d and %d",
			actual, completedCount, successorID, writeCount)
	}
}

func TestWritesAreRelayedAroundABrieflySilentLeaderOnlyOnceARelayIsAnswered(t *testing.T) {
	const writeCount, silence = 200, minUnresponsiveSilence * 3 / 4
	for _, isRelayAnswered := range []bool{false, true} {
		f, relayCount := newFixture(t), 0
		leader := f.links[0]
		redirect := command.Result{Status: command.StatusRedirect, Leader: leader.conn.session.id, Successor: f.links[1].conn.session.id}
		leader.latency = time.Hour
		for _, follower := range f.links[1:] {
			follower.answer = func(request *command.SessionRequest) *command.Result {
				if request.Flags&command.SessionRelay == 0 {
					return &redirect
				}
				relayCount++
				if !isRelayAnswered {
					return nil
				}
				return &command.Result{Status: command.StatusOK}
			}
		}
		for range writeCount {
			f.submitRequest(buildTransfer(), Options{Timeout: 5 * time.Second, CanRelay: true})
		}
		f.runFor(silence)
		minCount, maxCount := maxRelayBurst, maxRelayBurst+int(silence/minDiscoveryInterval)
		if isRelayAnswered {
			minCount, maxCount = writeCount, writeCount
		}
		if relayCount < minCount || relayCount > maxCount {
			t.Errorf("with isRelayAnswered %t, %d writes were relayed; expected %d to %d", isRelayAnswered, relayCount, minCount, maxCount)
		}
	}
}

func TestOverdueWriteAsksAnotherReplicaAtOnce(t *testing.T) {
	for isOverdue, expectedCount := range map[bool]int{false: 1, true: 2} {
		f := newFixture(t)
		f.core.Submit(testShard, buildTransfer(), Options{Timeout: time.Second, IsOverdue: isOverdue}, f.now, func(*command.Result) {})
		f.runFor(stepDuration)
		requestCount := 0
		for _, link := range f.links {
			requestCount += link.requestCount
		}
		if requestCount != expectedCount {
			t.Errorf("with IsOverdue %v the replicas got %d requests, expected %d", isOverdue, requestCount, expectedCount)
		}
	}
}
