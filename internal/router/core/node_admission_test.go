package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// nodeFixture has hundreds of shards on one leader, so that each has too few operations for its own window to matter.
type nodeFixture struct {
	*fixture
	shards     []quorum.ShardID
	shardIndex int
	leader     *fakeLink
	// The leader serves one request per serviceTime, marks as a node does, and refuses beyond a wait of maxWait.
	serviceTime, maxWait, idleAt time.Duration
	// extraLatency is added to each answer, and causes no mark.
	extraLatency time.Duration
	refusalCount int
}

func newNodeFixture(t *testing.T) *nodeFixture {
	f := &nodeFixture{fixture: newFixtureWithShards(t, 6, 2400), serviceTime: time.Millisecond, maxWait: 200 * time.Millisecond}
	f.leader = f.links[0]
	leaderID := f.leader.conn.session.id
	for index, shard := range f.clusterMap.Shards {
		if index > 0 && shard.Members[0] == leaderID {
			f.shards = append(f.shards, quorum.ShardID(index))
		}
	}
	for _, link := range f.links[1:] {
		link.answer = func(request *command.SessionRequest) *command.Result {
			if command.PeekKind(request.Body).IsRead() {
				return nil
			}
			return &command.Result{Status: command.StatusRedirect, Leader: leaderID}
		}
	}
	f.leader.answer = func(*command.SessionRequest) *command.Result {
		wait := max(f.idleAt-f.now, 0)
		if wait > f.maxWait {
			f.refusalCount++
			return buildQueueFullResult()
		}
		f.idleAt = f.now + wait + f.serviceTime
		return &command.Result{IsCongested: wait > admission.TargetDelay}
	}
	f.leader.drawLatency = func(request *command.SessionRequest, result *command.Result) time.Duration {
		if request.Flags&command.SessionPing != 0 || result.Status != command.StatusOK {
			return time.Millisecond
		}
		return f.idleAt - f.now + f.extraLatency
	}
	return f
}

func buildQueueFullResult() *command.Result {
	return &command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull, Message: command.QueueFullMessage}
}

func (f *nodeFixture) submitToNextShard(request *command.Command, options Options, totals *loadTotals) {
	startedAt := f.now
	f.shardIndex++
	f.core.Submit(f.shards[f.shardIndex%len(f.shards)], request, options, f.now, func(result *command.Result) {
		totals.counts[result.Status]++
		if result.Status == command.StatusOK {
			totals.slowestCompletion = max(totals.slowestCompletion, f.now-startedAt)
		} else {
			totals.slowestRefusal = max(totals.slowestRefusal, f.now-startedAt)
		}
	})
}

func newLoadTotals() *loadTotals { return &loadTotals{counts: map[command.Status]int{}} }

// offerAdds submits one Add per interval.
func (f *nodeFixture) offerAdds(interval, duration, timeout time.Duration) *loadTotals {
	totals := newLoadTotals()
	for range duration / interval {
		f.submitToNextShard(buildAdd(), Options{Timeout: timeout, CanRelay: true}, totals)
		f.runFor(interval)
	}
	return totals
}

func (f *nodeFixture) expectOnlySuccesses(totals *loadTotals, expectedCount int) {
	f.t.Helper()
	if len(totals.counts) != 1 || totals.counts[command.StatusOK] != expectedCount {
		f.t.Errorf("the counts are %v; expected %d successes and nothing else", totals.counts, expectedCount)
	}
}

func (f *nodeFixture) countFollowerRequests() int {
	return f.countSentRequests() - f.leader.requestCount
}

// startNodeOverload offers ten times the leader's capacity of 1,000 requests/s until the queue has settled.
func startNodeOverload(t *testing.T, timeout time.Duration) *nodeFixture {
	f := newNodeFixture(t)
	f.offerAdds(stepDuration, 2*time.Second, timeout)
	return f
}

func TestExcessOverManyShardsIsRefusedAtOnceAndNotSent(t *testing.T) {
	for _, timeout := range []time.Duration{150 * time.Millisecond, 10 * time.Second} {
		f := startNodeOverload(t, timeout)
		sentCount := f.countSentRequests()
		totals := f.offerAdds(stepDuration, time.Second, timeout)
		sentCount = f.countSentRequests() - sentCount
		f.runFor(200 * time.Millisecond)
		okCount, refusedCount := totals.counts[command.StatusOK], totals.counts[command.StatusExhausted]
		if sentCount > 1100 || okCount < 950 || okCount+refusedCount != 10000 || totals.slowestRefusal > 20*time.Millisecond {
			t.Errorf("timeout %v: %d requests were sent, with the results %+v; expected about 1000 requests and successes, and prompt refusals", timeout, sentCount, totals)
		}
		f.offerAdds(2*time.Millisecond, time.Second, timeout)
		totals = f.offerAdds(2*time.Millisecond, time.Second, timeout)
		f.expectOnlySuccesses(totals, 500)
	}
}

func TestMarksOnLateAnswersCloseTheWindow(t *testing.T) {
	const timeout = 150 * time.Millisecond
	f := newNodeFixture(t)
	f.idleAt = f.now + 2*timeout // no answer of an open window arrives before its deadline
	f.maxWait = time.Hour
	f.offerAdds(4*stepDuration, 3*time.Second, timeout)
	if totals := f.offerAdds(4*stepDuration, 3*time.Second, timeout); totals.counts[command.StatusOK] < 2700 || totals.counts[command.StatusUnknown] > 100 {
		t.Errorf("the counts are %v; expected 90%% of the capacity of 3000, and at most 100 timeouts", totals.counts)
	}
}

func TestBurstAndPausesBelowTheCapacityRefuseNothing(t *testing.T) {
	f := newNodeFixture(t)
	f.extraLatency = 50 * time.Millisecond
	burst := newLoadTotals()
	for range 1000 {
		f.submitToNextShard(buildAdd(), Options{Timeout: 5 * time.Second}, burst)
	}
	f.runFor(3 * time.Second)
	f.expectOnlySuccesses(burst, 1000)
	var phases []*loadTotals
	for range 5 {
		f.idleAt = f.now + 190*time.Millisecond
		phases = append(phases, f.offerAdds(2*time.Millisecond, time.Second, 5*time.Second))
	}
	f.runFor(time.Second)
	for _, totals := range phases {
		f.expectOnlySuccesses(totals, 500)
	}
}

func TestWorkBehindARefusedBurstIsNotRefused(t *testing.T) {
	f := newNodeFixture(t)
	f.extraLatency = 50 * time.Millisecond
	burst := newLoadTotals()
	for range 500 {
		f.submitToNextShard(buildAdd(), Options{Timeout: 5 * time.Second}, burst)
	}
	later := f.offerAdds(10*time.Millisecond, time.Second, 5*time.Second)
	f.runFor(time.Second)
	f.expectOnlySuccesses(burst, 500)
	f.expectOnlySuccesses(later, 100)
}

func TestSlowQuorumAfterMarksRefusesNothing(t *testing.T) {
	f := newNodeFixture(t)
	f.idleAt = f.now + 100*time.Millisecond
	f.offerAdds(2*time.Millisecond, 130*time.Millisecond, 5*time.Second)
	f.extraLatency = 1600 * time.Millisecond
	totals := f.offerAdds(2*time.Millisecond, 2*time.Second, 5*time.Second)
	f.runFor(3 * time.Second)
	f.expectOnlySuccesses(totals, 1000)
}

func TestMarksOnAMinorityOfResultsLeaveTheNodeWindowOpen(t *testing.T) {
	f := newNodeFixture(t)
	f.leader.drawLatency = nil
	f.leader.latency = 100 * time.Millisecond
	f.leader.answer = func(*command.SessionRequest) *command.Result {
		return &command.Result{IsCongested: f.leader.requestCount%4 == 3}
	}
	totals := f.offerAdds(time.Millisecond, 2*time.Second, 5*time.Second)
	f.runFor(102 * time.Millisecond)
	f.expectOnlySuccesses(totals, 2000)
}

func TestBegunWorkAndOtherCallersPassAFullNodeQueue(t *testing.T) {
	f := startNodeOverload(t, 5*time.Second)
	totals := newLoadTotals()
	sentCount := f.leader.requestCount
	for _, kind := range []command.Kind{command.Credit, command.Resolve, command.Void} {
		for range 10 {
			request := command.Command{Kind: kind, Key: []byte("key"), RequestID: command.NewRequestID()}
			if kind == command.Credit {
				request.Credit.Amount = 1
			}
			f.submitToNextShard(&request, Options{Timeout: time.Second}, totals)
		}
	}
	f.runFor(stepDuration)
	if sentCount = f.leader.requestCount - sentCount; sentCount < 30 {
		t.Errorf("%d of 30 requests were sent at once", sentCount)
	}
	f.submitToNextShard(buildAdd(), Options{Caller: 1, Timeout: time.Second}, totals)
	f.offerAdds(stepDuration, 120*time.Millisecond, 5*time.Second)
	f.expectOnlySuccesses(totals, 31)
}

func TestFullNodeGetsFewRequests(t *testing.T) {
	f := newNodeFixture(t)
	f.maxWait = -1
	f.offerAdds(stepDuration, 2*time.Second, 5*time.Second)
	sentCount := f.countSentRequests()
	totals := f.offerAdds(stepDuration, time.Second, 5*time.Second)
	if sentCount = f.countSentRequests() - sentCount; sentCount > 12 || totals.counts[command.StatusExhausted] < 9990 {
		t.Errorf("%d requests were sent, with the counts %v; expected at most 12, and a refusal of nearly all 10000 calls", sentCount, totals.counts)
	}
}

func TestQueueOfEndedOperationsDrains(t *testing.T) {
	f := newNodeFixture(t)
	f.maxWait = -1
	// The first refusals pause the window for 50 ms, in which the rest time out in the queue.
	f.offerAdds(time.Millisecond, 20*time.Millisecond, 10*time.Millisecond)
	f.runFor(100 * time.Millisecond)
	if f.leader.conn.session.admission.isBacklogged.Load() {
		t.Error("the node's queue has entries after the pause, and would refuse new work")
	}
}

func TestRetriesOnAnOverloadedNodeNeedTokens(t *testing.T) {
	f := startNodeOverload(t, 5*time.Second)
	a := &f.leader.conn.session.admission
	retryCount := 0
	for retryCount < 100 && a.takeRetry(f.now) {
		retryCount++
	}
	if retryCount != maxRetryTokens/successesPerRetry {
		t.Errorf("%d retries were allowed, expected %d", retryCount, maxRetryTokens/successesPerRetry)
	}
}

func TestRefusedCreditBacksOffWithoutCopyProbeOrDetour(t *testing.T) {
	f := newNodeFixture(t)
	f.maxWait = -1
	credit := command.Command{Kind: command.Credit, Key: []byte("key")}
	credit.Credit.Amount = 1
	credit.Credit.Delivery.Peer = testShard
	totals := newLoadTotals()
	f.submitToNextShard(&credit, Options{Timeout: 10 * time.Second, CanRelay: true}, totals)
	f.runFor(minOverloadBackoff / 2)
	if f.leader.requestCount != 1 {
		t.Errorf("the leader received %d attempts within the shortest backoff, expected 1", f.leader.requestCount)
	}
	f.runFor(3 * time.Second)
	if f.leader.requestCount > 35 || f.countFollowerRequests() > 0 {
		t.Errorf("the leader received %d requests and the others %d; expected at most 35, and none", f.leader.requestCount, f.countFollowerRequests())
	}
	f.maxWait = time.Second
	f.runFor(2 * maxUnavailableBackoff)
	f.expectOnlySuccesses(totals, 1)
}

func TestCreditOnALeaderThatFollowersConfirmStartsNoProbeOrDetour(t *testing.T) {
	f := newNodeFixture(t)
	f.extraLatency = 3 * time.Second
	for _, link := range f.links[1:] {
		answer := link.answer
		link.answer = func(request *command.SessionRequest) *command.Result {
			if request.Flags&command.SessionRelay != 0 || command.PeekKind(request.Body) != command.Credit {
				t.Fatalf("a follower received a %s with the flags %#x; expected only copies for discovery", command.PeekKind(request.Body), request.Flags)
			}
			return answer(request)
		}
	}
	credit := command.Command{Kind: command.Credit, Key: []byte("key")}
	credit.Credit.Amount = 1
	credit.Credit.Delivery.Peer = testShard
	totals := newLoadTotals()
	f.submitToNextShard(&credit, Options{Timeout: 10 * time.Second, CanRelay: true}, totals)
	f.runFor(4 * time.Second)
	f.expectOnlySuccesses(totals, 1)
}

func TestBusyNodeCausesNoCopyOrHedgeUntilItIsSilent(t *testing.T) {
	for _, kind := range []command.Kind{command.Add, command.Get} {
		f := newNodeFixture(t)
		f.leader.drawLatency = nil
		f.leader.answer = answerWith(command.Result{IsCongested: true})
		f.offerAdds(time.Millisecond, 10*time.Millisecond, 5*time.Second)
		f.leader.answer = leaveUnanswered
		f.submitToNextShard(buildRequest(kind), Options{Timeout: time.Second}, newLoadTotals())
		f.runFor(100 * time.Millisecond)
		if count := f.countFollowerRequests(); count != 0 {
			t.Errorf("%s: the followers of a busy leader received %d requests", kind, count)
		}
		f.leader.latency = time.Hour
		f.runFor(maxBusySilence + minPingInterval + 2*TickInterval) // the next ping, and its silence
		if f.countFollowerRequests() == 0 {
			t.Errorf("%s: the followers of a silent leader received no request", kind)
		}
	}
}

func TestBusyLeaderCausesNoProbe(t *testing.T) {
	f := newNodeFixture(t)
	for _, link := range f.links[1:] {
		link.answer = func(request *command.SessionRequest) *command.Result {
			if command.PeekKind(request.Body) == command.Scan {
				t.Fatal("a follower received a probe")
			}
			return nil
		}
	}
	f.maxWait = -1
	f.submitToNextShard(buildTransfer(), Options{Timeout: 10 * time.Second}, newLoadTotals())
	f.runFor(5 * time.Millisecond)
	f.shards = f.shards[2:]
	f.leader.drawLatency = nil
	f.leader.answer = func(request *command.SessionRequest) *command.Result {
		if command.PeekKind(request.Body) == command.Transfer {
			return nil
		}
		return &command.Result{IsCongested: true}
	}
	f.offerAdds(10*time.Millisecond, 2*refusedSearchDelay, 10*time.Second)
}

func TestOverloadRefusesTheBurstThatWaitedAtItsOnset(t *testing.T) {
	f := newNodeFixture(t)
	totals := f.offerAdds(stepDuration, 2*time.Second, time.Second)
	f.runFor(time.Second)
	if totals.slowestCompletion > 450*time.Millisecond || len(totals.counts) != 2 {
		t.Errorf("the results are %+v; expected only refusals, and successes within 450 ms", totals)
	}
}

func TestShardQueuesOfACongestedNodeShareOneLimit(t *testing.T) {
	f := newNodeFixture(t)
	f.shards = f.shards[:20]
	f.leader.drawLatency = nil
	f.leader.latency = 200 * time.Millisecond
	f.leader.answer = func(*command.SessionRequest) *command.Result {
		return &command.Result{IsCongested: true}
	}
	f.offerAdds(10*time.Millisecond, 450*time.Millisecond, 10*time.Second)
	// The marks have closed the shards' windows, and those alone limit the burst.
	totals := newLoadTotals()
	a := &f.leader.conn.session.admission
	a.window.Open()
	for range 1000 {
		f.submitToNextShard(buildAdd(), Options{Timeout: minBurstTimeout}, totals)
	}
	if count := f.core.CountInFlight(); count > 200 {
		t.Errorf("%d operations wait for a node that serves 100 per second, expected at most 200", count)
	}
	f.runFor(10 * time.Second)
	if a.laneQueuedCount.Load() != 0 || a.window.CountPermits() != 0 {
		t.Errorf("%d queued operations and %d permits remain", a.laneQueuedCount.Load(), a.window.CountPermits())
	}
}

func TestStarvedRouterSendsNoCopyAndStillFindsAFailedNode(t *testing.T) {
	f := newNodeFixture(t)
	runLateTicks := func(count int) {
		for range count {
			f.now += 100 * time.Millisecond
			f.runFor(stepDuration)
		}
	}
	f.leader.drawLatency = nil
	f.leader.latency = 0
	f.leader.answer = leaveUnanswered
	f.core.config.DisableHedging = true
	f.submitToNextShard(buildGet(), Options{Timeout: time.Minute}, newLoadTotals())
	runLateTicks(3)
	f.submitToNextShard(buildAdd(), Options{Timeout: time.Minute}, newLoadTotals())
	runLateTicks(6)
	if count := f.countFollowerRequests(); count != 0 {
		t.Errorf("the followers received %d copies from a router that reads its connections late", count)
	}
	f.leader.latency = time.Hour
	f.leader.conn.sendPing(f.now)
	runLateTicks(15)
	if f.countFollowerRequests() == 0 {
		t.Error("the followers of a silent leader received no request")
	}
}

func TestOnsetOfAnOverloadCopiesFewWrites(t *testing.T) {
	f := newNodeFixture(t)
	f.extraLatency = time.Second
	f.offerAdds(stepDuration, 200*time.Millisecond, 5*time.Second)
	if count := f.countFollowerRequests(); count == 0 || count > 2*maxSpeculativeDiscoveries {
		t.Errorf("the followers received %d copies of 2000 writes, expected 1 to %d", count, 2*maxSpeculativeDiscoveries)
	}
}

func TestNeedlessCopiesStopUntilTheLeaderIsSilent(t *testing.T) {
	f := newNodeFixture(t)
	f.leader.answer = answerWith(command.Result{})
	f.leader.drawLatency = func(request *command.SessionRequest, _ *command.Result) time.Duration {
		// Most writes are fast, so that the router's estimate of their latency stays low.
		if request.Flags&command.SessionPing != 0 || f.leader.requestCount%8 != 0 {
			return f.leader.latency
		}
		return max(f.leader.latency, 100*time.Millisecond)
	}
	f.offerAdds(5*time.Millisecond, 500*time.Millisecond, 5*time.Second)
	copyCount := f.countFollowerRequests()
	f.offerAdds(5*time.Millisecond, time.Second, 5*time.Second)
	if f.countFollowerRequests() != copyCount {
		t.Errorf("%d more writes were copied after %d needless copies", f.countFollowerRequests()-copyCount, copyCount)
	}
	f.leader.latency = time.Hour
	f.leader.responses = nil
	f.offerAdds(5*time.Millisecond, 35*time.Millisecond, 5*time.Second)
	if f.countFollowerRequests() == copyCount {
		t.Error("the followers of a silent leader received no request")
	}
}

func TestQueuedOperationsLeaveAFailedNode(t *testing.T) {
	f := startNodeOverload(t, 5*time.Second)
	f.links = f.links[1:]
	for _, link := range f.links {
		link.answer = answerWith(command.Result{})
	}
	f.leader.conn.NoteClosed(f.now)
	f.runFor(2 * dialGracePeriod)
	a := &f.leader.conn.session.admission
	if count := f.core.CountInFlight(); count != 0 || a.window.CountPermits() != 0 {
		t.Errorf("%d operations and %d permits remain", count, a.window.CountPermits())
	}
}

func TestAttemptCarriesTheRemainingTime(t *testing.T) {
	f := newFixture(t)
	var timeouts []time.Duration
	f.links[0].answer = func(request *command.SessionRequest) *command.Result {
		timeouts = append(timeouts, request.GetTimeout())
		return buildQueueFullResult()
	}
	f.submitRequest(buildAdd(), Options{Timeout: time.Second})
	f.runFor(minOverloadBackoff + 4*time.Millisecond)
	if len(timeouts) != 2 || timeouts[0] != time.Second-maxDeadlineMargin || timeouts[1] > timeouts[0]-minOverloadBackoff/2 {
		t.Errorf("the attempts have the timeouts %v; expected 975 ms, and then less by the backoff", timeouts)
	}
}

func TestPauseOfTheRouterMakesNoNodeUnresponsive(t *testing.T) {
	f := newNodeFixture(t)
	f.extraLatency = time.Second
	f.offerAdds(stepDuration, stepDuration, 5*time.Second)
	f.leader.conn.sendPing(f.now)
	f.now += 200 * time.Millisecond
	f.core.Tick(f.now)
	if f.leader.conn.getHealth() == unresponsive {
		t.Error("the node is unresponsive, although the router could not have read its answer")
	}
}

// The test corrupts the wake time of an operation, which a tick would notice only by reading it.
func TestTickReadsNoWaitingOperation(t *testing.T) {
	f := newFixture(t)
	f.links[0].answer = leaveUnanswered
	f.core.config.DisableHedging = true
	result := f.submitRequest(buildGet(), Options{Timeout: 10 * time.Second})
	f.runFor(2 * permitLifetime)
	p := &f.core.partitions[testShard]
	p.active[0].wakeAt = 0
	p.active[0].op.deadline = 0
	f.runFor(time.Second)
	if *result != nil {
		t.Errorf("a tick has visited the operation, whose result is %+v", *result)
	}
}
