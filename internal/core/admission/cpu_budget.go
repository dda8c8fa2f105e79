package admission

// Background work runs on other goroutines than the event loop, and so competes with it for the CPUs. A node cannot
// tell from its CPU count how much is spare: other processes may share the CPUs. So the budget follows the time for
// which the loop's thread has waited for a CPU. journal/k333-background-cpu.md has the measurements.

import "time"

// WorkClass is a kind of background work. Each has an account of its own, so that none starves another.
type WorkClass uint8

const (
	// LiveFeedWork is a page for a consumer that is near the end of the feed.
	LiveFeedWork WorkClass = iota
	// CatchUpFeedWork is any other page of the feed.
	CatchUpFeedWork
	// StatementWork is a page of ListChanges.
	StatementWork
	// ExportWork is a part of a backup or an export.
	ExportWork
	workClassCount
)

// workClasses has the multiple of the budget that each class gets, and the time for which it may save that up.
// A caller waits for each live page and statement, and they arrive in bursts.
var workClasses = [workClassCount]struct {
	factor        float64
	burstDuration time.Duration
}{
	LiveFeedWork:    {4, 100 * time.Millisecond},
	CatchUpFeedWork: {1, 5 * time.Millisecond},
	StatementWork:   {4, 100 * time.Millisecond},
	ExportWork:      {2, 5 * time.Millisecond},
}

const (
	// The budget is at least minBudgetCores, and minLoopShare of the loop's own CPU time, so that it rises with the writes that a consumer must read.
	minBudgetCores = 0.02
	minLoopShare   = 0.1
	// A wake-up on an idle CPU takes up to wakeUpAllowance. The loop is delayed if its other waits exceed maxWaitShare of the time.
	wakeUpAllowance = 30 * time.Microsecond
	maxWaitShare    = 0.04
	// foregroundTimeout is the time without a request or a write after which a node is idle. Its loop then only has
	// to answer its peers in time, which a wait of maxIdleWaitShare allows.
	foregroundTimeout = time.Second
	maxIdleWaitShare  = 0.4
	minIdleCores      = 0.25
	// These multiply the budget at a sample. One that no work exhausts decays, since it says nothing about the spare CPU time.
	delayedFactor   = 0.5
	exhaustedFactor = 1.25
	unusedFactor    = 0.98
	idleFactor      = 2
)

// LoopSample describes the event loop's thread in one interval of about 50 ms.
type LoopSample struct {
	// WaitTime is the time in the kernel's run queue, over WakeUpCount waits.
	Duration, RunTime, WaitTime time.Duration
	WakeUpCount                 int
	// ThreadCount is the number of other goroutines that can run at once.
	ThreadCount int
}

// CPUBudget paces background work by its estimated CPU time. It limits nothing before the first sample.
type CPUBudget struct {
	// cores is the rate of a class with the factor 1, or 0.
	cores    float64
	accounts [workClassCount]cpuAccount
	// isExhausted means that work has waited since the last sample.
	isExhausted     bool
	foregroundUntil time.Duration
}

// cpuAccount has the CPU time that its class has used beyond the budget until updatedAt. A negative debt allows a burst.
type cpuAccount struct{ debt, updatedAt time.Duration }

// NoteForegroundWork records work whose latency background work must not raise.
func (b *CPUBudget) NoteForegroundWork(now time.Duration) {
	b.foregroundUntil = now + foregroundTimeout
}

// AddSample adjusts the budget.
func (b *CPUBudget) AddSample(sample LoopSample, now time.Duration) {
	for class := range workClassCount {
		b.repayDebt(class, now)
	}
	isIdle := now >= b.foregroundUntil
	waitShare := float64(sample.WaitTime-time.Duration(sample.WakeUpCount)*wakeUpAllowance) / float64(sample.Duration)
	// The loop's wait does not show that apply jobs and gRPC calls wait for a thread, so half of the threads are left to them.
	maxCores := float64(sample.ThreadCount) / 2
	minCores := max(minBudgetCores, minLoopShare*float64(sample.RunTime)/float64(sample.Duration))
	if isIdle {
		minCores = minIdleCores
		maxCores = 2 * float64(sample.ThreadCount)
	}
	switch {
	case b.cores == 0:
		b.cores = maxCores
	case waitShare > maxIdleWaitShare, waitShare > maxWaitShare && !isIdle:
		b.cores *= delayedFactor
	case isIdle:
		b.cores *= idleFactor
	case b.isExhausted:
		b.cores *= exhaustedFactor
	default:
		b.cores *= unusedFactor
	}
	b.cores = max(min(b.cores, maxCores), minCores)
	b.isExhausted = false
}

// GetCores returns the budget of a class with the factor 1, or 0 without a limit.
func (b *CPUBudget) GetCores() float64 { return b.cores }

func (b *CPUBudget) repayDebt(class WorkClass, now time.Duration) {
	account := &b.accounts[class]
	cores := b.cores * workClasses[class].factor
	repaid := time.Duration(cores * float64(now-account.updatedAt))
	account.debt = max(account.debt-repaid, -time.Duration(cores*float64(workClasses[class].burstDuration)))
	account.updatedAt = now
}

// GetDelay returns how long work of class, which is ready to start, must wait at the present budget.
func (b *CPUBudget) GetDelay(class WorkClass, now time.Duration) time.Duration {
	b.repayDebt(class, now)
	debt := b.accounts[class].debt
	if debt <= 0 {
		return 0
	}
	b.isExhausted = true
	return time.Duration(float64(debt)/(b.cores*workClasses[class].factor)) + time.Microsecond
}

// Charge counts cpuTime of work. A negative one corrects an estimate.
func (b *CPUBudget) Charge(class WorkClass, cpuTime, now time.Duration) {
	if b.cores > 0 {
		b.repayDebt(class, now)
		b.accounts[class].debt += cpuTime
	}
}
