package core

import "sync"

// spinAttempts is about 20 µs, many times any critical section of a spinMutex.
const spinAttempts = 20_000

// spinMutex spins for longer than sync.Mutex before it parks. Once a parked waiter has waited
// 1 ms, sync.Mutex passes the lock on at every unlock, at one thread wake-up each. A busy
// client then never recovered from one preempted owner: see journal/event-loop.md.
type spinMutex struct{ sync.Mutex }

func (m *spinMutex) Lock() {
	for range spinAttempts {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
