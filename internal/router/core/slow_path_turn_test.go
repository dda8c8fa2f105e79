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
