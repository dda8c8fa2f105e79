package admission

import (
	"testing"
	"time"
)

// pacerModel has saturating large writes, and small ones whose latency depends on the rate of those.
type pacerModel struct {
	pacer WritePacer
	now   time.Duration
}

// runWrites returns the large writes per second, and the share of the small ones that took over three times aloneLatency.
func (m *pacerModel) runWrites(duration, aloneLatency time.Duration, harmlessRate float64) (rate, delayedShare float64) {
	const step, sampleInterval = 100 * time.Microsecond, 20 * time.Millisecond
	var lastStartAt, interval time.Duration
	var startCount, delayedCount float64
	for deadline := m.now + duration; m.now < deadline; m.now += step {
		m.pacer.NoteSmallWrite(m.now)
		if harmlessRate > 0 && m.pacer.GetStartTime() <= m.now {
			m.pacer.StartWrite(largeWriteBytes, m.now)
			interval = m.now - lastStartAt
			lastStartAt = m.now
			startCount++
		}
		if m.now%sampleInterval == 0 {
			latency := aloneLatency
			if harmlessRate > 0 && max(interval, m.now-lastStartAt).Seconds() < 1/harmlessRate {
				latency += 10 * time.Millisecond
				delayedCount++
			}
			m.pacer.AddSmallWriteLatency(latency, m.now)
		}
	}
	return startCount / duration.Seconds(), delayedCount * float64(sampleInterval) / float64(duration)
}

// K336: a fixed rate of 64 writes a second delayed every small write on a machine that carries only 40.
func TestLargeWritesFollowTheLatencyOfSmallOnes(t *testing.T) {
	t.Parallel()
	for _, harmlessRate := range []float64{40, 100, 400} {
		model := pacerModel{now: time.Second}
		model.runWrites(5*time.Second, 2*time.Millisecond, 0)
		rate, delayedShare := model.runWrites(time.Minute, 2*time.Millisecond, harmlessRate)
		if rate < harmlessRate/3 || rate > harmlessRate || delayedShare > 0.05 {
			t.Errorf("%.0f large writes a second delayed %.3f of the small ones, expected %.0f to %.0f and at most 0.05", rate, delayedShare, harmlessRate/3, harmlessRate)
		}
	}
}

func TestLargeWritesRecoverWhenSmallOnesAreSlowForAnotherReason(t *testing.T) {
	t.Parallel()
	const harmlessRate = 10_000
	model := pacerModel{now: time.Second}
	model.runWrites(10*time.Second, 2*time.Millisecond, harmlessRate)
	// For slowRateTimeout the large writes count as the cause.
	model.runWrites(time.Second, 15*time.Millisecond, harmlessRate)
	if rate, _ := model.runWrites(3*time.Second, 15*time.Millisecond, harmlessRate); rate > 20 {
		t.Fatalf("%.0f large writes start in a second, expected the minimum of 16", rate)
	}
	model.runWrites(9*time.Second, 15*time.Millisecond, harmlessRate)
	if rate, _ := model.runWrites(time.Second, 15*time.Millisecond, harmlessRate); rate < 800 {
		t.Fatalf("%.0f large writes start in a second, expected nearly the maximum of 1,056", rate)
	}
}

func TestLargeWritesArePacedOnlyBesideSmallWrites(t *testing.T) {
	t.Parallel()
	var pacer WritePacer
	pacer.NoteSmallWrite(time.Second)
	now := time.Second + pacingPeriod
	pacer.StartWrite(largeWriteBytes, now)
	if pacer.GetStartTime() > now {
		t.Fatalf("a bulk load waits for %v, expected no pacing", pacer.GetStartTime()-now)
	}
	pacer.NoteSmallWrite(now)
	pacer.StartWrite(100*largeWriteBytes, now)
	if delay := pacer.GetStartTime() - now; delay != computePacedInterval(largeWriteBytes)>>initialDoublingCount-pacingCredit {
		t.Fatalf("the next write waits for %v, expected the interval of the largest value", delay)
	}
}
