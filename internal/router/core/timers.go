package core

import (
	"math"
	"time"
)

// timerBlockSize entries of partition.active share one lower bound of their wake times, so a tick passes over waiting operations without reading them.
const timerBlockSize = 64

type timerEntry struct {
	wakeAt time.Duration
	op     *operation
}

// setWakeTime is the only way to change wakeAt, or to move an entry.
func (p *partition) setWakeTime(op *operation, wakeAt time.Duration) {
	p.active[op.activeIndex] = timerEntry{wakeAt, op}
	block := op.activeIndex / timerBlockSize
	for block >= len(p.blockWakeTimes) {
		p.blockWakeTimes = append(p.blockWakeTimes, math.MaxInt64)
	}
	p.blockWakeTimes[block] = min(p.blockWakeTimes[block], wakeAt)
}

// advanceDueOperations runs backward like every loop over p.active, because a release moves the last entry.
func (p *partition) advanceDueOperations(now time.Duration) {
	for block := (len(p.active)+timerBlockSize-1)/timerBlockSize - 1; block >= 0; block-- {
		if p.blockWakeTimes[block] > now {
			continue
		}
		p.blockWakeTimes[block] = math.MaxInt64
		for index := min((block+1)*timerBlockSize, len(p.active)) - 1; index >= block*timerBlockSize; index-- {
			entry := p.active[index]
			if entry.wakeAt <= now {
				p.advance(entry.op, now)
			} else {
				p.blockWakeTimes[block] = min(p.blockWakeTimes[block], entry.wakeAt)
			}
		}
	}
}
