package shard

// A debit cannot be refused afterward, so the leader first checks what its node knows of the destination. Such a refusal
// covers only this attempt, which is in no log. A resend with a record passes, since it is owed its first outcome.
//
// A link without an open delivery has no evidence of its own. The credits of other shards and the health of the destination's
// intended members only raise a suspicion, since the shard may serve on other nodes. A probe, which is a read, then decides.

import (
	"fmt"
	"math"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// probeSequence identifies the result of a probe.
	probeSequence = math.MaxUint64
	// probeTimeout allows for a detour through several relays.
	probeTimeout = 2 * linkStallTimeout
	// probeLifetime exceeds the router's timeout. A result is lost if its source shard has left the node.
	probeLifetime = 6 * time.Second
	// A write takes up to pathAllowanceRoundTrips in a shard whose nodes have just turned slow: one for a dial, and five for the call.
	pathAllowanceRoundTrips = 6
	// maxPathRoundTrip keeps the first answer after a long pause from excusing as long a silence.
	maxPathRoundTrip = time.Second
	// pathAllowanceLifetime limits the calls of Host.GetRoundTrip, which takes a lock of the router.
	pathAllowanceLifetime = 20 * time.Millisecond
)

// destinationState is what a node knows of a shard that it sends credits to.
type destinationState struct {
	answeredAt time.Duration
	// awaitedSince is the time of the first credit since answeredAt, and probedSince that of the first of consecutive probes, or zero.
	awaitedSince, probedSince time.Duration
	probeEndsAt               time.Duration
	credits                   admission.InFlight
	// pathAllowance is valid until pathAllowanceExpiresAt.
	pathAllowance, pathAllowanceExpiresAt time.Duration
}

func (e *Env) getDestination(id quorum.ShardID) *destinationState {
	if missingCount := int(id) + 1 - len(e.destinations); missingCount > 0 {
		e.destinations = append(e.destinations, make([]destinationState, missingCount)...)
	}
	return &e.destinations[id]
}

// getPathAllowance returns the part of a silence of the shard id that its node's latency explains. A slow node answers
// a ping several round trips before its first commit, and a dead one never does.
func (e *Env) getPathAllowance(id quorum.ShardID) time.Duration {
	state := e.getDestination(id)
	if e.Now >= state.pathAllowanceExpiresAt {
		state.pathAllowance = pathAllowanceRoundTrips * min(e.Host.GetRoundTrip(id), maxPathRoundTrip)
		state.pathAllowanceExpiresAt = e.Now + pathAllowanceLifetime
	}
	return state.pathAllowance
}

func (d *destinationState) noteCredit(now time.Duration) {
	if d.awaitedSince == 0 {
		d.awaitedSince = now
	}
}

func (d *destinationState) noteResult(result *CreditResult, now time.Duration) {
	if result.status != command.StatusUnavailable && result.status != command.StatusUnknown {
		*d = destinationState{answeredAt: now, credits: d.credits}
	} else if result.Delivery.Sequence == probeSequence {
		d.probeEndsAt = now + admission.Interval
	}
}

// proposeChange proposes write, whose encoding is body, unless it must not debit. It returns false if write must wait.
func (s *Shard) proposeChange(admitted request, write *command.Command, body []byte) bool {
	if s.needsDecision(write, admitted.keyHash) {
		s.routeToDecision(admitted, write, body)
		return true
	}
	to := write.Transfer.Destination
	if write.Kind == command.Capture {
		to = s.machine.getPayments().FindCapturableDestination(write)
	}
	var refusal command.Result
	if len(to) > 0 && write.Kind != command.Void && write.ShardCount != 0 && int(write.ShardCount) == s.env.DataShardCount {
		refusal = s.checkDestination(to, s.getKindDelay(admitted, write.Kind))
	}
	switch {
	case refusal.Status == command.StatusOK || write.Kind == command.Transfer && s.machine.getOutcomes().HasRecord(write, command.PeekCheck(body)):
		s.proposeWrite(admitted, body)
	// Most probes end before their caller need retry.
	case refusal.Refusal == command.RefusalNone && s.env.Now-admitted.receivedAt < replica.QueueTimeout/2:
		return false
	default:
		s.fail(admitted, refusal.Status, refusal.Refusal, refusal.Message)
	}
	return true
}

// checkDestination returns the refusal of a debit for the key to, or the zero Result. Its credit may wait for delay.
func (s *Shard) checkDestination(to []byte, delay time.Duration) command.Result {
	toHash := command.HashKey(to)
	id := command.FindDataShard(toHash, s.env.DataShardCount)
	switch {
	case s.deliveries.reservedCounts[toHash] >= maxReservedDeliveries:
		var refusal command.Result
		ledger.RefuseReserved(&refusal)
		return refusal
	case s.isLinkOverloaded(id) || s.env.exceedsTransitDelay(id, delay):
		return command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull, Message: "the shard of `to` is overloaded: too many credits wait for it"}
	case id == s.GetShard() || s.deliveries.hasOpenDelivery(id) || !s.isDestinationSuspect(id):
		return command.Result{}
	}
	refusal := command.Result{Status: command.StatusUnavailable, Message: fmt.Sprintf("shard %d, which has the key `to`, answers no read, so this attempt moved nothing", id)}
	if s.probeDestination(id, to) > probeTimeout+4*s.replica.GetLatency(quorum.Write)+s.env.getPathAllowance(id) {
		refusal.Refusal = command.RefusalDestinationUnavailable // which ends a router's retries
	}
	return refusal
}

// isLinkOverloaded is true for a link that would be stalled, but whose credits wait behind those of other shards.
func (s *Shard) isLinkOverloaded(id quorum.ShardID) bool {
	return s.deliveries.hasOpenDelivery(id) && !s.isLinkStalled(id) && s.isSilentSince(id, s.deliveries.links.FindEnd(id).progressAt)
}

func (s *Shard) isDestinationSuspect(id quorum.ShardID) bool {
	state := s.env.getDestination(id)
	if state.awaitedSince != 0 && s.isSilentSince(id, state.awaitedSince) {
		return true
	}
	downSince, isDown := s.env.Host.FindMajorityLoss(id)
	suspectSince := downSince + linkStallTimeout/2
	return isDown && state.answeredAt < suspectSince && suspectSince <= s.env.Now
}

// probeDestination keeps a read of key in flight, and returns for how long none has been answered.
func (s *Shard) probeDestination(id quorum.ShardID, key []byte) time.Duration {
	state, now := s.env.getDestination(id), s.env.Now
	if state.probedSince == 0 || now-state.probeEndsAt > linkStallTimeout {
		state.probedSince = now
	}
	if now >= state.probeEndsAt {
		state.probeEndsAt = now + probeLifetime
		s.env.noteCreditSend(id)
		s.env.credit = command.Command{Kind: command.Get, Key: key}
		s.env.credit.Credit.Delivery = command.Delivery{Peer: s.GetShard(), Sequence: probeSequence}
		s.env.Host.SendCredit(id, &s.env.credit)
	}
	return now - state.probedSince
}
