package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

func buildAdd() *command.Command {
	return &command.Command{
		Kind: command.Add, Key: []byte("key"), RequestID: command.NewRequestID(),
		Add: command.AddArguments{Delta: 1},
	}
}

func buildGet() *command.Command { return &command.Command{Kind: command.Get, Key: []byte("key")} }

func leaveUnanswered(*command.SessionRequest) *command.Result { return nil }

// submitRequest returns the location of the result, whose pointer is nil until request ends.
func (f *fixture) submitRequest(request *command.Command, options Options) **command.Result {
	var final *command.Result
	f.core.Submit(testShard, request, options, f.now, func(result *command.Result) { final = new(*result) })
	return &final
}

func (f *fixture) expectResult(result **command.Result, status command.Status, refusal command.Refusal) {
	f.t.Helper()
	if *result == nil || (*result).Status != status || (*result).Refusal != refusal {
		f.t.Fatalf("the result is %+v; expected status %s with refusal %s", *result, status, refusal)
	}
}

func (f *fixture) countSentRequests() (requestCount int) {
	for _, link := range f.links {
		requestCount += link.requestCount
	}
	return requestCount
}

// limitLeader makes the leader a queue that serves one request per serviceTime, and marks as a node does.
func (f *fixture) limitLeader(serviceTime time.Duration) {
	leader, idleAt := f.links[0], f.now
	leader.answer = func(*command.SessionRequest) *command.Result {
		delay := max(idleAt-f.now, 0)
		idleAt, leader.latency = f.now+delay+serviceTime, delay+time.Millisecond
		return &command.Result{IsCongested: delay > admission.TargetDelay}
	}
}

// loadTotals counts the results of offerLoad by status.
type loadTotals struct {
	counts            map[command.Status]int
	slowestRefusal    time.Duration
	slowestCompletion time.Duration
}

// offerLoad submits countPerStep Adds per stepDuration, and counts the results that arrive meanwhile or later.
func (f *fixture) offerLoad(countPerStep int, duration time.Duration) *loadTotals {
	totals := &loadTotals{counts: map[command.Status]int{}}
	for end := f.now + duration; f.now < end; f.runFor(stepDuration) {
		for range countPerStep {
			startedAt := f.now
			f.core.Submit(testShard, buildAdd(), Options{Timeout: 5 * time.Second}, f.now, func(result *command.Result) {
				slowest := &totals.slowestCompletion
				if totals.counts[result.Status]++; result.Status != command.StatusOK {
					slowest = &totals.slowestRefusal
				}
				*slowest = max(*slowest, f.now-startedAt)
			})
		}
	}
	return totals
}

// startOverload offers five times the leader's capacity of 10,000 requests/s until the queue has settled.
func startOverload(t *testing.T) *fixture {
	f := newFixture(t)
	f.limitLeader(stepDuration)
	f.offerLoad(5, time.Second)
	return f
}

func TestExcessIsRefusedAtOnceAndNotSent(t *testing.T) {
	f := startOverload(t)
	sentCount := f.countSentRequests()
	totals := f.offerLoad(5, time.Second)
	if sentCount = f.countSentRequests() - sentCount; sentCount < 9500 || sentCount > 10500 {
		t.Errorf("%d requests were sent in one second; expected the capacity of 10000", sentCount)
	}
	f.runFor(3 * admission.Interval)
	if completed, refused := totals.counts[command.StatusOK], totals.counts[command.StatusExhausted]; completed < 9500 || completed+refused != 50000 {
		t.Errorf("the counts are %v; expected about 10000 completions, and a refusal of the rest", totals.counts)
	}
	if totals.slowestRefusal != 0 || totals.slowestCompletion > admission.Interval+2*admission.TargetDelay {
		t.Errorf("the slowest refusal took %v and the slowest completion %v", totals.slowestRefusal, totals.slowestCompletion)
	}
}

func TestWindowOpensAfterAnOverload(t *testing.T) {
	f := startOverload(t)
	f.runFor(time.Second)
	f.links[0].answer, f.links[0].latency = answerWith(command.Result{}), 250*time.Millisecond
	for _, link := range f.links[1:] {
		link.answer = leaveUnanswered
	}
	totals := f.offerLoad(5, 500*time.Millisecond)
	if f.runFor(260 * time.Millisecond); totals.counts[command.StatusOK] != 25000 {
		t.Errorf("the counts are %v; expected 25000 completions, since latency alone is no congestion", totals.counts)
	}
}

func TestOtherCallersAndSettlingRequestsPassAFullQueue(t *testing.T) {
	f := startOverload(t)
	for *f.submitRequest(buildAdd(), Options{Timeout: time.Second}) == nil {
	}
	results := []**command.Result{f.submitRequest(buildAdd(), Options{Caller: 1, Timeout: time.Second})}
	for _, kind := range []command.Kind{command.Credit, command.Resolve, command.Void} {
		request := command.Command{Kind: kind, Key: []byte("key"), RequestID: command.NewRequestID()}
		if kind == command.Credit {
			request.Credit.Amount = 1
		}
		results = append(results, f.submitRequest(&request, Options{Timeout: time.Second}))
	}
	f.offerLoad(5, 3*admission.TargetDelay)
	for _, result := range results {
		f.expectResult(result, command.StatusOK, command.RefusalNone)
	}
}

func TestRefusedResendOfAnUnknownWriteStaysUnknown(t *testing.T) {
	f := startOverload(t)
	write := buildAdd()
	first := f.submitRequest(write, Options{Caller: 1, Timeout: 4 * time.Millisecond})
	f.offerLoad(5, admission.TargetDelay)
	f.expectResult(first, command.StatusUnknown, command.RefusalTimeout)
	for *f.submitRequest(buildAdd(), Options{Timeout: time.Second}) == nil {
	}
	f.expectResult(f.submitRequest(write, Options{Timeout: time.Second}), command.StatusUnknown, command.RefusalQueueFull)
}

func TestQueuedOperationIsRefusedAtHalfOfItsTimeout(t *testing.T) {
	f := fillSmallestWindow(t, buildTransfer, 2)
	result := f.submitRequest(buildAdd(), Options{Timeout: 100 * time.Millisecond})
	if f.runFor(40 * time.Millisecond); *result != nil {
		t.Fatalf("the result is %+v; expected the operation to wait", *result)
	}
	f.runFor(15 * time.Millisecond)
	f.expectResult(result, command.StatusExhausted, command.RefusalQueueFull)
}

func TestOverloadedQueueRefusesAShortTimeoutAtOnce(t *testing.T) {
	f := startOverload(t)
	f.runFor(5 * time.Millisecond)
	f.expectResult(f.submitRequest(buildAdd(), Options{Timeout: 100 * time.Millisecond}), command.StatusExhausted, command.RefusalQueueFull)
	if result := f.submitRequest(buildAdd(), Options{Timeout: 5 * time.Second}); *result != nil {
		t.Fatalf("the result is %+v; expected an operation with a long timeout to wait", *result)
	}
}

func TestRefusalOfAFullQueueIsResentAndShrinksTheWindow(t *testing.T) {
	for refusal, isCongestion := range map[command.Refusal]bool{command.RefusalQueueFull: true, command.RefusalDiskBehind: false} {
		f := newFixture(t)
		f.links[0].answer = answerWith(command.Result{Status: command.StatusExhausted, Refusal: refusal, Message: "any text"})
		result := f.submitRequest(buildAdd(), Options{Timeout: time.Second})
		f.runFor(stepDuration)
		f.links[0].answer = answerWith(command.Result{})
		if f.runFor(minOverloadBackoff + 5*time.Millisecond); isCongestion {
			f.expectResult(result, command.StatusOK, command.RefusalNone)
		} else {
			f.expectResult(result, command.StatusExhausted, refusal)
		}
		sentCount := f.countSentRequests()
		f.offerLoad(100, stepDuration)
		if sentCount = f.countSentRequests() - sentCount; sentCount < 100 != isCongestion {
			t.Errorf("after refusal %s, %d of 100 requests were sent at once", refusal, sentCount)
		}
	}
}

func TestOutageSharesResendsAndBlocksNoRead(t *testing.T) {
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = func(request *command.SessionRequest) *command.Result {
			if command.PeekKind(request.Body).IsRead() {
				return &command.Result{Status: command.StatusNotFound}
			}
			return &command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalNoQuorum, Message: "no write quorum"}
		}
	}
	f.offerLoad(1, time.Second)
	sentCount := f.countSentRequests()
	totals := f.offerLoad(1, time.Second)
	if sentCount = f.countSentRequests() - sentCount; sentCount > 10100 {
		t.Errorf("%d requests were sent for 10000 operations", sentCount)
	}
	read := f.submitRequest(buildGet(), Options{Timeout: time.Second})
	f.runFor(2 * time.Millisecond)
	f.expectResult(read, command.StatusNotFound, command.RefusalNone)
	f.links[0].answer = answerWith(command.Result{})
	if f.runFor(3 * maxUnavailableBackoff); totals.counts[command.StatusOK] != 10000 {
		t.Errorf("the counts after the outage are %v; expected 10000 completions", totals.counts)
	}
}

func TestTransferToAStoppedShardIsResentOnce(t *testing.T) {
	expectOneResend(t, command.RefusalDestinationUnavailable)
}

func TestWriteToAnUnreadableArchiveIsResentOnce(t *testing.T) {
	expectOneResend(t, command.RefusalArchiveUnreadable)
}

func expectOneResend(t *testing.T, refusal command.Refusal) {
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: f.clusterMap.Shards[testShard].Members[0]})
	}
	f.links[0].answer = answerWith(command.Result{Status: command.StatusUnavailable, Refusal: refusal, Message: "stopped"})
	result := f.submitRequest(buildTransfer(), Options{Timeout: time.Second})
	f.runFor(maxUnavailableBackoff + 2*maxPollInterval)
	f.expectResult(result, command.StatusUnavailable, refusal)
	if count := f.links[0].requestCount; count != 2 {
		t.Errorf("the leader received %d attempts, expected 2", count)
	}
	result = f.submitRequest(buildTransfer(), Options{Timeout: time.Second})
	f.runFor(maxUnavailableBackoff / 4)
	f.links[0].answer = answerWith(command.Result{})
	f.runFor(maxUnavailableBackoff)
	f.expectResult(result, command.StatusOK, command.RefusalNone)
}

func TestOldReadLatencyPacesNoFrame(t *testing.T) {
	f := newFixture(t)
	f.expectNotFound()
	conn := f.links[0].conn
	conn.ReserveFrame(f.now)
	conn.readLatency.Store(time.Second)
	reserveBurst := func() (delay time.Duration) {
		for range 2 * burstFrameCount {
			delay = conn.ReserveFrame(f.now)
		}
		return delay
	}
	if reserveBurst() == 0 {
		t.Fatal("a node that queues is not paced")
	}
	if f.now += 2 * admission.Interval; reserveBurst() != 0 {
		t.Error("frames are still paced, although no read has been answered since")
	}
}

// A slow majority answers no read for longer than outageDelay, but the few reads that wait must still be hedged at once.
func TestOutageAllowsABurstOfHedges(t *testing.T) {
	const readCount = 4
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = leaveUnanswered
	}
	f.submitRequest(buildGet(), Options{Timeout: 10 * time.Second})
	f.runFor(2 * outageDelay)
	sentCount := f.countSentRequests()
	for range readCount {
		f.submitRequest(buildGet(), Options{Timeout: 10 * time.Second})
	}
	f.runFor(50 * time.Millisecond)
	if sentCount = f.countSentRequests() - sentCount; sentCount < 2*readCount {
		t.Errorf("%d requests were sent for %d reads; expected a hedge for each", sentCount, readCount)
	}
}
