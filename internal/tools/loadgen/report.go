package loadgen

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// ClassSummary describes one class of operations over an interval. Percentiles
// include failed operations and go by intended send time; OpsPerSecond counts
// the successes that completed within the interval.
type ClassSummary struct {
	OpsPerSecond float64 `json:"ops_per_second"`
	Succeeded    int64   `json:"succeeded"`
	Failed       int64   `json:"failed"`
	Percentiles
}

// Percentiles are latencies in milliseconds, accurate to 1%.
type Percentiles struct {
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// Summary describes an interval. OpsPerSecond excludes the hot key; Failed includes it.
type Summary struct {
	OpsPerSecond float64       `json:"ops_per_second"`
	Failed       int64         `json:"failed"`
	Read         ClassSummary  `json:"read"`
	Write        ClassSummary  `json:"write"`
	Hot          *ClassSummary `json:"hot,omitempty"`
	// SendDelay is the part of the latencies that the generator caused by sending late.
	SendDelay Percentiles `json:"send_delay"`
}

// SecondReport describes the interval from Second to Second+1.
type SecondReport struct {
	Second int `json:"second"`
	Summary
}

// Window is the interval [FromSecond, ToSecond) of the timeline.
type Window struct {
	Name       string `json:"name,omitempty"`
	FromSecond int    `json:"from_second"`
	ToSecond   int    `json:"to_second"`
}

// WindowReport describes a Window.
type WindowReport struct {
	Window
	Summary
}

// Report is the outcome of a run.
type Report struct {
	Workload Workload `json:"workload"`
	KeyCount int      `json:"keys"`
	// StartedAt is second 0 of the timeline, after the warm-up.
	StartedAt       time.Time `json:"started_at"`
	DurationSeconds float64   `json:"duration_seconds"`
	Summary
	// Verified means that no violation was found and that no check was inconclusive.
	Verified          bool     `json:"verified"`
	Inconclusive      string   `json:"inconclusive,omitempty"`
	ViolationCount    int64    `json:"violation_count"`
	Violations        []string `json:"violations,omitempty"`
	HistoryOperations int      `json:"history_operations"`

	FailureCounts    map[string]int64 `json:"failures,omitempty"`
	Conflicts        int64            `json:"conflicts"`
	ResentWrites     int64            `json:"resent_writes"`
	UnresolvedWrites int64            `json:"unresolved_writes"`
	// HotClientSuccesses contains the successful updates of each client of the hot key.
	HotClientSuccesses []int64 `json:"hot_client_successes,omitempty"`

	Windows  []WindowReport `json:"windows,omitempty"`
	Timeline []SecondReport `json:"timeline"`
}

// ParseWindows parses windows of the form [NAME=]FROM-TO, in seconds, that lie within duration.
func ParseWindows(texts []string, duration time.Duration) ([]Window, error) {
	windows := make([]Window, len(texts))
	for index, text := range texts {
		window := &windows[index]
		separator := strings.LastIndex(text, "=")
		window.Name = text[:max(separator, 0)]
		if _, err := fmt.Sscanf(text[separator+1:]+"\n", "%d-%d\n", &window.FromSecond, &window.ToSecond); err != nil {
			return nil, fmt.Errorf("--window %q must be [NAME=]FROM-TO in whole seconds, such as onset=10-11", text)
		}
		if err := window.validate(duration); err != nil {
			return nil, err
		}
	}
	return windows, nil
}

func (w Window) validate(duration time.Duration) error {
	if w.FromSecond < 0 || w.FromSecond >= w.ToSecond || w.ToSecond > countSeconds(duration) {
		return fmt.Errorf("--window %d-%d must be a nonempty interval within 0-%d", w.FromSecond, w.ToSecond, countSeconds(duration))
	}
	return nil
}

// buildReport fills all but the verification fields.
func buildReport(results []*Result, windows []Window) (Report, error) {
	plan := &results[0].Plan
	report := Report{
		Workload: plan.Workload, KeyCount: plan.KeyCount, StartedAt: results[0].StartAt.Add(plan.WarmUp).UTC(),
		DurationSeconds: plan.Duration.Seconds(), FailureCounts: map[string]int64{},
	}
	timeline := mergeTimelines(results, 0, countSeconds(plan.Duration))
	for _, result := range results {
		for cause, count := range result.FailureCounts {
			report.FailureCounts[cause] += count
		}
		report.Conflicts += result.ConflictCount
		report.ResentWrites += result.ResentCount
		report.UnresolvedWrites += result.UnresolvedCount
		if plan.Workload == Merchant {
			report.HotClientSuccesses = slices.Concat(report.HotClientSuccesses, result.HotSuccessCounts)
		}
	}
	report.Summary = summarizeWindow(plan, timeline, 0, len(timeline))
	for second := range timeline {
		report.Timeline = append(report.Timeline, buildSecondReport(plan, timeline, second))
	}
	for _, window := range windows {
		if err := window.validate(plan.Duration); err != nil {
			return Report{}, err
		}
		report.Windows = append(report.Windows, WindowReport{window, summarizeWindow(plan, timeline, window.FromSecond, window.ToSecond)})
	}
	return report, nil
}

func buildSecondReport(plan *Plan, timeline []Second, second int) SecondReport {
	return SecondReport{second, summarizeWindow(plan, timeline, second, second+1)}
}

func summarizeWindow(plan *Plan, timeline []Second, fromSecond, toSecond int) Summary {
	var total Second
	for second := fromSecond; second < toSecond; second++ {
		total.Merge(&timeline[second])
	}
	seconds := min(float64(toSecond), plan.Duration.Seconds()) - float64(fromSecond)
	var classes [classCount]ClassSummary
	for class := range classes {
		counts, latency := total[class].Counts, total[class].Latency.getPacked()
		getPercentileMs := func(percentile float64) float64 { return float64(latency.ValueAtPercentile(percentile)) / 1000 }
		classes[class] = ClassSummary{
			float64(counts.Completed) / seconds, counts.Succeeded, counts.Failed,
			Percentiles{getPercentileMs(50), getPercentileMs(99), getPercentileMs(99.9), getPercentileMs(100)},
		}
	}
	read, write, hot := classes[classRead], classes[classWrite], classes[classHot]
	summary := Summary{
		OpsPerSecond: float64(total[classRead].Counts.Completed+total[classWrite].Counts.Completed) / seconds,
		Failed:       read.Failed + write.Failed + hot.Failed,
		Read:         read, Write: write, SendDelay: classes[classSendDelay].Percentiles,
	}
	if plan.Workload == Merchant {
		summary.Hot = &hot
	}
	return summary
}

// String formats s as one line of progress.
func (s Summary) String() string {
	line := fmt.Sprintf("%8.0f ops/s  read p50 %6.2f p99 %7.2f ms  write p50 %6.2f p99 %7.2f ms",
		s.OpsPerSecond, s.Read.P50Ms, s.Read.P99Ms, s.Write.P50Ms, s.Write.P99Ms)
	if s.Hot != nil {
		line += fmt.Sprintf("  hot %6.0f ops/s p99 %7.2f ms", s.Hot.OpsPerSecond, s.Hot.P99Ms)
	}
	return fmt.Sprintf("%s  failed %d", line, s.Failed)
}

// SummarizeInterval describes seconds [fromSecond, toSecond) of one run's results, without verifying them.
func SummarizeInterval(results []*Result, fromSecond, toSecond int) Summary {
	return summarizeWindow(&results[0].Plan, mergeTimelines(results, fromSecond, toSecond), fromSecond, toSecond)
}

// mergeTimelines leaves the seconds before fromSecond empty.
func mergeTimelines(results []*Result, fromSecond, toSecond int) []Second {
	timeline := make([]Second, toSecond)
	for _, result := range results {
		for second := fromSecond; second < min(len(result.Timeline), toSecond); second++ {
			timeline[second].Merge(&result.Timeline[second])
		}
	}
	return timeline
}
