package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// takeoverDuration is the stall timeout of these schedules, a poll, two flushed rounds and
// some slack, in virtual time. It is far below the 120 ms after which a leader is Down.
const takeoverDuration = 20 * stepInterval

// takeoverSchedule is a cluster that node 1 leads, whose script can intercept frames.
type takeoverSchedule struct {
	*cluster
	successor quorum.NodeID
	// others are the followers without the successor.
	others []quorum.NodeID
	term   uint64

	isIntercepted func(frame, []replica.Message) bool
	intercepted   []frame
}

func startTakeoverSchedule(t *testing.T) *takeoverSchedule {
	s := &takeoverSchedule{cluster: startCluster(t, enablePlanner)}
	s.successor = s.ExpectStatus(s.Submit(1, s.BuildPut("old")), command.StatusOK).Successor
	if s.successor == 0 || s.successor == 1 {
		t.Fatalf("the leader names node %d as its successor", s.successor)
	}
	s.Advance(2 * stepInterval)
	s.others = slices.DeleteFunc(slices.Clone(allNodes[1:]), func(id quorum.NodeID) bool { return id == s.successor })
	s.term = s.getStatus(1).Term
	var inspector engine.FrameInspector
	s.intercept = func(sent frame) bool {
		isIntercepted := s.isIntercepted != nil && s.isIntercepted(sent, inspector.DecodeMessages(sent.data))
		if isIntercepted {
			s.intercepted = append(s.intercepted, sent)
		}
		return isIntercepted
	}
	return s
}

// pause stops a node and queues the frames for it.
func (s *takeoverSchedule) pause(id quorum.NodeID) {
	s.nodes[id].crashed = true
	s.isIntercepted = func(sent frame, _ []replica.Message) bool { return sent.to == id }
	s.inFlight = slices.DeleteFunc(s.inFlight, s.intercept)
}

func (s *takeoverSchedule) resume(id quorum.NodeID) {
	s.nodes[id].crashed, s.isIntercepted = false, nil
	s.releaseFrames()
}

func (s *takeoverSchedule) releaseFrames() {
	s.inFlight, s.intercepted = append(s.intercepted, s.inFlight...), nil
}

func (s *takeoverSchedule) expectPromptly(started *scripted.Request, expected command.Status) command.Result {
	s.T.Helper()
	startedAt := s.Now
	result := s.ExpectStatus(started, expected)
	if elapsed := s.Now - startedAt; elapsed > takeoverDuration {
		s.T.Fatalf("the answer took %v of virtual time, expected at most %v", elapsed, takeoverDuration)
	}
	return result
}

func (s *takeoverSchedule) expectUnchangedTerm() {
	s.T.Helper()
	for _, id := range allNodes {
		if term := s.getStatus(id).Term; term != s.term {
			s.T.Fatalf("node %d is in term %d, expected %d", id, term, s.term)
		}
	}
}

func containsKind(messages []replica.Message, kind replica.MessageKind) bool {
	return slices.ContainsFunc(messages, func(message replica.Message) bool { return message.Kind == kind })
}

func TestSuccessorReplacesPausedLeaderAndKeepsLeading(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	write := s.BuildPut("new")
	s.pause(1)
	version := s.expectPromptly(s.Submit(s.successor, write), command.StatusOK).Version

	// The old leader reads its peers' frames before the copy of the write that waits in its socket.
	s.resume(1)
	s.Advance(stepInterval)
	if result := s.expectPromptly(s.Submit(1, write), command.StatusRedirect); result.Leader != s.successor {
		t.Fatalf("the deposed leader redirects to node %d, expected %d", result.Leader, s.successor)
	}
	if result := s.ExpectStatus(s.Submit(s.successor, write), command.StatusOK); result.Version != version {
		t.Fatalf("the resent write has version %d, expected %d", result.Version, version)
	}
	s.Advance(200 * time.Millisecond)
	if status := s.getStatus(s.successor); !status.Serving || status.Term != s.term+1 || status.Table.Epoch != 1 {
		t.Fatalf("the successor has serving=%t, term %d and epoch %d, expected true, %d and 1", status.Serving, status.Term, status.Table.Epoch, s.term+1)
	}
	s.expectEqualReplicas()
}

func TestShardWithoutRequestsKeepsPausedLeader(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.pause(1)
	s.Advance(3 * takeoverDuration)
	s.expectUnchangedTerm()
}

func TestLeaderThatAnswersItsProbeCostsNoPoll(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	if result := s.expectPromptly(s.Submit(s.successor, s.BuildPut("new")), command.StatusRedirect); result.Leader != 1 || result.Successor != s.successor {
		t.Fatalf("the redirect names leader %d and successor %d, expected 1 and %d", result.Leader, result.Successor, s.successor)
	}
	if counters := s.nodes[s.successor].engine.GetStatus().Counters; counters.TakeoverPolls != 0 {
		t.Fatalf("the successor polled %d times, expected no poll", counters.TakeoverPolls)
	}
}

func TestOneBadLinkDeposesNobody(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.CutLinks([]quorum.NodeID{1}, []quorum.NodeID{s.successor})
	s.expectPromptly(s.Submit(s.successor, s.BuildPut("new")), command.StatusRedirect)
	s.expectUnchangedTerm()
}

func TestSuccessorDoesNotBlameLeaderForItsOwnPause(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	// The pause begins after the successor has read its clock, and before its probe leaves.
	s.isIntercepted = func(sent frame, _ []replica.Message) bool { return sent.from == s.successor }
	write := s.Submit(s.successor, s.BuildPut("new"))
	s.Advance(stepInterval)
	s.pause(s.successor)
	s.Advance(2 * takeoverDuration)
	s.resume(s.successor)
	s.expectPromptly(write, command.StatusRedirect)
	if counters := s.nodes[s.successor].engine.GetStatus().Counters; counters.Stalls != 0 {
		t.Fatalf("the successor counted %d stalls, expected none", counters.Stalls)
	}
}

func TestDelayedFramesDoNotDefendTheLeader(t *testing.T) {
	t.Parallel()
	const delaySteps = 30
	s := startTakeoverSchedule(t)
	s.isIntercepted = func(sent frame, _ []replica.Message) bool { return sent.from == 1 }
	var pipeline [][]frame
	advanceWithDelay := func(steps int) {
		for range steps {
			s.Advance(stepInterval)
			if pipeline, s.intercepted = append(pipeline, s.intercepted), nil; len(pipeline) > delaySteps {
				s.inFlight, pipeline = append(s.inFlight, pipeline[0]...), pipeline[1:]
			}
		}
	}
	advanceWithDelay(delaySteps + 5)
	write := s.Submit(s.successor, s.BuildPut("new"))
	if advanceWithDelay(delaySteps); !write.IsAnswered || write.Status != command.StatusOK {
		t.Fatalf("the write has answered=%t and status %v, expected ok", write.IsAnswered, write.Status)
	}
}

func TestFollowerPassesWriteToSuccessorOfStalledLeader(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.Advance(settleDelay)
	s.pause(1)
	for _, expected := range []quorum.NodeID{1, s.successor} {
		if result := s.expectPromptly(s.Submit(s.others[0], s.BuildPut("new")), command.StatusRedirect); result.Leader != expected || result.Successor != s.successor {
			t.Fatalf("the redirect names leader %d and successor %d, expected %d and %d", result.Leader, result.Successor, expected, s.successor)
		}
		s.Advance(takeoverDuration)
	}
}

func TestReadOfUnsettledKeyStartsTakeover(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.Put(1, "new") // the commit index has not left the leader yet
	s.pause(1)
	read := s.Submit(s.successor, scripted.BuildGet())
	if s.Advance(2 * takeoverDuration); !read.IsAnswered || string(read.Value) != "new" || !s.getStatus(s.successor).IsLeader {
		t.Fatalf("the read has answered=%t and value %q, expected \"new\" from a new leader", read.IsAnswered, read.Value)
	}
}

func TestNewLeaderStartsAppendsAtTheVotersPositions(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.Put(1, "only on the eager quorum")
	if !slices.ContainsFunc(s.others, func(id quorum.NodeID) bool { return s.getStatus(id).Last != s.getStatus(1).Last }) {
		t.Fatal("no follower is behind, so the schedule shows nothing")
	}
	s.pause(1)
	s.isIntercepted = func(sent frame, messages []replica.Message) bool {
		if slices.ContainsFunc(messages, func(m replica.Message) bool { return m.Kind == replica.AppendReply && !m.Accepted }) {
			t.Fatalf("node %d rejected an append", sent.from)
		}
		return false
	}
	s.expectPromptly(s.Submit(s.successor, s.BuildPut("new")), command.StatusOK)
}

func TestSuccessorThatIsBehindPassesTheTakeoverOn(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.Advance(settleDelay)
	// The leader's hedge commits this write without the successor, before the leader names another.
	s.CutLinks([]quorum.NodeID{1}, []quorum.NodeID{s.successor})
	s.Put(1, "acknowledged")
	s.pause(1)
	write := s.BuildPut("new")
	write.Key = []byte("account/2")
	ahead := s.expectPromptly(s.Submit(s.successor, write), command.StatusRedirect).Leader
	if !slices.Contains(s.others, ahead) {
		t.Fatalf("the successor redirects to node %d, expected one of %v", ahead, s.others)
	}
	s.Advance(stepInterval) // the redirect and the resent write take at least as long as the hint
	s.expectPromptly(s.Submit(ahead, write), command.StatusOK)
	s.expectValue("acknowledged", s.successor, ahead)
}

// The voters have agreed to the poll, and then acknowledge a write of the leader, which has woken.
func TestPollIsNoVote(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.pause(1)
	s.isIntercepted = func(sent frame, messages []replica.Message) bool {
		return sent.to == 1 || sent.from == s.successor && (containsKind(messages, replica.Vote) || containsKind(messages, replica.Append))
	}
	other := s.BuildPut("other")
	other.Key = []byte("account/2")
	s.Submit(s.successor, other)
	s.WaitUntil("the successor starts a term", func() bool { return s.getStatus(s.successor).Term > s.term })
	s.nodes[1].crashed, s.intercepted = false, slices.DeleteFunc(s.intercepted, func(sent frame) bool { return sent.to == 1 })
	s.isIntercepted = func(sent frame, _ []replica.Message) bool { return sent.from == s.successor }
	s.Put(1, "acknowledged")
	s.resume(s.successor)
	s.Advance(settleDelay)
	s.expectValue("acknowledged", allNodes...)
}

func TestTakeoverWaitsForFlushedVotes(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.Advance(settleDelay)
	s.pause(1)
	for _, id := range s.others {
		s.nodes[id].diskStalled = true
	}
	s.Submit(s.successor, s.BuildPut("new"))
	s.Advance(takeoverDuration)
	if status := s.getStatus(s.successor); status.IsLeader || status.Term != s.term+1 {
		t.Fatalf("the successor has leader=%t in term %d, expected a candidate of term %d", status.IsLeader, status.Term, s.term+1)
	}
}

func TestRecoveringVotersStartNoTakeover(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.Advance(settleDelay)
	s.pause(1)
	s.start(s.others[:2]...)
	s.Submit(s.successor, s.BuildPut("new"))
	s.Advance(takeoverDuration)
	if counters := s.nodes[s.successor].engine.GetStatus().Counters; counters.TakeoverPolls == 0 || counters.Takeovers != 0 {
		t.Fatalf("the successor counts %d polls and %d takeovers, expected polls only", counters.TakeoverPolls, counters.Takeovers)
	}
}

func TestStalledFollowerLeavesTheEagerQuorum(t *testing.T) {
	t.Parallel()
	s := startTakeoverSchedule(t)
	s.pause(s.successor)
	s.Put(1, "hedged")
	s.Advance(takeoverDuration)
	hedgeCount := s.nodes[1].engine.GetStatus().Counters.Hedges
	result := s.ExpectStatus(s.Submit(1, s.BuildPut("new")), command.StatusOK)
	if count := s.nodes[1].engine.GetStatus().Counters.Hedges; count != hedgeCount || !slices.Contains(s.others, result.Successor) {
		t.Fatalf("the write took %d hedges and names successor %d, expected none and one of %v", count-hedgeCount, result.Successor, s.others)
	}
}
