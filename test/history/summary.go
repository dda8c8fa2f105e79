package history

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/client"
)

// Summary counts the operations of a history.
type Summary struct {
	OperationCount int
	// AnsweredCounts is indexed by "interface/kind".
	AnsweredCounts map[string]int
	// RejectionCounts counts the rejected payments by reason.
	RejectionCounts map[client.Reason]int
	RefusedCount    int
	// ResolvedCount is the number of writes that were answered after an attempt with an unknown outcome.
	ResolvedCount int
	// ResolveCallCount is the number of writes that Resolve settled, the canceled ones included.
	ResolveCallCount int
	ResendCount      int
	// StoreFailures lists the errors that the store itself returned.
	StoreFailures []Failure
	// LongestStall is the longest interval in which no write was answered.
	LongestStall time.Duration
}

// Summarize counts the operations.
func (h History) Summarize() Summary {
	summary := Summary{OperationCount: len(h), AnsweredCounts: map[string]int{}, RejectionCounts: map[client.Reason]int{}}
	var writeTimes []time.Duration
	for _, operation := range h {
		for _, failure := range operation.Failures {
			if failure.IsFromStore {
				summary.StoreFailures = append(summary.StoreFailures, failure)
			}
		}
		if operation.IsResolved {
			summary.ResolveCallCount++
		}
		switch {
		case operation.IsCanceled:
		case operation.Outcome == Refused:
			summary.RefusedCount++
		case operation.Outcome == Unknown:
		case operation.IsResend:
			summary.ResendCount++
		default:
			summary.AnsweredCounts[operation.Interface+"/"+string(operation.Request.Kind)]++
			if operation.Reason != "" {
				summary.RejectionCounts[operation.Reason]++
			}
			if operation.Request.IsWrite() {
				writeTimes = append(writeTimes, operation.Return)
				summary.ResolvedCount += min(len(operation.Failures), 1)
			}
		}
	}
	slices.Sort(writeTimes)
	var previous time.Duration
	for _, writeTime := range writeTimes {
		summary.LongestStall, previous = max(summary.LongestStall, writeTime-previous), writeTime
	}
	return summary
}

func (s Summary) String() string {
	return fmt.Sprintf("%d operations, %d refused, %d writes answered after an unknown outcome, %d settled by Resolve, %d repeats of answered writes, %d store errors, longest stall %v\nanswered: %v\nrejected payments: %v",
		s.OperationCount, s.RefusedCount, s.ResolvedCount, s.ResolveCallCount, s.ResendCount, len(s.StoreFailures), s.LongestStall.Round(time.Millisecond), s.AnsweredCounts, s.RejectionCounts)
}
