package check

import (
	"cmp"
	"fmt"
	"slices"

	"bunting.example/independent/record"
)

// Versions give the order of a key's writes, so linearizability needs no search. Number the writes
// from 1. Write i has rank 2i-1, and an observation of the state after it has rank 2i. A history is
// linearizable exactly if ranks can be chosen so that no operation has a lower rank than one that
// ended before it started: sort by rank, and equal ranks by start.
//
// Only an observation without a version, such as "not found", has a choice. Taking its lowest
// allowed rank constrains later operations least, so one greedy pass in start order decides.

// rankedOperation is an operation whose rank is yet to be chosen.
type rankedOperation struct {
	record.Interval
	source fmt.Stringer
	// findRank returns the lowest possible rank from floor on. If there is none, it returns a lower one.
	findRank func(floor int) int
	rank     int
}

func newFixedOperation(interval record.Interval, source fmt.Stringer, rank int) *rankedOperation {
	return &rankedOperation{Interval: interval, source: source, findRank: func(int) int { return rank }}
}

// checkOrder reports the first operation that contradicts real time.
func checkOrder(result *Result, operations []*rankedOperation) {
	for _, operation := range operations {
		operation.Start = min(operation.Start, operation.End) // All attempts of a write may have been refused.
	}
	slices.SortFunc(operations, func(a, b *rankedOperation) int { return cmp.Compare(a.Start, b.Start) })
	byEnd := slices.SortedFunc(slices.Values(operations), func(a, b *rankedOperation) int { return cmp.Compare(a.End, b.End) })
	latest := &rankedOperation{}
	for _, operation := range operations {
		for ; byEnd[0].End < operation.Start; byEnd = byEnd[1:] {
			if byEnd[0].rank > latest.rank {
				latest = byEnd[0]
			}
		}
		operation.rank = operation.findRank(latest.rank)
		if operation.rank < latest.rank {
			result.addViolation("no state of the key explains %v after %v", operation.source, latest.source)
			return
		}
	}
}
