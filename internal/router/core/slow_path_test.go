package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// slowPathFixture has followers that redirect a write to leaderIndex, and answer a relayed one.
type slowPathFixture struct {
	*fixture
	leaderIndex  int
	relayedCount int
	// relayResponses bypass the links' queues, whose later responses they would delay.
	relayResponses []relayResponse
}

type relayResponse struct {
	conn *Connection
	delayedResponse
}

func newSlowPathFixture(t *testing.T, leaderLatency, relayLatency time.Duration) *slowPathFixture {
	f := &slowPathFixture{fixture: newFixture(t)}
	f.links[0].latency = leaderLatency
	for index, link := range f.links {
		link.answer = func(request *command.SessionRequest) *command.Result {
			switch {
			case request.Flags&command.SessionRelay != 0:
				f.relayedCount++
				frame := command.AppendSessionResponse(nil, request.ID, &command.Result{Status: command.StatusOK})
				f.relayResponses = append(f.relayResponses, relayResponse{link.conn, delayedResponse{f.now + relayLatency, frame}})
				return nil
			case index == f.leaderIndex:
				return &command.Result{Status: command.StatusOK}
			}
			return &command.Result{Status: command.StatusRedirect, Leader: f.links[f.leaderIndex].conn.session.id}
		}
	}
	return f
}

func (f *slowPathFixture) runWithRelays(duration time.Duration) {
	for range duration / time.Millisecond {
		f.runFor(time.Millisecond)
		for ; len(f.relayResponses) > 0 && f.relayResponses[0].dueAt <= f.now; f.relayResponses = f.relayResponses[1:] {
			if err := f.relayResponses[0].conn.ReceiveFrame(f.relayResponses[0].frame, f.now); err != nil {
				f.t.Fatal(err)
			}
		}
	}
}

// runWrites starts a write every 10 ms, and returns the longest latency.
func (f *slowPathFixture) runWrites(duration time.Duration) (longest time.Duration) {
	const interval = 10 * time.Millisecond
	pendingCount := 0
	for range duration / interval {
		startedAt := f.now
		request := command.Command{Kind: command.Add, Key: []byte("key"), RequestID: command.BuildRequestID(1, 0, uint64(f.now))}
		pendingCount++
		f.core.Submit(testShard, &request, Options{Timeout: 5 * time.Second, CanRelay: true}, f.now, func(result *command.Result) {
			if result.Status != command.StatusOK {
				f.t.Errorf("a write gave %v (%s), expected ok", result.Status, result.Message)
			}
			longest = max(longest, f.now-startedAt)
			pendingCount--
		})
		f.runWithRelays(interval)
	}
	for pendingCount > 0 {
		f.runWithRelays(interval)
	}
	return longest
}

func TestWritesAvoidASlowPathToAHealthyLeader(t *testing.T) {
	const relayLatency = 30 * time.Millisecond
	for _, pathLatency := range []time.Duration{90 * time.Millisecond, 800 * time.Millisecond} {
		f := newSlowPathFixture(t, pathLatency, relayLatency)
		f.runWrites(3 * time.Second)
		directCount := f.links[0].requestCount
		if longest := f.runWrites(3 * time.Second); longest > 2*relayLatency || f.links[0].requestCount != directCount {
			t.Errorf("on a path of %v a write took %v and the leader got %d, expected at most %v and 0",
				pathLatency, longest, f.links[0].requestCount-directCount, 2*relayLatency)
		}
	}
}

func TestWritesStayDirectIfRelaysAreNoFaster(t *testing.T) {
	f := newSlowPathFixture(t, 90*time.Millisecond, 95*time.Millisecond)
	f.runWrites(5 * time.Second)
	f.relayedCount = 0
	if f.runWrites(5 * time.Second); f.relayedCount > 10 {
		t.Errorf("%d of 500 writes were relayed, expected at most 10", f.relayedCount)
	}
}

func TestRelayingEndsWithTheSlowPathOrItsLeader(t *testing.T) {
	for name, endFault := range map[string]func(*slowPathFixture){
		"the path heals":     func(f *slowPathFixture) { f.links[0].latency = time.Millisecond },
		"the leader changes": func(f *slowPathFixture) { f.leaderIndex = 3 },
	} {
		f := newSlowPathFixture(t, 800*time.Millisecond, 30*time.Millisecond)
		f.runWrites(4 * time.Second)
		endFault(f)
		f.runWrites(3 * time.Second)
		f.relayedCount = 0
		if f.runWrites(time.Second); f.relayedCount > 0 {
			t.Errorf("%s: %d writes were relayed 3 s later, expected 0", name, f.relayedCount)
		}
	}
}
