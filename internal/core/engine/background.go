package engine

// Background work gets the CPU time that the event loop does not need; see admission.CPUBudget.

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

// AddLoopSample adjusts the budget of background work, which has no limit if the driver never calls it.
func (e *Engine) AddLoopSample(sample admission.LoopSample) {
	e.env.Budget.AddSample(sample, e.now.Monotonic)
}

// GetBackgroundCores returns admission.CPUBudget.GetCores.
func (e *Engine) GetBackgroundCores() float64 { return e.env.Budget.GetCores() }

// TryChargeExport charges cpuTime for a part of a backup or an export and returns 0, or returns when to try again.
func (e *Engine) TryChargeExport(cpuTime time.Duration) (delay time.Duration) {
	delay = e.env.Budget.GetDelay(admission.ExportWork, e.now.Monotonic)
	if delay == 0 {
		e.env.Budget.Charge(admission.ExportWork, cpuTime, e.now.Monotonic)
	}
	return delay
}

// noteRequestKind omits the requests that background work itself causes, and the rows of an import, whose latency
// matters to nobody. A router searches with a Scan.
func (e *Engine) noteRequestKind(kind command.Kind) {
	switch kind {
	case command.ReadFeed, command.ListAppliedIndexes, command.ListChanges, command.Scan, command.Snapshot, command.Import:
	default:
		e.env.Budget.NoteForegroundWork(e.now.Monotonic)
	}
}
