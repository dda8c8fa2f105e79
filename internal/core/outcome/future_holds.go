package outcome

// The expiry of protocol version 4, whose generations do not know the timestamps of their records.
//
// The horizon of forgotten keys covers a closed hold only if its request ID was at most MaxRequestIDLead ahead of the seal's wall time.
// Clocks that were ahead and are then corrected break that. So a seal also has a bound on the applied request IDs, if that is further ahead.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// expireByWallTime is expireGenerations before protocol version 5.
func (g *generations) expireByWallTime(advance *command.AdvanceArguments, clockMs int64) {
	for clockMs >= g.getExpiryDeadlineMs(advance.RetentionMs) {
		// Either reading of the wall clock may have been behind, so the later one counts.
		sealedAtMs := max(g.seals[0].unixMs, advance.UnixMs-advance.RetentionMs)
		g.horizonMs = max(g.horizonMs, ComputeIdempotencyHorizonMs(sealedAtMs, advance.RetentionMs))
		g.futureRequestHorizonMs = max(g.futureRequestHorizonMs, omitCoveredHorizon(g.seals[0].futureRequestHorizonMs, g.horizonMs))
		g.removeOldestSeal()
	}
}

// boundUndatedHolds is part of the conversion to protocol version 5. The records of the holds that are closed by
// then have no timestamp, and before version 4 no bound either, so the highest applied request ID bounds them all.
func (s *State) boundUndatedHolds() {
	latestMs := s.getLatestRequestMs()
	if latestMs != 0 {
		s.idempotency.futureRequestHorizonMs = max(s.idempotency.futureRequestHorizonMs, latestMs+bucketWidthMs)
	}
}

// findFutureRequestHorizonMs returns a time after every applied request ID, or 0 if the wall time of advance covers them.
func (s *State) findFutureRequestHorizonMs(advance *command.AdvanceArguments) int64 {
	if !advance.GetWallTime().TracksRequestIDs {
		return 0
	}
	return omitCoveredHorizon(s.getLatestRequestMs()+bucketWidthMs, advance.UnixMs)
}

// omitCoveredHorizon returns requestHorizonMs, or 0 if it is at most MaxRequestIDLead after unixMs.
func omitCoveredHorizon(requestHorizonMs, unixMs int64) int64 {
	if requestHorizonMs-command.MaxRequestIDLead.Milliseconds() <= unixMs {
		return 0
	}
	return requestHorizonMs
}

// MayHaveForgottenClosing reports whether the closing of a hold whose request ID has the timestamp RequestMs may have expired.
func (s *State) MayHaveForgottenClosing(requestMs int64) bool {
	g := &s.idempotency
	if s.legacy == nil {
		return requestMs < max(g.sentHorizonMs, g.futureRequestHorizonMs)
	}
	return requestMs-command.MaxRequestIDLead.Milliseconds() < g.horizonMs || requestMs < g.futureRequestHorizonMs
}

func (g *generations) hasFutureRequestIDs() bool {
	return g.futureRequestHorizonMs != 0 || slices.ContainsFunc(g.seals, func(seal generationSeal) bool { return seal.futureRequestHorizonMs != 0 })
}

func (g *generations) encodeFutureRequestHorizons() []byte {
	encoded := binary.AppendVarint(nil, g.futureRequestHorizonMs)
	for _, seal := range g.seals {
		encoded = binary.AppendVarint(encoded, seal.futureRequestHorizonMs)
	}
	return encoded
}

// readFutureRequestHorizons follows the clock section, which has the seals.
func (g *generations) readFutureRequestHorizons(fields *codec.Reader) {
	g.futureRequestHorizonMs = fields.Varint()
	for index := range g.seals {
		g.seals[index].futureRequestHorizonMs = fields.Varint()
	}
}
