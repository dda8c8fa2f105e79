package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// buildRoute returns a route whose members have these read latencies. The first is the leader.
func buildRoute(latenciesMs ...time.Duration) *route {
	built := &route{memberCount: len(latenciesMs)}
	for _, latencyMs := range latenciesMs {
		member := &Session{}
		conn := &Connection{session: member}
		conn.readLatency.Store(latencyMs * time.Millisecond)
		member.conn.Store(conn)
		built.candidates = append(built.candidates, member)
	}
	built.leader = built.candidates[0]
	return built
}

func TestBusyLeaderSharesReadsWithOneIdleFollower(t *testing.T) {
	const baseline = 2 * time.Millisecond
	now := time.Hour
	expectOffloads := func(shardRoute *route, memberIndex, expectedCount int) {
		t.Helper()
		count := 0
		for range 100 {
			if conn := shardRoute.selectOffloadReplica(now, baseline); conn == shardRoute.candidates[memberIndex].conn.Load() {
				count++
			} else if conn != nil {
				t.Fatalf("a read went to a member other than %d", memberIndex)
			}
		}
		if count != expectedCount {
			t.Fatalf("member %d got %d of 100 reads, expected %d", memberIndex, count, expectedCount)
		}
	}
	expectOffloads(buildRoute(4, 2, 2), 1, 0)

	// The first two turns find the leader itself and a follower that is as busy.
	busy := buildRoute(10, 9, 2, 2)
	expectOffloads(busy, 2, 48)
	busy.noteReadRedirect(busy.candidates[2], now)
	expectOffloads(busy, 3, 0)
	now += offloadBackoff
	expectOffloads(busy, 3, 50)
}

func TestRedirectedHedgeContinuesAtTheNamedReplica(t *testing.T) {
	shardRoute := buildRoute(2, 2, 2)
	op := &operation{}
	op.attempts[0], op.attemptMask = attempt{conn: shardRoute.leader.conn.Load()}, 1
	if op.redirectTarget = shardRoute.leader; op.takeRedirect(time.Hour) != nil {
		t.Error("the redirect led to a replica that already has an attempt")
	}
	if op.redirectTarget = shardRoute.candidates[2]; op.takeRedirect(time.Hour) != shardRoute.candidates[2].conn.Load() {
		t.Error("the redirect was not followed")
	}
	if op.takeRedirect(time.Hour) != nil {
		t.Error("the redirect was followed twice")
	}
}

func TestHedgesAreBudgeted(t *testing.T) {
	const readCount, readsPerHedge, hedgeBurst = 2000, 5, 256
	for _, isHedgingDisabled := range []bool{false, true} {
		f := newFixture(t)
		f.core.config.DisableHedging = isHedgingDisabled
		for _, link := range f.links {
			link.latency = 60 * time.Millisecond
		}
		var reads []**command.Result
		for range readCount {
			reads = append(reads, f.submitRequest(buildGet(), Options{Timeout: time.Second}))
		}
		f.runFor(70 * time.Millisecond)
		for _, read := range reads {
			f.expectResult(read, command.StatusNotFound, command.RefusalNone)
		}
		hedgeCount, limit := f.countSentRequests()-readCount, readCount/readsPerHedge+hedgeBurst
		if isHedgingDisabled != (hedgeCount == 0) || hedgeCount > limit {
			t.Errorf("DisableHedging=%t: %d reads caused %d hedges; expected some only with hedging, and at most %d", isHedgingDisabled, readCount, hedgeCount, limit)
		}
	}
}

func TestLargeFeedPageIsNotHedgedWhileItsNodeAnswers(t *testing.T) {
	for _, pageBytes := range []int{command.MinFeedPageBytes, command.LargeFeedPageBytes} {
		f := newFixture(t)
		for _, link := range f.links {
			link.latency = 60 * time.Millisecond
		}
		request := command.ReadFeedArguments{PageBytes: pageBytes}.BuildCommand(buildGet().Key)
		f.submitRequest(&request, Options{Timeout: time.Second})
		f.runFor(50 * time.Millisecond)
		if count := f.countSentRequests(); (count == 1) != (pageBytes == command.LargeFeedPageBytes) {
			t.Errorf("a page of %d bytes has %d attempts; expected a hedge only for a small one", pageBytes, count)
		}
	}
}

// The reads of a shard that waited for a quorum have made its fast members degraded too.
func TestStalledReadLeavesForAFarFasterDegradedReplica(t *testing.T) {
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = func(*command.SessionRequest) *command.Result { return nil }
	}
	f.links[0].latency = 10 * time.Second
	read := f.submitRequest(buildGet(), Options{Timeout: 5 * time.Second})
	for _, link := range f.links[1:] {
		link.answer = answerWith(command.Result{Status: command.StatusNotFound})
		link.conn.state.Store(uint32(degraded))
		link.conn.slowUntil = f.now + time.Minute
	}
	f.runFor(stalledReadDelay + 50*time.Millisecond)
	f.expectResult(read, command.StatusNotFound, command.RefusalNone)
}
