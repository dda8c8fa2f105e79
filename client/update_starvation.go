package client

// A function that outlasts the longest turn commits only if nobody changes its key meanwhile. One rejection does not
// show that this is hopeless, since the key may change only now and then. So the merger then samples the key.

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// A call is refused if its key changes in each of changeSampleCount intervals of 1/sampleIntervalDivisor of its function's
	// duration. If a further attempt would succeed once in 20, that happens once in 800.
	changeSampleCount     = 5
	sampleIntervalDivisor = 10
	maxSampleInterval     = 200 * time.Millisecond
)

func (u *updateCall) outlastsTurn() bool { return u.functionDuration > command.MaxTurnDuration }

// refuseStarvedCalls follows the rejection of a write. It ends the calls that no turn can protect from the key's other writes.
func (m *updateMerger) refuseStarvedCalls() {
	index := slices.IndexFunc(m.batch, func(call *updateCall) bool { return call.outlastsTurn() && !call.hasEnded() })
	if index < 0 {
		return
	}
	slow := m.batch[index]
	if m.isKeyChangingOften(slow) {
		slow.fail(&Error{Class: ErrResourceExhausted, Reason: "update_too_slow", Message: fmt.Sprintf(
			"the update function took %v, a turn lasts at most %v, and other writes keep changing the key: do the slow work outside the function, or use Add",
			slow.functionDuration.Round(time.Millisecond), command.MaxTurnDuration)})
	}
}

// isKeyChangingOften returns false at the first interval without a change, and if a read fails.
func (m *updateMerger) isKeyChangingOften(slow *updateCall) bool {
	ctx, cancel := m.buildContext()
	defer cancel()
	interval := min(slow.functionDuration/sampleIntervalDivisor, maxSampleInterval)
	version := m.base.Version
	for range changeSampleCount {
		if !timeutil.Sleep(ctx, interval) {
			return false
		}
		entry, err := m.client.Get(ctx, m.key)
		if err != nil || entry.Version == version {
			return false
		}
		version = entry.Version
	}
	return true
}
