package engine

// The health monitor needs many frames for a verdict. A probe asks one question, at once and for all
// shards: does this peer answer now? Its RPC ID is its send time, so an answer that was
// delayed cannot pass for a fresh one. A peer is stalled from the stall timeout until a timely answer.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// probeRetryInterval replaces a probe that a reset connection has lost.
const probeRetryInterval = 100 * time.Millisecond

// probe is the state of the probes to one peer.
type probe struct {
	state replica.ProbeState
	// startedAt is the first probe since the last timely answer, advanced by this node's own pauses.
	startedAt, sentAt, answeredAt time.Duration
	// replyDueAt is when the first request since the peer's last frame should be answered; 0 if there is none.
	replyDueAt time.Duration
	timeout    stallTimeout
}

// probePeer implements replica.Node.Probe.
func (e *Engine) probePeer(id quorum.NodeID, since time.Duration) replica.ProbeState {
	target := e.findPeer(id)
	if target == nil || !e.env.FastTakeover {
		return replica.ProbeAnswered
	}
	if p := &target.probe; p.state == replica.ProbeAnswered && p.answeredAt < since {
		p.state, p.startedAt = replica.ProbePending, e.now.Monotonic
		if p.replyDueAt != 0 {
			// The silence so far counts, but the probe itself gets at least half the timeout.
			p.startedAt -= min(max(p.startedAt-p.replyDueAt, 0), p.timeout.get()/2)
		}
		if p.getDeadline() <= e.now.Monotonic {
			p.state = replica.ProbeLate
		}
		e.probedPeers = append(e.probedPeers, target)
		e.sendProbe(target)
	}
	return target.probe.state
}

// noteRequest records that message, if it is an urgent request, obliges target to send a frame.
func (target *peer) noteRequest(message *replica.Message, now time.Duration) {
	switch {
	case target.probe.replyDueAt != 0 || !message.Urgent:
	case message.Kind == replica.ReadRequest || message.Kind == replica.SharedReadRequest:
		target.probe.replyDueAt = now
	case message.Kind == replica.Append:
		target.probe.replyDueAt = now + target.health.Flush
	}
}

func (e *Engine) sendProbe(target *peer) {
	now := e.now.Monotonic
	target.probe.sentAt = now
	e.counters.Probes++
	e.queueProbeMessage(target, replica.Message{RPCID: e.bootID + uint64(now)})
}

func (e *Engine) queueProbeMessage(target *peer, message replica.Message) {
	message.Kind, message.Urgent = replica.Probe, true
	target.messages, target.isUrgent = message.AppendTo(target.messages), true
}

func (e *Engine) handleProbeMessage(sender *peer, message *replica.Message) {
	now, p := e.now.Monotonic, &sender.probe
	switch sentAt := time.Duration(message.RPCID - e.bootID); {
	case !message.Accepted:
		e.queueProbeMessage(sender, replica.Message{RPCID: message.RPCID, Accepted: true})
	case p.state == replica.ProbeAnswered || sentAt < 0 || sentAt > p.sentAt:
	case now-sentAt <= p.timeout.get() || p.state != replica.ProbeStalled:
		p.answeredAt = now
		e.setProbeState(sender, replica.ProbeAnswered)
	case sentAt == p.sentAt:
		e.sendProbe(sender)
	}
}

func (e *Engine) setProbeState(target *peer, state replica.ProbeState) {
	if isStalled := state == replica.ProbeStalled; isStalled != target.health.Stalled {
		target.health.Stalled = isStalled
		e.env.HealthEpoch++
		if isStalled {
			e.counters.Stalls++
		}
	}
	target.probe.state = state
	e.fastTickAt = 0 // the shards that wait for this peer act in this iteration
}

// advanceProbes runs after the iteration's frames have been read. pause is the time
// by which this iteration is later than the engine asked for, which says nothing about a peer.
func (e *Engine) advanceProbes(pause time.Duration) {
	now, remaining := e.now.Monotonic, e.probedPeers[:0]
	for index, target := range e.probedPeers {
		p := &target.probe
		if p.state == replica.ProbeAnswered || e.findPeer(target.id) != target || slices.Contains(e.probedPeers[index+1:], target) {
			continue
		}
		remaining = append(remaining, target)
		if pause > p.timeout.get()/2 {
			p.startedAt = min(p.startedAt+pause, now)
		}
		if p.state != replica.ProbeStalled && now >= p.getDeadline() {
			state := replica.ProbeLate
			if now-p.startedAt >= p.timeout.get() {
				state = replica.ProbeStalled
			}
			e.setProbeState(target, state)
		}
		if now-p.sentAt >= max(probeRetryInterval, p.timeout.get()) {
			e.sendProbe(target)
		}
	}
	clear(e.probedPeers[len(remaining):])
	e.probedPeers = remaining
}

// getDeadline returns when a pending probe becomes late, or a late one stalled.
func (p *probe) getDeadline() time.Duration {
	if p.state == replica.ProbePending {
		return p.startedAt + p.timeout.get()/2
	}
	return p.startedAt + p.timeout.get()
}

// limitToProbeDeadlines returns deadline, or the earlier time at which a probe changes its state.
func (e *Engine) limitToProbeDeadlines(deadline time.Duration) time.Duration {
	for _, target := range e.probedPeers {
		if p := &target.probe; p.state == replica.ProbePending || p.state == replica.ProbeLate {
			deadline = min(deadline, p.getDeadline())
		}
	}
	return deadline
}
