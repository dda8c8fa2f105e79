package outcome

// From protocol version 5, what the idempotency table forgets is bounded by the identities' own timestamps: that of a
// request ID, or the first_sent_at of an idempotency key. Each generation knows the latest one among its records.
//
// Invariant: the timestamp of every removed record is below sentHorizonMs, which only rises. So an identity without
// a record is new if its timestamp is at least sentHorizonMs, and is refused otherwise. No clock enters that rule.
// Clocks only decide when a generation expires, so a wrong one costs memory or an explicit refusal.
//
// An idempotency key that was written without first_sent_at is undated. Its resend cannot be told from a new write
// once it is forgotten. Only a request that names a time for it depends on a clock: see horizonMs and retireGeneration.

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// These are part of the state machine: replicas with other values would diverge.
const (
	// maxDeferredGenerations exceeds what a restore and one retention of wrong clocks defer together.
	maxDeferredGenerations = 3 * generationsPerRetention
	// rechecksPerRetention is how often the wall clock is consulted for a deferred generation or an open horizon.
	rechecksPerRetention = 8
)

// sentTimes describes the timestamps of the records of one generation.
type sentTimes struct {
	// latestMs is the highest one, or 0.
	latestMs int64
	// isDated means that no record is undated. It is false for records from before protocol version 5, or from a backup.
	isDated bool
}

// deferredGeneration has outlived the retention on the shard's clock, but has a timestamp that has not on the wall
// clock. Removing it would raise the horizon above the timestamps of new writes. Later generations expire past it.
type deferredGeneration struct {
	number       uint16
	latestSentMs int64
}

// sentHorizon is the part of generations that protocol version 5 added. It is zero before that.
type sentHorizon struct {
	sentHorizonMs int64
	// unsealed describes the current generation, if hasUnsealed.
	unsealed sentTimes
	// deferred is replaced and never modified, so views share it.
	deferred []deferredGeneration
	// isHorizonOpen means that undated records were removed while the wall time was unknown, so that horizonMs is
	// too low. openSealMs is then the seal of the newest of them, on the shard's clock.
	isHorizonOpen bool
	openSealMs    int64
	// recheckMs is the shard's clock at which an Advance is due for deferred or isHorizonOpen, or 0 if neither needs one.
	recheckMs int64
}

// recordSentTime precedes the addition of the record of digest to the current generation.
func (g *generations) recordSentTime(digest *Digest) {
	if !g.hasUnsealed {
		g.unsealed.isDated = true
	}
	// A closing expires together with the record of its hold, which has the timestamp.
	if digest.check&closingMark != 0 {
		return
	}
	identityMs := digest.getIdentityMs()
	g.unsealed.latestMs = max(g.unsealed.latestMs, identityMs)
	if identityMs == 0 && digest.check&idempotencyKeyMark != 0 {
		g.unsealed.isDated = false
	}
}

func (h *sentHorizon) isDeferred(generation uint16) bool {
	return slices.ContainsFunc(h.deferred, func(deferred deferredGeneration) bool { return deferred.number == generation })
}

// retireGeneration handles the end of the retention of seal, the oldest one, on the shard's clock.
// limitMs is the wall time less the retention.
func (g *generations) retireGeneration(seal generationSeal, advance *command.AdvanceArguments, limitMs int64) {
	// A caller may name any time up to the arrival of its write, even one that the write itself did not carry.
	arrivalMs := min(seal.unixMs, limitMs)
	if !seal.sent.isDated && advance.UnixMs != 0 {
		// A restored seal has no wall time. As for a Resolve, the caller's clock may have been ahead.
		arrivalMs = ComputeIdempotencyHorizonMs(cmp.Or(arrivalMs, limitMs), advance.RetentionMs)
	}
	g.sentHorizonMs = max(g.sentHorizonMs, arrivalMs)
	if seal.sent.latestMs != 0 {
		number := g.current - uint16(len(g.seals))
		g.deferred = append(slices.Clip(g.deferred), deferredGeneration{number, seal.sent.latestMs})
	}
}

// releaseDeferred expires the deferred generations whose timestamps are below limitMs, and those beyond the maximum count.
func (g *generations) releaseDeferred(limitMs int64) {
	for len(g.deferred) > 0 {
		earliest := slices.MinFunc(g.deferred, func(a, b deferredGeneration) int { return cmp.Compare(a.latestSentMs, b.latestSentMs) })
		if earliest.latestSentMs > limitMs && len(g.deferred) <= maxDeferredGenerations {
			return
		}
		g.sentHorizonMs = max(g.sentHorizonMs, earliest.latestSentMs+1)
		g.deferred = slices.DeleteFunc(slices.Clone(g.deferred), func(other deferredGeneration) bool { return other == earliest })
		g.needsSweep = true
	}
	g.deferred = nil
}

// expireGenerations ends the retention of the generations that are due. clockMs is the shard's clock after advance.
func (g *generations) expireGenerations(advance *command.AdvanceArguments, clockMs int64) {
	// advance.UnixMs is 0 unless the clocks agree. The estimate is enough to time an expiry, but not to date a record.
	limitMs := cmp.Or(advance.UnixMs, advance.GetWallTime().UnixMs) - advance.RetentionMs
	for clockMs >= g.getExpiryDeadlineMs(advance.RetentionMs) {
		seal := g.seals[0]
		g.retireGeneration(seal, advance, limitMs)
		if !seal.sent.isDated {
			g.horizonMs = max(g.horizonMs, ComputeIdempotencyHorizonMs(seal.unixMs, advance.RetentionMs))
			g.isHorizonOpen = true
			g.openSealMs = seal.clockMs
		}
		g.removeOldestSeal()
	}
	g.releaseDeferred(limitMs)
	// Either reading of the wall clock may have been behind, so this one counts too. The shard's clock never gains time.
	if g.isHorizonOpen && advance.UnixMs != 0 {
		sealedAtMs := advance.UnixMs - (clockMs - g.openSealMs)
		g.horizonMs = max(g.horizonMs, ComputeIdempotencyHorizonMs(sealedAtMs, advance.RetentionMs))
		g.isHorizonOpen = false
		g.openSealMs = 0
	}
	g.recheckMs = 0
	if g.isHorizonOpen || len(g.deferred) > 0 {
		g.recheckMs = clockMs + max(advance.RetentionMs/rechecksPerRetention, 1)
	}
}

// mayHaveForgottenKey reports whether an idempotency key that was first sent at firstSentMs may have had a record
// that is gone. The write itself may have been undated.
func (g *generations) mayHaveForgottenKey(firstSentMs int64) bool {
	return g.isHorizonOpen || max(firstSentMs, 0) < max(g.horizonMs, g.sentHorizonMs)
}

// RefuseForgottenKey reports whether a write without a record has a first_sent_at below the horizon, and then sets *result.
func (s *State) RefuseForgottenKey(digest *Digest, result *command.Result) bool {
	if digest.FirstSentMs == 0 || digest.FirstSentMs >= s.idempotency.sentHorizonMs {
		return false
	}
	result.SetError(command.StatusExpired, "first_sent_at is older than idempotency_retention, and idempotency_key has no record; "+
		"an earlier attempt may have been applied, so reconcile it by reading")
	return true
}

// findLatestSentMs returns the highest timestamp of a record that is not removed, or 0.
func (g *generations) findLatestSentMs() int64 {
	latestMs := g.unsealed.latestMs
	for _, seal := range g.seals {
		latestMs = max(latestMs, seal.sent.latestMs)
	}
	for _, deferred := range g.deferred {
		latestMs = max(latestMs, deferred.latestSentMs)
	}
	return latestMs
}

func (t sentTimes) appendTo(dst []byte) []byte {
	return codec.AppendBool(binary.AppendVarint(dst, t.latestMs), t.isDated)
}

func readSentTimes(fields *codec.Reader) sentTimes {
	return sentTimes{latestMs: fields.Varint(), isDated: fields.Bool()}
}

// encodeSentHorizon returns the payload of stateformat.SentHorizonSection, or nil if all its fields are zero.
func (g *generations) encodeSentHorizon() []byte {
	encoded := codec.AppendBool(nil, g.isHorizonOpen)
	for _, field := range [...]int64{g.sentHorizonMs, g.openSealMs, g.recheckMs} {
		encoded = binary.AppendVarint(encoded, field)
	}
	encoded = g.unsealed.appendTo(encoded)
	for _, seal := range g.seals {
		encoded = seal.sent.appendTo(encoded)
	}
	for _, deferred := range g.deferred {
		encoded = binary.AppendVarint(binary.AppendUvarint(encoded, uint64(deferred.number)), deferred.latestSentMs)
	}
	if slices.Max(encoded) == 0 {
		return nil
	}
	return encoded
}

// readSentHorizon follows the clock section, which has the seals.
func (g *generations) readSentHorizon(fields *codec.Reader) {
	g.isHorizonOpen = fields.Bool()
	g.sentHorizonMs = fields.Varint()
	g.openSealMs = fields.Varint()
	g.recheckMs = fields.Varint()
	g.unsealed = readSentTimes(fields)
	for index := range g.seals {
		g.seals[index].sent = readSentTimes(fields)
	}
	for fields.Len() > 0 {
		g.deferred = append(g.deferred, deferredGeneration{uint16(fields.Count(math.MaxUint16)), fields.Varint()})
	}
}
