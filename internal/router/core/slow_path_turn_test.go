package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestTurnAvoidsASlowPathToAHealthyLeader(t *testing.T) {
	const relayLatency = 30 * time.Millisecond
	f := newSlowPathFixture(t, 800*time.Millisecond, relayLatency)
	f.runWrites(3 * time.Second)
	startedAt, latency := f.now, time.Duration(0)
	request := command.Command{Kind: command.Turn, Key: []byte("key"), Turn: command.TurnArguments{Step: command.TurnWait}}
	f.core.Submit(testShard, &request, Options{Timeout: 5 * time.Second, CanRelay: true}, f.now, func(*command.Result) { latency = f.now - startedAt })
	f.runWithRelays(6 * time.Second)
	if latency > 2*relayLatency {
		t.Errorf("the turn took %v, expected at most %v", latency, 2*relayLatency)
	}
}

func TestTurnIsRelayedAroundACutPathToAHealthyLeader(t *testing.T) {
	const relayLatency = 2 * time.Millisecond
	f := newSlowPathFixture(t, time.Hour, relayLatency)
	f.runWrites(2 * time.Second)
	for _, step := range []command.TurnStep{command.TurnTry, command.TurnWait, command.TurnEnd} {
		f.relayedCount = 0
		status := command.StatusUnknown
		request := command.Command{Kind: command.Turn, Key: []byte("key"), Turn: command.TurnArguments{Step: step}}
		f.core.Submit(testShard, &request, Options{Timeout: 5 * time.Second, CanRelay: true}, f.now, func(result *command.Result) { status = result.Status })
		f.runWithRelays(5 * relayLatency)
		if status != command.StatusOK || f.relayedCount != 1 {
			t.Errorf("step %d gave %v after %d relays, expected ok after 1", step, status, f.relayedCount)
		}
		f.runWrites(100 * time.Millisecond)
	}
}
