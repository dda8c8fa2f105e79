package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const maxViolationExamples = 10

// Violations counts wrong answers and keeps the first few.
type Violations struct {
	Count    int64
	Examples []string
}

func (v *Violations) add(format string, arguments ...any) {
	v.Count++
	if len(v.Examples) < maxViolationExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (v *Violations) merge(other Violations) {
	v.Count += other.Count
	v.Examples = append(v.Examples, other.Examples...)
	v.Examples = v.Examples[:min(len(v.Examples), maxViolationExamples)]
}

// keyState is what this generator knows of one key. One cache line access serves both fields.
type keyState struct {
	// version is the highest version in any answer so far.
	version atomic.Uint64
	// offset sums this generator's acknowledged deltas, starting, in its own
	// partition, from the loaded balance minus initialBalance. Summed over all
	// generators it is therefore the expected balance minus initialBalance.
	offset atomic.Int64
}

// ledger checks each answer against earlier ones and accumulates the expected balances.
type ledger struct {
	plan *Plan
	keys []keyState
	// origin anchors monotonic time to the wall clock, for histories.
	origin    time.Time
	histories map[int]*historyRecorder

	mutex      sync.Mutex
	violations Violations
	// missingKeys is Result.MissingKeys.
	missingKeys map[int]Violations
	// loadedAt is the end of this generator's load.
	loadedAt time.Time
	// excluded contains accounts that the workload must not touch; read-only after the load.
	excluded map[int]bool
	// unresolvedIndexes contains the keys whose balance is unknown, because the outcome of a write is.
	unresolvedIndexes sync.Map
}

func newLedger(plan *Plan, historyLimit int) *ledger {
	l := &ledger{
		plan: plan, keys: make([]keyState, plan.countIndexes()), origin: time.Now(),
		histories: map[int]*historyRecorder{}, excluded: map[int]bool{}, missingKeys: map[int]Violations{},
	}
	if index, found := plan.findAccount(plan.HotKey); found && plan.hasHotKey() {
		l.excluded[index] = true
	}
	if plan.Workload == Payments {
		return l // The answer to a transfer lacks the version of its credit, by which a history is ordered.
	}
	// The most popular accounts would produce gigabytes of history, so the sample starts below them.
	firstRank := min(plan.KeyCount/1000, 1000)
	permutation := newRankPermutation(plan.KeyCount)
	for rank := firstRank; rank < min(firstRank+plan.HistoryKeyCount, plan.KeyCount); rank++ {
		l.histories[permutation.mapRank(rank)] = &historyRecorder{limit: historyLimit}
	}
	// Callers merged by Update share one version, so they form no per-operation history.
	if plan.Workload == Merchant && plan.HotOperation != HotUpdate {
		l.histories[plan.KeyCount] = &historyRecorder{limit: historyLimit}
	}
	return l
}

func (l *ledger) getTime() time.Duration { return time.Since(l.origin) }

func (l *ledger) reportViolation(index int, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.violations.add("key %q: %s", l.plan.formatKey(index), fmt.Sprintf(format, arguments...))
}

// reportMissingKey records a read that did not find a loaded value. If no earlier answer
// had one, it is a violation only if the key's generator did load it, which a merge knows.
func (l *ledger) reportMissingKey(call invocation, format string, arguments ...any) {
	if call.minVersion > 0 {
		l.reportViolation(call.index, format, arguments...)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	owner := l.plan.findPartition(call.index)
	reads := l.missingKeys[owner]
	reads.add("key %q: %s", l.plan.formatKey(call.index), fmt.Sprintf(format, arguments...))
	l.missingKeys[owner] = reads
}

// invocation is the knowledge at the start of a request, against which its answer is checked.
type invocation struct {
	index      int
	minVersion uint64
	time       time.Duration
}

func (l *ledger) beginInvocation(index int, now time.Duration) invocation {
	return invocation{index, l.keys[index].version.Load(), now}
}

// checkRead validates the definite result of a Get and returns its balance.
func (l *ledger) checkRead(call invocation, result *command.Result) (balance int64, isValid bool) {
	balance, isOwned := l.plan.parseValue(call.index, result.Value)
	switch {
	case result.Status != command.StatusOK:
		l.reportMissingKey(call, "read returned status %v for a loaded key", result.Status)
	case !isOwned:
		l.reportMissingKey(call, "version %d contains a value that this run did not write", result.Version)
	case result.Version < call.minVersion:
		l.reportViolation(call.index, "stale read: version %d after version %d was observed", result.Version, call.minVersion)
	default:
		l.recordAnswer(call, result.Version, balance, 0)
		return balance, true
	}
	return 0, false
}

// recordWrite accounts for an acknowledged write of a nonzero delta.
func (l *ledger) recordWrite(call invocation, version uint64, balance, delta int64) {
	if version <= call.minVersion {
		l.reportViolation(call.index, "write created version %d after version %d was observed", version, call.minVersion)
	}
	l.keys[call.index].offset.Add(delta)
	l.recordAnswer(call, version, balance, delta)
}

// recordPayment accounts for one key's part in a payment. Its version is unknown, but above every earlier one.
func (l *ledger) recordPayment(call invocation, delta int64) {
	if delta != 0 {
		l.recordWrite(call, call.minVersion+1, 0, delta)
	}
}

func (l *ledger) recordAnswer(call invocation, version uint64, balance, delta int64) {
	// Most reads return minVersion, and need not miss the cache for the key's state again.
	known := &l.keys[call.index].version
	for current := call.minVersion; current < version && !known.CompareAndSwap(current, version); {
		current = known.Load()
	}
	if history := l.histories[call.index]; history != nil {
		originMicros := l.origin.UnixMicro()
		history.appendEntry(HistoryEntry{
			CallMicros: originMicros + call.time.Microseconds(), ReturnMicros: originMicros + l.getTime().Microseconds(),
			Version: version, Balance: balance, Delta: delta,
		})
	}
}

func (l *ledger) copyViolations() (violations Violations, missingKeys map[int]Violations) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Violations{l.violations.Count, slices.Clone(l.violations.Examples)}, maps.Clone(l.missingKeys)
}
