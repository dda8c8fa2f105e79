package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestPostingHasOneInquiryOrAbortInFlight(t *testing.T) {
	l := startDecidingLeader(t)
	l.cluster.CollectVotes(kvtest.BuildPayment("abandoned", 0, kvtest.BuildLeg("payer", "shop", 1)))
	// Two rounds are within silenceTimeout, which would also stop the inquiries.
	expectStepCount := func(expected int) {
		t.Helper()
		for range 2 {
			l.now += silenceTimeout / 2
			l.Tick(1 << 62)
		}
		if len(l.steps) != expected {
			t.Fatalf("the steps are %+v, expected %d", l.steps, expected)
		}
	}
	expectStepCount(1)
	expectStepCount(1)
	l.answerStep(0, command.Result{})
	expectStepCount(2)
	l.answerStep(1, command.Result{Status: command.StatusRejected})
	l.Abandon()
	l.Coordinator = coordinator.New(l.leader, &l.node)
	expectStepCount(3)
	if l.steps[2].kind != command.Finish {
		t.Fatalf("the step after the rejection is %+v, expected an abort", l.steps[2])
	}
	l.answerStep(2, command.Result{Status: command.StatusUnknown})
	expectStepCount(4)
}

func TestMarksDelayInquiries(t *testing.T) {
	l := startDecidingLeader(t)
	l.cluster.CollectVotes(kvtest.BuildPayment("abandoned", 0, kvtest.BuildLeg("payer", "shop", 1)))
	var inquiredAt []time.Duration
	for startedAt := l.now; l.now < startedAt+5*time.Second; l.now += 100 * time.Millisecond {
		sentCount := len(l.steps)
		l.Tick(1 << 62)
		if len(l.steps) > sentCount {
			inquiredAt = append(inquiredAt, l.now-startedAt)
			l.answerStep(sentCount, command.Result{})
		}
		l.startPayment("fees")
		l.answerStep(len(l.steps)-1, command.Result{Version: 7, IsCongested: l.now < startedAt+3*time.Second})
	}
	expected := []time.Duration{2000 * time.Millisecond, 3400 * time.Millisecond, 3900 * time.Millisecond, 4400 * time.Millisecond, 4900 * time.Millisecond}
	if !slices.Equal(inquiredAt, expected) {
		t.Fatalf("the inquiries were sent at %v, expected %v", inquiredAt, expected)
	}
}
