package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// The relay's own router waits for the old leader, so the relayed attempt is never answered.
func TestWriteGoesDirectlyToARelayThatIsElected(t *testing.T) {
	f := newSlowPathFixture(t, time.Hour, time.Hour)
	for index, link := range f.links {
		answer := link.answer
		link.answer = func(request *command.SessionRequest) *command.Result {
			if request.Flags&command.SessionRelay != 0 && f.relayedCount == 0 {
				f.leaderIndex = index
			}
			return answer(request)
		}
	}
	var result *command.Result
	write := command.Command{Kind: command.Put, Key: []byte("key"), RequestID: command.BuildRequestID(1, 0, 1)}
	f.core.Submit(testShard, &write, Options{Timeout: 5 * time.Second, CanRelay: true}, f.now, func(answer *command.Result) { result = new(*answer) })
	f.runFor(2 * time.Second)
	if f.relayedCount == 0 || result == nil || result.Status != command.StatusOK {
		t.Errorf("after %d relays the result is %+v, expected a relay and ok", f.relayedCount, result)
	}
}
