package admission

import (
	"testing"
	"time"
)

const testSampleInterval = 50 * time.Millisecond

// budgetModel is a node whose loop is delayed while background work uses more than spareCores.
type budgetModel struct {
	budget                CPUBudget
	now                   time.Duration
	spareCores, loopCores float64
	isIdle                bool
}

// runWork offers work of class for duration, and returns the cores that it has used.
func (m *budgetModel) runWork(class WorkClass, duration time.Duration) (usedCores float64) {
	const step, cost = 100 * time.Microsecond, time.Millisecond
	var totalTime, sampleTime time.Duration
	for deadline := m.now + duration; m.now < deadline; {
		m.now += step
		if !m.isIdle {
			m.budget.NoteForegroundWork(m.now)
		}
		if m.budget.GetDelay(class, m.now) == 0 {
			m.budget.Charge(class, cost, m.now)
			totalTime += cost
			sampleTime += cost
		}
		if m.now%testSampleInterval == 0 {
			sample := LoopSample{Duration: testSampleInterval, RunTime: time.Duration(m.loopCores * float64(testSampleInterval)), ThreadCount: 4}
			if float64(sampleTime) > m.spareCores*float64(testSampleInterval) {
				sample.WaitTime = testSampleInterval / 5
			}
			m.budget.AddSample(sample, m.now)
			sampleTime = 0
		}
	}
	return float64(totalTime) / float64(duration)
}

func TestCPUBudgetFollowsTheSpareCPUTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name               string
		model              budgetModel
		class              WorkClass
		minCores, maxCores float64
	}{
		{"an idle node gives all threads", budgetModel{isIdle: true}, CatchUpFeedWork, 4, 10},
		{"a loop that never waits leaves half", budgetModel{spareCores: 100}, CatchUpFeedWork, 1.9, 2.1},
		{"other processes use the CPUs", budgetModel{spareCores: 0.5}, CatchUpFeedWork, 0.3, 0.5},
		{"nothing is spare", budgetModel{}, CatchUpFeedWork, 0.019, 0.021},
		{"the minimum follows the writes", budgetModel{loopCores: 0.8}, CatchUpFeedWork, 0.079, 0.081},
		{"live consumers get more", budgetModel{loopCores: 0.8}, LiveFeedWork, 0.31, 0.33},
	} {
		test.model.runWork(test.class, time.Second)
		if cores := test.model.runWork(test.class, 5*time.Second); cores < test.minCores || cores > test.maxCores {
			t.Errorf("%s: the work used %.3f cores, expected %v to %v", test.name, cores, test.minCores, test.maxCores)
		}
	}
}

func TestCPUBudgetRecoversAfterAContention(t *testing.T) {
	t.Parallel()
	var model budgetModel
	model.runWork(CatchUpFeedWork, time.Second)
	model.spareCores = 100
	model.runWork(CatchUpFeedWork, 1500*time.Millisecond)
	if cores := model.budget.GetCores(); cores != 2 {
		t.Fatalf("the budget is %v cores, expected 2", cores)
	}
}
