package sim

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// OverloadReport is the result of RunOverload.
type OverloadReport struct {
	// Config has the measured Saturation.
	Config                OverloadConfig
	Heavy, Light          CallLog
	Before, During, After Changes
}

// CallLog contains the calls of some clients. Its times count from the start of the overload, and are negative before it.
type CallLog struct {
	calls  []call
	origin time.Duration
}

// CallSummary describes the calls that started in an interval, except that Goodput is the successes per second that ended in it.
type CallSummary struct {
	Goodput float64
	// FailureCount excludes the refusals.
	OfferedCount, RefusalCount, FailureCount int
	P50, P99, RefusalP99                     time.Duration
}

// Summarize describes the interval [from, to).
func (l CallLog) Summarize(from, to time.Duration) (summary CallSummary) {
	var successes, refusals []time.Duration
	isInside := func(at time.Duration) bool { return at-l.origin >= from && at-l.origin < to }
	for _, finished := range l.calls {
		if finished.status == command.StatusOK && isInside(finished.endedAt) {
			summary.Goodput++
		}
		switch latency := finished.endedAt - finished.startedAt; {
		case !isInside(finished.startedAt):
		case finished.status == command.StatusOK:
			successes = append(successes, latency)
		case finished.status == command.StatusExhausted:
			refusals = append(refusals, latency)
		default:
			summary.FailureCount++
		}
	}
	summary.Goodput /= (to - from).Seconds()
	summary.OfferedCount, summary.RefusalCount = len(successes)+len(refusals)+summary.FailureCount, len(refusals)
	summary.P50, summary.P99, summary.RefusalP99 = findPercentile(successes, 50), findPercentile(successes, 99), findPercentile(refusals, 99)
	return summary
}

func findPercentile(latencies []time.Duration, percent int) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*percent/100].Round(millisecond / 10)
}

func (s CallSummary) String() string {
	return fmt.Sprintf("offered %d, goodput %.0f/s, p50 %v, p99 %v, refused %d (p99 %v), failed %d", s.OfferedCount, s.Goodput, s.P50, s.P99, s.RefusalCount, s.RefusalP99, s.FailureCount)
}

// ListGoodputPercents returns the heavy clients' goodput in each interval of the overload, in percent of saturation.
func (r *OverloadReport) ListGoodputPercents(interval time.Duration) (percents []float64) {
	for from := time.Duration(0); from+interval <= r.Config.Duration; from += interval {
		percents = append(percents, 100*r.Heavy.Summarize(from, from+interval).Goodput/r.Config.Saturation)
	}
	return percents
}

// GetSendsPerOperation returns the attempts that clients sent in the overload, per call that was not refused.
func (r *OverloadReport) GetSendsPerOperation() float64 {
	heavy, light := r.Heavy.Summarize(0, r.Config.Duration), r.Light.Summarize(0, r.Config.Duration)
	return float64(r.During.ClientRequests) / float64(heavy.OfferedCount-heavy.RefusalCount+light.OfferedCount-light.RefusalCount)
}

func (r *OverloadReport) String() string {
	config := &r.Config
	end := config.Duration + config.After
	return fmt.Sprintf("%s at %vx of %.0f/s, seed %d: goodput per second %.0f%%, %.2f sends per operation\n"+
		"  before  %v; %+v\n  during  %v; %+v\n  after   %v; %+v\n  last half of that  %v\n  light before  %v\n  light during  %v",
		config.Pattern, config.Multiple, config.Saturation, config.Seed, r.ListGoodputPercents(time.Second), r.GetSendsPerOperation(),
		r.Heavy.Summarize(-config.Before, 0), r.Before, r.Heavy.Summarize(0, config.Duration), r.During,
		r.Heavy.Summarize(config.Duration, end), r.After, r.Heavy.Summarize(end-config.After/2, end),
		r.Light.Summarize(-config.Before, 0), r.Light.Summarize(0, config.Duration))
}
