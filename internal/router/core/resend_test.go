package core

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// cutFromLeader makes ids refuse requests, and leave relayed ones unanswered.
func (m *shardModel) cutFromLeader(ids ...quorum.NodeID) {
	for _, id := range ids {
		m.overrides[id] = func(request *command.SessionRequest) *command.Result {
			if request.Flags&command.SessionRelay != 0 {
				return nil
			}
			return new(buildNoQuorumResult(m.replicas))
		}
	}
}

func TestWriteIsRelayedThroughTheReplicaThatReachesTheLeader(t *testing.T) {
	for connectedIndex := 2; connectedIndex < 6; connectedIndex++ {
		m := newShardModel(t, 6)
		// The route begins at a follower that is cut off from the leader, as the router is.
		m.replicas = slices.Clone(m.replicas)
		m.replicas[0], m.replicas[1] = m.replicas[1], m.replicas[0]
		m.disconnect(m.replicas[0])
		m.cutFromLeader(m.replicas[1:]...)
		delete(m.overrides, m.replicas[connectedIndex])
		m.expectStatus(buildRequest(command.Add), time.Second, command.StatusOK)
		for range 50 {
			m.expectStatus(buildRequest(command.Add), 200*time.Millisecond, command.StatusOK)
			m.runFor(100 * time.Millisecond)
		}
	}
}

func buildCredit() *command.Command {
	return &command.Command{
		Kind: command.Credit, Key: []byte("key"),
		Credit: command.CreditArguments{Amount: 1, Delivery: command.Delivery{Peer: testShard, Sequence: 1}},
	}
}

func TestCreditIsRelayedPastAMemberWithoutQuorum(t *testing.T) {
	m := newShardModel(t, 12)
	m.disconnect(m.replicas[:5]...)
	m.cutFromLeader(m.replicas[5])
	m.expectStatus(buildCredit(), 4*relayDelay, command.StatusOK)
	for range 20 {
		m.expectStatus(buildCredit(), 20*time.Millisecond, command.StatusOK)
	}
}

func TestRelayedCreditsStillGoToTheirDestination(t *testing.T) {
	m := newShardModel(t, 6)
	m.cutFromLeader(m.replicas...)
	for range 100 {
		m.core.Submit(testShard, buildCredit(), Options{Timeout: time.Minute, CanRelay: true}, m.now, func(*command.Result) {})
	}
	m.runFor(5 * time.Second)
	m.overrides[m.replicas[0]] = func(request *command.SessionRequest) *command.Result {
		if request.Flags&command.SessionRelay != 0 {
			return nil
		}
		return &command.Result{}
	}
	m.runFor(time.Second)
	if count := m.core.CountInFlight(); count != 0 {
		t.Fatalf("%d credits are in flight; expected 0", count)
	}
}

func TestWriteIsResentWhenTheQuorumReturnsLateInItsTimeout(t *testing.T) {
	const timeout, outageDuration = 5 * time.Second, 3500 * time.Millisecond
	for name, firstAnswer := range map[string]command.Status{"slow unknown": command.StatusUnknown, "refusal after a pause": command.StatusUnavailable} {
		t.Run(name, func(t *testing.T) {
			m := newShardModel(t, 6)
			leader, startedAt, isFirst := m.links[0], m.now, true
			m.overrides[m.replicas[0]] = func(request *command.SessionRequest) *command.Result {
				switch {
				case isFirst:
					isFirst = false
					// Frames arrive in order, so the node is silent until this one.
					leader.responses = append(leader.responses, delayedResponse{m.now + 2*time.Second, command.AppendSessionResponse(nil, request.ID, &command.Result{Status: firstAnswer})})
					return nil
				case m.now-startedAt < outageDuration:
					return new(buildNoQuorumResult(m.replicas))
				}
				return &command.Result{}
			}
			for _, id := range m.replicas[1:] {
				m.overrides[id] = answerWith(buildNoQuorumResult(m.replicas))
			}
			m.expectStatus(buildRequest(command.Add), timeout, command.StatusOK)
		})
	}
}

func TestOperationInFlightFollowsANewMap(t *testing.T) {
	m := newShardModel(t, 12)
	m.replicas = m.listOutsiders()
	m.disconnect(m.listIntended()...)
	m.core.Submit(testShard, buildRequest(command.Get), Options{Timeout: time.Minute}, m.now, func(*command.Result) {})
	m.clusterMap = m.clusterMap.RaiseProtocolVersion(m.clusterMap.ProtocolVersion)
	m.clusterMap.Shards[testShard].Members = m.replicas
	if m.runFor(fallbackDelay / 2); m.core.CountInFlight() != 0 {
		t.Fatal("the read is still in flight; expected it to use the new members")
	}
}

// Payments that reserve each other's accounts are refused again unless one of them retries a whole attempt earlier.
func TestPaymentsThatMeetAReservationRetryApart(t *testing.T) {
	const paymentCount, attemptDuration = 16, 100 * time.Millisecond
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: f.clusterMap.Shards[testShard].Members[0]})
	}
	var arrivals []time.Duration
	f.links[0].drawLatency = func(request *command.SessionRequest, _ *command.Result) time.Duration {
		if request.Flags&command.SessionPing != 0 {
			return 0
		}
		return attemptDuration
	}
	f.links[0].answer = func(*command.SessionRequest) *command.Result {
		arrivals = append(arrivals, f.now)
		if len(arrivals) > paymentCount {
			return &command.Result{}
		}
		return &command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalBalanceReserved, Message: "reserved"}
	}
	for range paymentCount {
		f.submitRequest(buildTransfer(), Options{Timeout: 5 * time.Second})
	}
	f.runFor(10 * attemptDuration)
	if len(arrivals) != 2*paymentCount || arrivals[len(arrivals)-1]-arrivals[paymentCount] < 2*attemptDuration {
		t.Errorf("the attempts arrived at %v; expected one retry of each payment, spread over at least %v", arrivals, 2*attemptDuration)
	}
}
