package creditchannel

import (
	"cmp"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// These follow the router's rules for a write, so that a stalled leader is replaced as soon as without the channel.
const (
	// initialLatency applies before a peer's first answer.
	initialLatency = 5 * time.Millisecond
	silenceMargin  = 500 * time.Microsecond
	overdueMargin  = 8 * time.Millisecond
	// maxLatency keeps the answers after a long pause, or to an earlier process, from excusing the next stall.
	maxLatency = time.Second
	// peerLifetime outlasts a gap in a busy node's credits.
	peerLifetime = time.Minute
)

// peer is the state for one node, which may be this one.
type peer struct {
	id quorum.NodeID
	// requests and responses wait for TakeMessages.
	requests, responses []byte
	// sentIDs is in the order of the sends. It starts with the oldest open attempt, and has some that have ended.
	sentIDs []uint64
	// latency and deviation are smoothed as for TCP's retransmission timeout. They are 0 before the first answer.
	latency, deviation time.Duration
	// answeredAt is the time of the latest response, and usedAt that of the latest request in either direction.
	answeredAt, usedAt time.Duration
	pausedUntil        time.Duration
}

func (p *peer) addRequest(request *command.SessionRequest, now time.Duration) {
	p.requests = request.AppendTo(p.requests)
	p.sentIDs = append(p.sentIDs, request.ID)
	p.usedAt = now
}

// noteResponse also counts a response that was overdue: the estimate could otherwise never follow a rising load.
func (p *peer) noteResponse(latency, now time.Duration) {
	p.pausedUntil = 0
	// The responses of one frame would agree with each other, and hide the deviation between frames.
	if p.answeredAt == now {
		return
	}
	p.answeredAt = now
	latency = min(latency, maxLatency, 4*p.getLatency()+overdueMargin)
	if p.latency == 0 {
		p.latency = max(latency, 1)
		p.deviation = latency / 2
	}
	p.deviation += ((latency - p.latency).Abs() - p.deviation) / 8
	p.latency += (latency - p.latency) / 8
}

func (p *peer) getLatency() time.Duration { return cmp.Or(p.latency, initialLatency) }

func (p *peer) getSilenceLimit() time.Duration { return p.getLatency() + 4*p.deviation + silenceMargin }

// getOverdueTime returns when a request that was sent at sentAt is overdue, if no further response arrives.
// Silence is a sharper sign than age: a busy node that is merely slow keeps answering.
func (p *peer) getOverdueTime(sentAt time.Duration) time.Duration {
	return min(max(sentAt, p.answeredAt)+p.getSilenceLimit(), sentAt+3*p.getLatency()+overdueMargin)
}

// noteOverdueRequest keeps new credits from waiting for a silent peer too.
func (p *peer) noteOverdueRequest(now time.Duration) {
	if now-p.answeredAt >= p.getSilenceLimit() {
		p.pausedUntil = now + pauseDuration
	}
}

func (p *peer) isUnused(now time.Duration) bool {
	return len(p.sentIDs) == 0 && len(p.responses) == 0 && now-p.usedAt > peerLifetime
}
