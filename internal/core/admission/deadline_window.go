package admission

import "time"

const (
	// MaxShortTimeout is the longest timeout that a DeadlineWindow is for. The bounded queues keep a busy node's writes within a
	// longer one, so only a slow quorum misses that, and fewer writes would not be faster.
	MaxShortTimeout = time.Second
	// A period ends after minDeadlinePeriod once it has minPeriodAnswers, and otherwise after maxDeadlinePeriod.
	minDeadlinePeriod = Interval / 2
	maxDeadlinePeriod = 2 * Interval
	minPeriodAnswers  = 16
	// An answer is late after lateTimeoutShare of its timeout. A period is late if over 1/lateAnswerDivisor of its answers are,
	// which exceeds the share of one slow node.
	lateTimeoutShare  = 0.75
	lateAnswerDivisor = 4
	// After a late period, the admitted writes take targetTimeoutShare of their timeout at that period's throughput.
	targetTimeoutShare = 0.5
	// Other periods enlarge the window, slowly if as many answers exceed that target. It opens after deadlineOpenDelay without a refusal.
	fastGrowthFactor  = 1.25
	slowGrowthFactor  = 1.03
	deadlineOpenDelay = 10 * Interval
	// minDeadlineWindow keeps enough writes in flight to measure.
	minDeadlineWindow = 32
)

// DeadlineWindow limits a node's unanswered writes with a short timeout, once they finish too late for their callers.
// A saturated cluster takes longer for each write the more it has started, and would otherwise spend all of its capacity on
// callers that have left. The zero DeadlineWindow is fully open.
type DeadlineWindow struct {
	pendingCount int
	// writesPerSecond times a write's timeout is the pendingCount up to which it is admitted. It is 0 while the window is open.
	writesPerSecond float64
	// limitedAt is the time of the latest refusal or late period.
	limitedAt time.Duration
	// These count the answers since periodStart: all, those beyond the target, and the late ones.
	periodStart                       time.Duration
	answerCount, slowCount, lateCount int
}

// HasRoom reports whether a write whose caller has timeout left may start.
func (w *DeadlineWindow) HasRoom(timeout, now time.Duration) bool {
	w.advancePeriod(now)
	if w.writesPerSecond == 0 || w.pendingCount < max(int(w.writesPerSecond*timeout.Seconds()), minDeadlineWindow) {
		return true
	}
	w.limitedAt = now
	return false
}

// StartWrite counts a write until FinishWrite.
func (w *DeadlineWindow) StartWrite() { w.pendingCount++ }

// FinishWrite ends one StartWrite.
func (w *DeadlineWindow) FinishWrite() { w.pendingCount-- }

// NoteAnswer records the latency of a write that was executed. A failure is no answer, so a dead shard shrinks no window.
func (w *DeadlineWindow) NoteAnswer(latency, timeout time.Duration) {
	w.answerCount++
	if float64(latency) > targetTimeoutShare*float64(timeout) {
		w.slowCount++
	}
	if float64(latency) > lateTimeoutShare*float64(timeout) {
		w.lateCount++
	}
}

func (w *DeadlineWindow) advancePeriod(now time.Duration) {
	elapsed := now - w.periodStart
	isMeasured := w.answerCount >= minPeriodAnswers
	if elapsed < minDeadlinePeriod || !isMeasured && elapsed < maxDeadlinePeriod {
		return
	}
	switch {
	case elapsed > deadlineOpenDelay: // the answers belong to an earlier load
		w.writesPerSecond = 0
	case isMeasured && w.lateCount*lateAnswerDivisor > w.answerCount:
		w.shrink(targetTimeoutShare * float64(w.answerCount) / elapsed.Seconds())
		w.limitedAt = now
	case now-w.limitedAt > deadlineOpenDelay:
		w.writesPerSecond = 0
	case isMeasured && w.slowCount*lateAnswerDivisor > w.answerCount:
		w.writesPerSecond *= slowGrowthFactor
	default: // this includes a window that is full of writes for a dead shard
		w.writesPerSecond *= fastGrowthFactor
	}
	w.periodStart = now
	w.answerCount = 0
	w.slowCount = 0
	w.lateCount = 0
}

// shrink lowers the window by at most half, since a pause of the process also makes a period late, with few answers.
func (w *DeadlineWindow) shrink(writesPerSecond float64) {
	if w.writesPerSecond != 0 {
		writesPerSecond = min(max(writesPerSecond, w.writesPerSecond/2), w.writesPerSecond)
	}
	w.writesPerSecond = writesPerSecond
}
