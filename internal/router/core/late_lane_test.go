package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// submitFailingTransfer answers each attempt of one transfer with getResult, and all other requests with success.
func submitFailingTransfer(t *testing.T, getResult func() *command.Result) *fixture {
	f := newFixture(t)
	leader := f.links[0]
	leader.answer = func(request *command.SessionRequest) *command.Result {
		if command.PeekKind(request.Body) == command.Transfer {
			return getResult()
		}
		return &command.Result{}
	}
	for _, link := range f.links[1:] {
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: leader.conn.session.id})
	}
	f.submitRequest(buildTransfer(), Options{Timeout: 10 * time.Second})
	return f
}

func (f *fixture) expectOnlyPermitInLane(expected laneID) {
	f.t.Helper()
	f.runFor(2 * time.Millisecond) // The requests of offerLoad finish.
	var counts, expectedCounts [laneCount]int
	for id := range laneCount {
		counts[id] = f.core.partitions[testShard].getRoute(f.clusterMap, testShard).lanes[id].window.CountPermits()
	}
	if expectedCounts[expected] = 1; counts != expectedCounts {
		f.t.Errorf("the permit counts by lane are %v, expected %v", counts, expectedCounts)
	}
}

// StatusExhausted releases the permit before it expires, so only acquirePermit can change the lane.
func TestUncertainWriteWithoutPermitMovesToLateLane(t *testing.T) {
	results := []*command.Result{{Status: command.StatusUnknown}, {Status: command.StatusExhausted, Refusal: command.RefusalOverload}}
	f := submitFailingTransfer(t, func() (result *command.Result) {
		if len(results) > 0 {
			result, results = results[0], results[1:]
		}
		return result
	})
	f.offerLoad(1, permitLifetime*2/3)
	f.expectOnlyPermitInLane(laneLate)
}

// StatusUnavailable does not make a write uncertain, so only releaseUnusedPermit can change the lane.
func TestWriteWithExpiredPermitMovesToLateLane(t *testing.T) {
	f := submitFailingTransfer(t, func() *command.Result { return &command.Result{Status: command.StatusUnavailable} })
	f.offerLoad(1, permitLifetime*2/3)
	f.expectOnlyPermitInLane(laneOrdinary)
	f.offerLoad(1, 2*permitLifetime)
	f.expectOnlyPermitInLane(laneLate)
}
