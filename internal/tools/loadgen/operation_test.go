package loadgen

import (
	"testing"
	"time"
)

func TestOnlyPromptRequestsMakeAConflictTimeout(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		longestStep, lastSentAt, now time.Duration
		expected                     bool
	}{
		"conflicts until the deadline":  {30 * ms, 9990 * ms, 10_010 * ms, true},
		"last request cut short":        {30 * ms, 9980 * ms, 9999 * ms, true},
		"no answer":                     {0, 0, 10_000 * ms, false},
		"no answer after conflicts":     {30 * ms, 5000 * ms, 10_000 * ms, false},
		"conflicts after a stall":       {8000 * ms, 9990 * ms, 10_010 * ms, false},
		"refusal ahead of the deadline": {30 * ms, 9500 * ms, 9510 * ms, false},
	} {
		o := operation{generator: &generator{config: &Config{Timeout: 10 * time.Second}}, longestStep: test.longestStep, call: invocation{time: test.lastSentAt}}
		if actual := o.isStarvedByConflicts(test.now); actual != test.expected {
			t.Errorf("%s: isStarvedByConflicts returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestConflictTimeoutIsAFailedOperation(t *testing.T) {
	config := newTestConfig()
	g := newGenerator(t.Context(), &config, nil, nil, nil, 0)
	o := operation{generator: g, class: classWrite, longestStep: time.Millisecond, call: invocation{time: config.Timeout}}
	o.record(config.Timeout, failureTimeout)
	g.recorder.collect(1)
	summary := summarizeWindow(&config.Plan, g.recorder.timeline, 0, 1)
	if g.recorder.failureCounts[FailureConflictTimeout] != 1 || summary.Failed != 1 || summary.Write.Succeeded != 0 || summary.Write.P50Ms < float64(config.Timeout.Milliseconds()) {
		t.Errorf("the causes are %v and the summary is %+v, expected one failed write at the timeout", g.recorder.failureCounts, summary)
	}
}
