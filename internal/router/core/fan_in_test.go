package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// stalledShard is testShard in a large cluster. Its leader answers no write, and its three last members are weak.
type stalledShard struct {
	*largeCluster
	members []quorum.NodeID
	// namedLeader is in the redirects of the strong followers. actualLeader executes writes, unless it is 0.
	namedLeader, actualLeader quorum.NodeID
	copyCount, weakCopyCount  int
	successCount              int
	areCopiesUnanswered       bool
}

func newStalledShard(t *testing.T, isLeaderSilent bool) *stalledShard {
	s := &stalledShard{largeCluster: newLargeCluster(t)}
	s.members = s.clusterMap.Shards[testShard].Members
	s.namedLeader = s.members[0]
	for index, id := range s.members {
		isWeak := index >= len(s.members)-3
		s.clusterMap.FindNode(id).Capacity = 7
		if isWeak {
			s.clusterMap.FindNode(id).Capacity = 1
		}
		link := s.core.GetSession(id).conn.Load().link.(*fakeLink)
		link.drawLatency = nil
		link.latency = time.Millisecond
		link.answer = func(request *command.SessionRequest) *command.Result {
			switch {
			case id == s.actualLeader:
				return &command.Result{Leader: id}
			case index == 0 || request.Flags&command.SessionRelay != 0 || request.ID == BuildProbeID(testShard):
				return nil
			case isWeak:
				s.weakCopyCount++
			}
			s.copyCount++
			if s.areCopiesUnanswered {
				return nil
			}
			return &command.Result{Status: command.StatusRedirect, Leader: s.namedLeader}
		}
	}
	s.runFor(100 * time.Millisecond)
	if isLeaderSilent {
		s.core.GetSession(s.members[0]).conn.Load().link.(*fakeLink).latency = time.Minute
	}
	return s
}

func (s *stalledShard) submitWrite() {
	s.core.Submit(testShard, buildRequest(command.Add), Options{Timeout: s.timeout}, s.now, func(result *command.Result) {
		if result.Status == command.StatusOK {
			s.successCount++
		}
	})
}

func TestStalledWriteOfLargeClusterBacksOffItsCopies(t *testing.T) {
	s := newStalledShard(t, true)
	s.submitWrite()
	s.runFor(time.Second)
	if s.copyCount < 2 || s.copyCount > 6 {
		t.Errorf("the write had %d copies; expected 2 to 6", s.copyCount)
	}
	s.namedLeader, s.actualLeader = s.members[1], s.members[1]
	s.runFor(maxRepeatDelay + 50*time.Millisecond)
	if s.successCount != 1 {
		t.Errorf("the write has not found the new leader within %v", maxRepeatDelay)
	}
}

func TestStalledWriteOfLargeClusterSkipsWeakMembers(t *testing.T) {
	s := newStalledShard(t, true)
	s.areCopiesUnanswered = true
	s.submitWrite()
	s.runFor(1400 * time.Millisecond)
	if s.copyCount == 0 || s.weakCopyCount != 0 {
		t.Errorf("the write had %d copies, %d of them at weak members; expected some, and 0", s.copyCount, s.weakCopyCount)
	}
}

func TestConfirmedLeaderOfLargeClusterCausesFewCopies(t *testing.T) {
	s := newStalledShard(t, false)
	for range 100 {
		s.submitWrite()
		s.runFor(20 * time.Millisecond)
	}
	if s.copyCount < 2 || s.copyCount > 6 {
		t.Errorf("100 writes had %d copies in 2 s; expected 2 to 6", s.copyCount)
	}
	s.namedLeader, s.actualLeader = s.members[1], s.members[1]
	s.runFor(maxRepeatDelay + 50*time.Millisecond)
	if s.successCount != 100 {
		t.Errorf("%d writes have found the new leader; expected 100", s.successCount)
	}
}

func TestWriteOfLargeClusterFindsWeakLeaderThatNoStrongMemberKnows(t *testing.T) {
	s := newStalledShard(t, true)
	s.namedLeader, s.actualLeader = 0, s.members[len(s.members)-1]
	s.submitWrite()
	s.runFor(s.timeout)
	if s.successCount != 1 {
		t.Error("the write has not found the weak leader within its timeout")
	}
}

func TestStalledReadOfLargeClusterBacksOffItsHedges(t *testing.T) {
	s := newStalledShard(t, false)
	attemptCount := 0
	for _, id := range s.members {
		conn := s.core.GetSession(id).conn.Load()
		conn.link.(*fakeLink).answer = func(*command.SessionRequest) *command.Result {
			attemptCount++
			return nil
		}
	}
	s.core.Submit(testShard, buildRequest(command.Get), Options{Timeout: s.timeout}, s.now, func(*command.Result) {})
	// Degraded nodes do not count against maxReadAttempts.
	s.core.GetSession(s.members[0]).conn.Load().slowUntil = s.now + time.Minute
	for _, expected := range []struct {
		duration     time.Duration
		attemptCount int
	}{{200 * time.Millisecond, 2}, {450 * time.Millisecond, 3}, {350 * time.Millisecond, 4}} {
		s.runFor(expected.duration)
		if attemptCount != expected.attemptCount {
			t.Fatalf("the read has had %d attempts; expected %d", attemptCount, expected.attemptCount)
		}
	}
}

func TestTransferOfLargeClusterOutlastsAShortStallOfItsDestination(t *testing.T) {
	for stallDuration, expected := range map[time.Duration]command.Status{time.Second: command.StatusOK, time.Minute: command.StatusUnavailable} {
		s := newStalledShard(t, false)
		stallEndsAt, leader := s.now+stallDuration, s.core.GetSession(s.members[0]).conn.Load().link.(*fakeLink)
		leader.answer = func(*command.SessionRequest) *command.Result {
			if s.now >= stallEndsAt {
				return &command.Result{}
			}
			return &command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalDestinationUnavailable, Message: "stalled"}
		}
		status := command.StatusUnknown
		s.core.Submit(testShard, buildRequest(command.Add), Options{Timeout: s.timeout}, s.now, func(result *command.Result) { status = result.Status })
		s.runFor(maxDestinationWait + 50*time.Millisecond)
		if status != expected || leader.requestCount > 6 || s.copyCount > 0 {
			t.Errorf("a stall of %v gave %s after %d attempts and %d copies; expected %s, at most 6, and 0", stallDuration, status, leader.requestCount, s.copyCount, expected)
		}
	}
}

// countNonMemberRequests counts the requests that reach nodes other than the shard's members. They get no answer.
func (s *stalledShard) countNonMemberRequests() *int {
	requestCount := 0
	for _, link := range s.links {
		if !slices.Contains(s.members, link.conn.session.id) {
			link.answer = func(*command.SessionRequest) *command.Result {
				requestCount++
				return nil
			}
		}
	}
	return &requestCount
}

func TestElectingShardOfLargeClusterCausesNoSearchOrDetour(t *testing.T) {
	for _, kind := range []command.Kind{command.Add, command.Credit} {
		s := newStalledShard(t, true)
		for _, id := range s.members[1:] {
			s.core.GetSession(id).conn.Load().link.(*fakeLink).answer = answerWith(buildNoQuorumResult(s.members))
		}
		requestCount := s.countNonMemberRequests()
		request := buildRequest(kind)
		request.Credit.Delivery.Peer = quorum.ShardID(len(s.clusterMap.Shards) - 1)
		s.core.Submit(testShard, request, Options{Timeout: time.Minute, CanRelay: true}, s.now, func(*command.Result) {})
		s.runFor(2900 * time.Millisecond)
		if *requestCount != 0 {
			t.Errorf("%v: other nodes got %d requests in 2.9 s; expected 0", kind, *requestCount)
		}
		s.runFor(time.Second)
		if *requestCount == 0 {
			t.Errorf("%v: other nodes got no request in 3.9 s; expected a search or a detour", kind)
		}
	}
}

func TestCreditOfLargeClusterKeepsItsDetourInPartialPartition(t *testing.T) {
	s := newStalledShard(t, true)
	s.areCopiesUnanswered = true
	for _, link := range s.links {
		if !slices.Contains(s.members, link.conn.session.id) {
			link.answer = func(request *command.SessionRequest) *command.Result {
				if request.Flags&command.SessionRelay == 0 {
					return nil
				}
				return &command.Result{}
			}
		}
	}
	credit := buildRequest(command.Credit)
	credit.Credit.Delivery.Peer = quorum.ShardID(len(s.clusterMap.Shards) - 1)
	for _, duration := range []time.Duration{4 * time.Second, 900 * time.Millisecond} {
		status := command.StatusUnknown
		s.core.Submit(testShard, credit, Options{Timeout: time.Minute, CanRelay: true}, s.now, func(result *command.Result) { status = result.Status })
		s.runFor(duration)
		if status != command.StatusOK {
			t.Fatalf("the credit has status %v after %v; expected ok", status, duration)
		}
		s.runFor(10 * time.Second)
	}
}

func TestUnusedDegradedNodeOfLargeClusterIsPingedRarely(t *testing.T) {
	s := newStalledShard(t, false)
	conn := s.core.GetSession(s.members[len(s.members)-1]).conn.Load()
	conn.slowUntil = s.now + time.Minute
	conn.lastUsedAt = s.now
	s.submitWrite() // it keeps the ticks frequent
	pingCount := 0
	for answeredAt, end := conn.pingAnsweredAt.Load(), s.now+900*time.Millisecond; s.now < end; s.runFor(TickInterval) {
		if conn.pingAnsweredAt.Load() != answeredAt {
			answeredAt = conn.pingAnsweredAt.Load()
			pingCount++
		}
	}
	if pingCount != 1 {
		t.Errorf("the node got %d pings in 900 ms; expected 1", pingCount)
	}
}

// K462: the tombstones of replaced nodes gave a small cluster the limits of a large one.
func TestFanInIgnoresRemovedNodes(t *testing.T) {
	clusterMap := newFixture(t).clusterMap
	name := clusterMap.Nodes[0].Name
	for index := range 2 * nodesPerFanIn {
		replacement := placement.Node{Name: fmt.Sprint("replacement", index), Address: fmt.Sprintf("replacement%d:1", index)}
		var err error
		if clusterMap, err = clusterMap.ReplaceNode(name, replacement); err != nil {
			t.Fatal(err)
		}
		name = replacement.Name
	}
	decoded, err := placement.Decode(clusterMap.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for _, checked := range []*placement.Map{clusterMap, decoded} {
		if fanIn, nodeCount := computeFanIn(checked), checked.CountCurrentNodes(); fanIn != 1 || nodeCount != 6 {
			t.Errorf("the fan-in is %d for %d nodes, expected 1 for 6", fanIn, nodeCount)
		}
	}
}
