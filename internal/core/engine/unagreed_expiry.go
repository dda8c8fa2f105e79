package engine

// A process that starts while half of its peers are dead never gets an agreed time. The clocks that answer may
// all be wrong, so it drops an outcome only once it has also seen it stored for the retention by its monotonic clock.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// expiryCandidate is the number of a led shard's outcomes below horizonMs, at countedAt.
type expiryCandidate struct {
	horizonMs, outcomeCount int64
	countedAt               time.Duration
}

// expireWithoutAgreedTime drops the outcomes of the candidate if none has joined them within the retention.
func (e *Engine) expireWithoutAgreedTime(target *hostedShard) {
	id, now, retention := target.GetShard(), e.now.Monotonic, target.GetRequestRetention()
	candidate := e.clock.expiryCandidates[id]
	if candidate.outcomeCount > 0 && now-candidate.countedAt < retention {
		return
	}
	limitMs := now.Milliseconds() + e.clock.offsetMs - retention.Milliseconds()
	if candidate.outcomeCount > 0 && target.CountOutcomesBefore(candidate.horizonMs) == candidate.outcomeCount {
		target.ExpireOutcomes(min(candidate.horizonMs, limitMs))
		delete(e.clock.expiryCandidates, id)
		return
	}
	if e.clock.expiryCandidates == nil {
		e.clock.expiryCandidates = map[quorum.ShardID]expiryCandidate{}
	}
	e.clock.expiryCandidates[id] = expiryCandidate{limitMs, target.CountOutcomesBefore(limitMs), now}
}
