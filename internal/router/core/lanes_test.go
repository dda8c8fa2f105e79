package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func buildTransfer() *command.Command {
	return &command.Command{
		Kind: command.Transfer, Key: []byte("from"), RequestID: command.NewRequestID(),
		Transfer: command.TransferArguments{Destination: []byte("to"), Amount: 1},
	}
}

func buildTurnWait() *command.Command {
	return &command.Command{Kind: command.Turn, Key: []byte("key"), Turn: command.TurnArguments{Step: command.TurnWait}}
}

// fillSmallestWindow shrinks the window by a mark, and then submits requests that no node answers.
func fillSmallestWindow(t *testing.T, buildUnanswered func() *command.Command, count int) *fixture {
	f, unansweredKind := newFixture(t), buildUnanswered().Kind
	f.links[0].answer = answerWith(command.Result{IsCongested: true})
	f.offerLoad(1, stepDuration)
	f.runFor(2 * time.Millisecond)
	for _, link := range f.links {
		link.answer = func(request *command.SessionRequest) *command.Result {
			if command.PeekKind(request.Body) == unansweredKind {
				return nil
			}
			return &command.Result{}
		}
	}
	for range count {
		f.submitRequest(buildUnanswered(), Options{Timeout: 10 * time.Second})
	}
	return f
}

func (f *fixture) expectSuccessWithin(request *command.Command, duration time.Duration) {
	f.t.Helper()
	result := f.submitRequest(request, Options{Timeout: 10 * time.Second})
	f.runFor(duration)
	f.expectResult(result, command.StatusOK, command.RefusalNone)
}

// Otherwise two nodes deadlock if each has a window full of transfers that wait for the other's credits.
func TestCreditDoesNotWaitForTransfers(t *testing.T) {
	f := fillSmallestWindow(t, buildTransfer, 10)
	f.expectSuccessWithin(&command.Command{Kind: command.Credit, Key: []byte("key"), Credit: command.CreditArguments{Amount: 1}}, 3*time.Millisecond)
}

func TestWriteThatEndsATurnDoesNotWaitForLaterTurns(t *testing.T) {
	fillSmallestWindow(t, buildTurnWait, 10).expectSuccessWithin(buildAdd(), 3*time.Millisecond)
}

func TestTransfersInTransitDoNotKeepTheirPermits(t *testing.T) {
	fillSmallestWindow(t, buildTransfer, 2).expectSuccessWithin(buildAdd(), permitLifetime+10*time.Millisecond)
}

func TestResendsOfTransfersInTransitAreBoundedAndBlockNoWrite(t *testing.T) {
	f := newFixture(t)
	leader := f.links[0]
	leader.answer = leaveTransfersUnanswered
	for _, link := range f.links[1:] {
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: leader.conn.session.id})
	}
	for range 2 * maxLatePermits {
		f.submitRequest(buildTransfer(), Options{Timeout: 10 * time.Second})
	}
	f.offerLoad(1, 2*permitLifetime)
	f.runFor(2 * time.Millisecond)
	sentCount := leader.requestCount
	for _, link := range f.links {
		f.core.partitions[testShard].dropAttempts(link.conn, f.now)
	}
	f.runFor(2 * maxRedirectBackoff)
	if sentCount = leader.requestCount - sentCount; sentCount != maxLatePermits {
		t.Errorf("%d transfers were resent, expected %d", sentCount, maxLatePermits)
	}
	f.expectSuccessWithin(buildAdd(), 3*time.Millisecond)
}

func leaveTransfersUnanswered(request *command.SessionRequest) *command.Result {
	if command.PeekKind(request.Body) == command.Transfer {
		return nil
	}
	return &command.Result{}
}

func TestFinalRefusalsCountAsThroughput(t *testing.T) {
	for _, refusal := range []command.Refusal{command.RefusalRestoring, command.RefusalDestinationUnavailable} {
		f := newFixture(t)
		for _, link := range f.links {
			link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: f.clusterMap.Shards[testShard].Members[0]})
		}
		f.links[0].answer = answerWith(command.Result{Status: command.StatusUnavailable, Refusal: refusal, Message: "stopped"})
		totals := f.offerLoad(1, time.Second)
		ordinary := &f.core.partitions[testShard].getRoute(f.clusterMap, testShard).lanes[laneOrdinary]
		if limit := ordinary.getQueueLimit(time.Second, f.now); limit < 1000 {
			t.Errorf("%v: the queue limit is %d after 10000 refusals/s with results %v; expected at least 1000", refusal, limit, totals.counts)
		}
		// The leader slows to a tenth of that rate, and its marks close the window.
		f.limitLeader(10 * stepDuration)
		for end := f.now + time.Second; ordinary.queue.IsEmpty() && f.now < end; {
			f.offerLoad(1, stepDuration)
		}
		if totals := f.offerLoad(1, 50*time.Millisecond); totals.counts[command.StatusExhausted] > 0 || ordinary.queue.GetFlowWeight(0) < 400 {
			t.Errorf("%v: the counts are %v with %d queued; expected the queue to take 50 ms of the earlier rate", refusal, totals.counts, ordinary.queue.GetFlowWeight(0))
		}
	}
}

// Requests of every lane are answered, refused, dropped, aborted or left to time out.
func TestEveryPermitAndWeightIsReleased(t *testing.T) {
	f, answerCount := newFixture(t), 0
	answers := []*command.Result{
		{}, {IsCongested: true}, nil, {Status: command.StatusUnknown}, {Status: command.StatusRedirect},
		{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull}, {Status: command.StatusExhausted, Refusal: command.RefusalOverload},
	}
	for _, link := range f.links {
		link.answer = func(*command.SessionRequest) *command.Result {
			answerCount++
			return answers[answerCount%len(answers)]
		}
	}
	unfinishedCount, p := 0, &f.core.partitions[testShard]
	for index := range 3000 {
		requests := []*command.Command{buildAdd(), buildGet(), buildTransfer(), buildTurnWait(), {
			Kind: command.Credit, Key: []byte("key"),
			Credit: command.CreditArguments{Amount: 1},
		}}
		unfinishedCount++
		options := Options{Caller: CallerID(index % 3), Timeout: time.Duration(1+index%900) * time.Millisecond}
		handle := f.core.Submit(testShard, requests[index%len(requests)], options, f.now, func(*command.Result) { unfinishedCount-- })
		if f.runFor(time.Millisecond); index%11 == 0 {
			f.core.Abort(handle, "aborted")
		}
		if index%400 == 0 {
			p.dropAttempts(f.links[0].conn, f.now)
		}
	}
	f.runFor(time.Second)
	shardRoute := p.getRoute(f.clusterMap, testShard)
	if unfinishedCount != 0 || shardRoute.weight != 0 || f.core.inFlight.Load() != 0 || len(p.backloggedRoutes) > 0 {
		t.Errorf("%d operations, weights of %d and %d, and %d backlogged routes remain", unfinishedCount, shardRoute.weight, f.core.inFlight.Load(), len(p.backloggedRoutes))
	}
	for index := range shardRoute.lanes {
		if count := shardRoute.lanes[index].window.CountPermits(); count != 0 {
			t.Errorf("lane %d has %d permits in use", index, count)
		}
	}
}

// Such a credit waits for its first attempt until its deadline. With a permit, it would block all later credits of a congested shard.
func TestCreditThatNewLeaderHasRefusedForGoodHoldsNoPermit(t *testing.T) {
	f := newFixture(t)
	buildCredit := func() *command.Command {
		return &command.Command{Kind: command.Credit, Key: []byte("key"), Credit: command.CreditArguments{Amount: 1}}
	}
	for _, link := range f.links {
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: f.clusterMap.Shards[testShard].Members[1]})
	}
	f.links[0].answer = leaveUnanswered
	f.links[1].answer = answerWith(command.Result{Status: command.StatusExpired, IsCongested: true})
	for range 50 {
		f.submitRequest(buildCredit(), Options{Timeout: 10 * time.Second})
	}
	f.runFor(100 * time.Millisecond)
	f.links[1].answer = answerWith(command.Result{})
	f.expectSuccessWithin(buildCredit(), 3*time.Millisecond)
}
