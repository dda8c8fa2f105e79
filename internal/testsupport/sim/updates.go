package sim

import (
	"math"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// startUpdate takes a turn as Client.Update does, and then increments the base, declines, or abandons the turn.
func (c *cluster) startUpdate(r *routerHost, target *key, step command.TurnStep) {
	c.callRouter(r, c.newOperation(target, command.Command{Kind: command.Turn, Turn: command.TurnArguments{Step: step}}), 2*time.Second, func(result *command.Result) {
		switch {
		case c.areClientsStopped || !result.Status.IsDefinite() || step == command.TurnEnd || c.drawPercent(5):
		case result.Status == command.StatusRejected:
			c.startUpdate(r, target, command.TurnWait)
		case c.drawPercent(10):
			c.startUpdate(r, target, command.TurnEnd)
		default:
			if result.Status == command.StatusOK && result.Version == 0 {
				c.count("update from an unapplied value")
			}
			put := command.Command{Kind: command.Put, Value: strconv.AppendInt(nil, extractOutcome(command.Get, result).balance+1, 10)}
			put.SetBase(result.Value, result.Status == command.StatusOK)
			c.callWithResends(r, c.newOperation(target, put))
		}
	})
}

// isBaseRead reports whether the answer to o is only a guess, which promises nothing.
func (o *operation) isBaseRead() bool {
	return o.command.Kind == command.Turn && o.command.Turn.Step != command.TurnEnd
}

// translateDigest gives a Put, as it commits, the version condition that its digest amounts to. The key model knows only versions.
func (o *operation) translateDigest(committed *command.Command) {
	if !committed.HasExpectedDigest() {
		return
	}
	state := o.key.getState()
	if state.Version == 0 || command.DigestValue(strconv.AppendInt(nil, state.Value, 10)) != committed.Condition.ExpectedDigest {
		state.Version = math.MaxUint64
	}
	o.command.Condition.ExpectedVersion, committed.Condition.ExpectedVersion = state.Version, state.Version
}
