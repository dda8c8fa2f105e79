package legacy

// The horizon of forgotten keys covers a closed hold only if its request ID was at most MaxRequestIDLead ahead of the seal's wall time.
// Clocks that were ahead and are then corrected break that. So a seal also has a bound on the applied request IDs, if that is further ahead.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// GetFutureRequestHorizonMs returns a time after the request ID of every forgotten hold that the idempotency horizon does not cover.
func (t *Table) GetFutureRequestHorizonMs() int64 { return t.futureRequestHorizonMs }

// findFutureRequestHorizonMs returns a time after every applied request ID, or 0 if the wall time of advance covers them.
func (t *Table) findFutureRequestHorizonMs(advance *command.AdvanceArguments) int64 {
	if !advance.GetWallTime().TracksRequestIDs {
		return 0
	}
	return omitCoveredHorizon(t.Rules.Outcomes.GetAppliedRequestHorizonMs(), advance.UnixMs)
}

// omitCoveredHorizon returns requestHorizonMs, or 0 if it is at most MaxRequestIDLead after unixMs.
func omitCoveredHorizon(requestHorizonMs, unixMs int64) int64 {
	if requestHorizonMs-command.MaxRequestIDLead.Milliseconds() <= unixMs {
		return 0
	}
	return requestHorizonMs
}

// mayHaveForgottenClosing reports whether the closing of a hold whose request ID has the timestamp requestMs may have expired.
func (t *Table) mayHaveForgottenClosing(requestMs int64) bool {
	return requestMs-command.MaxRequestIDLead.Milliseconds() < t.Rules.Outcomes.GetIdempotencyHorizonMs() || requestMs < t.futureRequestHorizonMs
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
