package sim

// Clients list periods that have only just ended, at any replica. The page must start with the key's last change of
// the period, and no change that commits later may belong to the period.

import (
	"slices"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
)

func (c *cluster) listPeriod(target *key) {
	endMs := c.readClientClockMs() + pick[int64](c.random, -1000, -1, 0, 0, 2)
	// Below this version a leader's slower clock can date a change in a listed period.
	isClosedByLog := target.shard.store.GetVersion() >= protocol.Version6
	request := command.ListChangesArguments{Limit: 1, EndMs: endMs}
	c.sendHistoryRead(target, request.BuildCommand(target.name), false, func(result *command.Result) {
		if result.Status == command.StatusOK && c.canClosePeriods() && (isClosedByLog || !c.hasClockJumped) {
			c.checkPeriod(target, endMs, result.Value)
			if isClosedByLog {
				target.shard.listedEndMs = max(target.shard.listedEndMs, endMs)
			}
		}
	})
}

// canClosePeriods is false once two clocks may have differed by more than history.MaxClockStepMs.
func (c *cluster) canClosePeriods() bool { return 2*c.clockJumpSumMs < history.MaxClockStepMs }

func (c *cluster) checkPeriod(target *key, endMs int64, encoded []byte) {
	page, err := command.DecodeChangePage(encoded)
	requireNoError("decode a page", err)
	c.count("history: period")
	for _, record := range slices.Backward(target.records) {
		if record.TimeMs >= endMs {
			continue
		}
		isMissing := len(page.Changes) == 0 && page.Next.IsZero() && record.Position > target.shard.store.GetHistory().GetStart().Position
		if isMissing || len(page.Changes) > 0 && !record.isListedAs(&page.Changes[0]) {
			failf("the period of %s until %d has %+v, expected the record %+v", target.name, endMs, page.Changes, record.Record)
		}
		return
	}
}

func (o *shardOracle) checkClosedPeriod(added []*loggedChange) {
	for _, record := range added {
		if record.TimeMs < o.listedEndMs && o.cluster.canClosePeriods() {
			failf("shard %d: the record %+v is in a period until %d that a client has already listed", o.id, record.Record, o.listedEndMs)
		}
	}
}
