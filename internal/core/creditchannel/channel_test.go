package creditchannel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	preferredLeader quorum.NodeID = 1
	otherPeer       quorum.NodeID = 2
)

type sentRequest struct {
	to           quorum.NodeID
	id, sequence uint64
}

// fixture is the host of a channel. Each credit has its own sequence.
type fixture struct {
	t            *testing.T
	channel      *Channel[command.Delivery]
	now          time.Duration
	downNode     quorum.NodeID
	lastSequence uint64
	// ends describes how the channel has ended each sequence.
	ends map[uint64]string
	// claims has the overdue sequences for which the router has no result yet.
	claims map[uint64]*Claim
}

func newFixture(t *testing.T, bootID uint64) *fixture {
	f := &fixture{t: t, now: time.Second, ends: map[uint64]string{}, claims: map[uint64]*Claim{}}
	f.channel = New(f, bootID)
	return f
}

func (f *fixture) FindLeader(quorum.ShardID) quorum.NodeID { return preferredLeader }

func (f *fixture) IsResponsivePeer(node quorum.NodeID) bool { return node != 0 && node != f.downNode }

func (f *fixture) SendByRouter(_ quorum.ShardID, credit *command.Command, _ command.Delivery, claim *Claim) {
	if string(credit.Key) != fmt.Sprint(credit.Credit.Delivery.Sequence) {
		f.t.Errorf("the router got the key %q with sequence %d", credit.Key, credit.Credit.Delivery.Sequence)
	}
	if claim == nil {
		f.recordEnd(credit.Credit.Delivery.Sequence, "router")
	} else {
		f.claims[credit.Credit.Delivery.Sequence] = claim
	}
}

// finishRoutedCredits gives each overdue credit the router's result.
func (f *fixture) finishRoutedCredits() {
	for sequence, claim := range f.claims {
		if claim.TryAcquire() {
			f.recordEnd(sequence, "overdue")
		}
	}
	clear(f.claims)
}

func (f *fixture) CompleteCredit(_ quorum.ShardID, delivery command.Delivery, result *command.Result) {
	if result.SnapshotNumber != delivery.Sequence {
		f.t.Errorf("credit %d got the answer to credit %d", delivery.Sequence, result.SnapshotNumber)
	}
	f.recordEnd(delivery.Sequence, "answered")
}

func (f *fixture) recordEnd(sequence uint64, end string) {
	if f.ends[sequence] != "" {
		f.t.Errorf("credit %d ended as %s, and again as %s", sequence, f.ends[sequence], end)
	}
	f.ends[sequence] = end
}

// sendCredits returns the requests that the channel has queued for count new credits.
func (f *fixture) sendCredits(destination quorum.ShardID, count int) (sent []sentRequest) {
	for range count {
		f.lastSequence++
		credit := command.Command{Kind: command.Credit, Key: fmt.Append(nil, f.lastSequence)}
		credit.Credit.Delivery = command.Delivery{Sequence: f.lastSequence, Floor: f.lastSequence}
		f.channel.SendCredit(destination, &credit, credit.Credit.Delivery, f.now)
	}
	f.channel.TakeMessages(func(to quorum.NodeID, _ replica.MessageKind, payload []byte) {
		for reader := codec.NewReader(payload); reader.Len() > 0; {
			var request command.SessionRequest
			var credit command.Command
			if request.Decode(&reader) != nil || credit.Decode(request.Body) != nil || request.Shard != destination {
				f.t.Fatalf("the request %+v is malformed", request)
			}
			sent = append(sent, sentRequest{to, request.ID, credit.Credit.Delivery.Sequence})
		}
	})
	return sent
}

func (f *fixture) answerRequest(request sentRequest, result command.Result) {
	result.SnapshotNumber = request.sequence
	if err := f.channel.ReceiveResponses(request.to, command.AppendSessionResponse(nil, request.id, &result), f.now); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) expectEnd(sequence uint64, expected string) {
	f.t.Helper()
	if f.ends[sequence] != expected {
		f.t.Fatalf("credit %d ended as %q, expected %q", sequence, f.ends[sequence], expected)
	}
}

// runCredits sends one credit at a time, each of which is answered after latency.
func (f *fixture) runCredits(count int, latency time.Duration) {
	for range count {
		sent := f.sendCredits(1, 1)
		f.now += latency
		f.channel.RunTimers(f.now - 1)
		f.finishRoutedCredits()
		for _, request := range sent {
			f.answerRequest(request, command.Result{})
		}
	}
}

func TestLateAnswerDoesNotCompleteNextCreditOfItsIndex(t *testing.T) {
	f := newFixture(t, 7)
	first := f.sendCredits(1, 1)[0]
	f.answerRequest(first, command.Result{})
	second := f.sendCredits(1, 1)[0]
	f.answerRequest(first, command.Result{})
	f.expectEnd(second.sequence, "")

	restarted := newFixture(t, 0x9e3779b97f4a0007)
	restarted.lastSequence = 10
	third := restarted.sendCredits(1, 1)[0]
	restarted.answerRequest(first, command.Result{})
	restarted.expectEnd(third.sequence, "")
}

func TestRedirectMovesLaterCredits(t *testing.T) {
	f := newFixture(t, 7)
	f.answerRequest(f.sendCredits(1, 1)[0], command.Result{Status: command.StatusRedirect, Leader: otherPeer})
	f.expectEnd(1, "router")
	for _, expected := range []quorum.NodeID{otherPeer, preferredLeader} {
		sent := f.sendCredits(1, 1)
		if len(sent) != 1 || sent[0].to != expected {
			t.Fatalf("the channel sent %+v, expected one request to node %d", sent, expected)
		}
		f.downNode = otherPeer
	}
	f.downNode = preferredLeader
	f.sendCredits(1, 1)
	f.expectEnd(4, "router")
}

func TestRouterTakesCreditsOfRefusingAndOfHotShard(t *testing.T) {
	f := newFixture(t, 7)
	f.answerRequest(f.sendCredits(1, 1)[0], command.Result{Status: command.StatusExhausted})
	f.sendCredits(1, 1)
	f.expectEnd(1, "router")
	f.expectEnd(2, "router")
	f.now += pauseDuration
	for destination := range quorum.ShardID(2) {
		sent := f.sendCredits(destination+1, maxShardAttempts+1)
		if len(sent) != maxShardAttempts {
			t.Fatalf("shard %d has %d attempts, expected %d", destination+1, len(sent), maxShardAttempts)
		}
		f.expectEnd(f.lastSequence, "router")
	}
}

func TestSilentPeerIsGivenUpSoonAfterItsUsualLatency(t *testing.T) {
	f := newFixture(t, 7)
	f.runCredits(100, 2*time.Millisecond)
	lost := f.sendCredits(1, 1)[0]
	dueAt := f.channel.RunTimers(f.now)
	delay := dueAt - f.now
	if delay < 2*time.Millisecond || delay > 3*time.Millisecond {
		t.Fatalf("the credit is overdue after %v, expected 2 to 3 ms", delay)
	}
	f.now = dueAt + stampUnit
	f.channel.RunTimers(f.now)
	f.finishRoutedCredits()
	f.expectEnd(lost.sequence, "overdue")
	f.sendCredits(2, 1)
	f.expectEnd(f.lastSequence, "router")
	f.answerRequest(lost, command.Result{})
	f.runCredits(1, 2*time.Millisecond)
	f.expectEnd(f.lastSequence, "answered")
}

func TestTimeoutFollowsRisingLatency(t *testing.T) {
	f := newFixture(t, 7)
	f.runCredits(100, time.Millisecond)
	f.runCredits(20, 100*time.Millisecond)
	f.expectEnd(101, "overdue")
	f.expectEnd(120, "answered")
}

func TestFirstResultEndsOverdueCredit(t *testing.T) {
	f := newFixture(t, 7)
	sent := f.sendCredits(1, 3)
	f.now += time.Second
	f.channel.RunTimers(f.now)
	f.answerRequest(sent[0], command.Result{})
	f.answerRequest(sent[0], command.Result{})
	f.answerRequest(sent[1], command.Result{Status: command.StatusUnknown})
	f.finishRoutedCredits()
	f.answerRequest(sent[2], command.Result{})
	for index, expected := range []string{"answered", "overdue", "overdue"} {
		f.expectEnd(sent[index].sequence, expected)
	}
	f.channel.RunTimers(f.now)
	if count := len(f.channel.overdue.byID) + len(f.channel.overdue.ids); count != 0 {
		t.Errorf("%d elements remain for the overdue credits, expected 0", count)
	}
}

func TestEveryCreditEndsOnce(t *testing.T) {
	results := []command.Result{{}, {}, {Status: command.StatusRejected}, {Status: command.StatusUnknown}, {Status: command.StatusRedirect, Leader: otherPeer}}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t, random.Uint64())
		var inFlight []sentRequest
		for range 500 {
			f.now += time.Duration(random.IntN(3)) * time.Millisecond
			inFlight = append(inFlight, f.sendCredits(quorum.ShardID(1+random.IntN(50)), random.IntN(4))...)
			// Answers are lost, repeated and reordered.
			inFlight = slices.DeleteFunc(inFlight, func(request sentRequest) bool {
				if random.IntN(3) == 0 {
					f.answerRequest(request, results[random.IntN(len(results))])
				}
				return random.IntN(5) == 0
			})
			f.channel.RunTimers(f.now)
			if random.IntN(10) == 0 {
				f.finishRoutedCredits()
			}
		}
		f.channel.RunTimers(f.now + peerLifetime/2)
		f.finishRoutedCredits()
		if f.channel.RunTimers(f.now+2*peerLifetime) != math.MaxInt64 || len(f.ends) != int(f.lastSequence) || len(f.channel.peers) > 0 {
			t.Fatalf("seed %d: %d of %d credits have ended, and %d peers remain", seed, len(f.ends), f.lastSequence, len(f.channel.peers))
		}
	}
}

func TestMalformedResponseIsAnError(t *testing.T) {
	f := newFixture(t, 7)
	payload := command.AppendSessionResponse(nil, f.sendCredits(1, 1)[0].id, new(command.Result))
	if f.channel.ReceiveResponses(preferredLeader, payload[:len(payload)-1], f.now) == nil {
		t.Error("a truncated response was accepted")
	}
	f.expectEnd(1, "")
}
