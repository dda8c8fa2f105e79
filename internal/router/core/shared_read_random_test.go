package core

import (
	"math/rand/v2"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// Each step has its own time, so a version at or after a read's start is from a request that the router sent after that start.
func TestSharedReadsStayCurrentUnderAbortsAndRefusals(t *testing.T) {
	refusals := []*command.Result{
		nil, {Status: command.StatusRedirect}, {Status: command.StatusUnavailable, Refusal: command.RefusalNoQuorum, Message: "no quorum"},
		{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull}, {Status: command.StatusExhausted, Refusal: command.RefusalOverload},
	}
	var sharerCount int
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newSlowReadFixture(t, 0)
		for _, link := range f.links {
			answer := link.answer
			link.answer = func(request *command.SessionRequest) *command.Result {
				f.readLatency = time.Duration(random.Int64N(int64(4 * lateReadAge)))
				if index := random.IntN(4 * len(refusals)); index < len(refusals) {
					return refusals[index]
				}
				return answer(request)
			}
		}
		keys := []string{"a", "b"}
		var reads []*testRead
		for range time.Second / stepDuration {
			timeout := time.Duration(1 + random.Int64N(int64(time.Second)))
			read := f.startRead(keys[len(reads)%len(keys)], Options{Caller: CallerID(random.IntN(2)), Timeout: timeout})
			if op := f.core.partitions[testShard].findOperation(attemptID(read.handle)); op != nil && op.isSharer {
				sharerCount++
			}
			reads = append(reads, read)
			if random.IntN(4) == 0 {
				f.core.Abort(reads[max(len(reads)-1-random.IntN(1000), 0)].handle, "canceled")
			}
			f.runFor(stepDuration)
		}
		f.runFor(time.Second + TickInterval)
		for index, read := range reads {
			if read.result == nil {
				t.Fatalf("seed %d: read %d has outlasted its timeout", seed, index)
			}
			if read.result.Status == command.StatusOK {
				f.expectCurrentAnswers(keys[index%len(keys)], read)
			}
		}
	}
	if sharerCount < 10_000 {
		t.Errorf("%d reads shared a request, expected at least 10,000", sharerCount)
	}
}
