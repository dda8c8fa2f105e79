package core

// A process without enough CPU time reads its connections late, so its nodes look silent and its operations overdue. The
// pings, copies and polls that follow would take the rest of its time. So a router whose ticks stay late blames itself:
// it treats its responsive nodes as busy, and looks at waiting operations less often.

import "time"

// pollsPerLateness is the multiple of a tick's lateness for which a starved router leaves a waiting operation alone.
const pollsPerLateness = 4

// starvationMeter follows the lateness of ticks.
type starvationMeter struct {
	// Tick owns nextTickAt and previousLateness.
	nextTickAt, previousLateness time.Duration
	// lateness is zero unless two ticks in a row were late. A single one is a pause.
	lateness atomicDuration
}

// noteTick returns the lateness of the tick at now.
func (m *starvationMeter) noteTick(now time.Duration) time.Duration {
	lateness := now - m.nextTickAt
	sustained := min(lateness, m.previousLateness)
	if sustained <= maxTickLateness {
		sustained = 0
	}
	if sustained != m.lateness.Load() {
		m.lateness.Store(sustained)
	}
	m.previousLateness = lateness
	if m.nextTickAt == 0 {
		m.previousLateness = 0
	}
	return lateness
}

func (m *starvationMeter) isStarved() bool { return m.lateness.Load() != 0 }

// getPollDelay returns the shortest wait of an operation that may yet be answered.
func (m *starvationMeter) getPollDelay() time.Duration { return pollsPerLateness * m.lateness.Load() }
