package loadgen

import "time"

// Causes of failure, apart from the names of error statuses.
const (
	failureTimeout = "timeout"
	// FailureConflictTimeout is a compare-and-set that was answered promptly and lost every race until its timeout.
	FailureConflictTimeout = "conflict_timeout"
	// FailureOverflow is an operation that was never sent, because the generator was late or had too many in flight.
	FailureOverflow    = "generator_overflow"
	failureWrongAnswer = "wrong_answer"
	failureBatchRead   = "batch_read_error"
	failureUpdate      = "update_error"
)

// minContendedRetryCount is reached only by conflicts, since a write is seldom unknown before its timeout.
const minContendedRetryCount = 3

// isStarvedByConflicts reports that the timeout was used up by requests of at most a tenth of it each,
// which only conflicts can cause. The deadline cuts the last one short, with a status that depends on the store.
func (o *operation) isStarvedByConflicts(now time.Duration) bool {
	longestStep := max(o.longestStep, now-o.call.time)
	return o.payment.amount == 0 && longestStep <= o.generator.config.Timeout/10 && now+longestStep >= o.getDeadline()
}

// record counts the operation once. A failure enters the histogram at no less
// than the timeout, so that quick refusals cannot improve a percentile.
func (o *operation) record(now time.Duration, failure string) {
	if o.isRecorded {
		return
	}
	o.isRecorded = true
	g, latency := o.generator, now-o.intended
	if failure == "" && latency > g.config.Timeout {
		failure = failureTimeout
	}
	isTimedOut := failure != "" && latency >= g.config.Timeout-g.config.Timeout/10
	if failure != "" {
		if !g.hasErrors.Load() { // a store for each refusal would contend for the cache line
			g.hasErrors.Store(true)
		}
		latency = max(latency, g.config.Timeout)
		if failure != failureWrongAnswer && o.isStarvedByConflicts(now) {
			failure = FailureConflictTimeout
		}
	}
	if g.config.OnOutcome != nil {
		isContended := failure == FailureConflictTimeout || isTimedOut && o.payment.amount == 0 && !o.isHot && o.retryCount >= minContendedRetryCount
		outcome := Outcome{o.started - g.recorder.start, now - g.recorder.start, failure, isContended, isTimedOut, o.class != classRead, -1}
		if o.isHot {
			outcome.HotClientIndex = o.sequence % len(g.config.HotStores)
		}
		g.config.OnOutcome(outcome)
		return
	}
	g.recorder.record(sample{o.class, o.intended, now, latency, failure})
	if o.isHot && failure == "" && o.intended >= g.recorder.start {
		g.hotSuccessCounts[o.sequence%len(g.hotSuccessCounts)].Add(1)
	}
}
