package check

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"bunting.example/independent/record"
)

// movement is a change of one balance at some moment of its interval.
type movement struct {
	record.Interval
	delta int64
}

// buildPrefixSum returns a function that sums the deltas of one sign whose time is before a limit.
func buildPrefixSum(movements []movement, sign int64, getTime func(movement) time.Duration) func(time.Duration) int64 {
	sorted := slices.DeleteFunc(slices.Clone(movements), func(m movement) bool { return m.delta*sign <= 0 })
	slices.SortFunc(sorted, func(a, b movement) int { return cmp.Compare(getTime(a), getTime(b)) })
	sums := make([]int64, len(sorted)+1)
	for index, m := range sorted {
		sums[index+1] = sums[index] + m.delta
	}
	return func(limit time.Duration) int64 {
		return sums[sort.Search(len(sorted), func(index int) bool { return getTime(sorted[index]) >= limit })]
	}
}

// checkBounds checks that each read includes every movement that had ended, and none that had not started.
// With none in progress, as for the final reads, the bounds are equal.
func checkBounds(result *Result, movements []movement, reads []*record.Call) {
	getStart, getEnd := func(m movement) time.Duration { return m.Start }, func(m movement) time.Duration { return m.End }
	sumStartedCredits, sumEndedCredits := buildPrefixSum(movements, 1, getStart), buildPrefixSum(movements, 1, getEnd)
	sumStartedDebits, sumEndedDebits := buildPrefixSum(movements, -1, getStart), buildPrefixSum(movements, -1, getEnd)
	for _, read := range reads {
		lowest := max(0, sumEndedCredits(read.Start)+sumStartedDebits(read.End))
		highest := sumStartedCredits(read.End) + sumEndedDebits(read.Start)
		if balance := parseBalance(read.Value); balance < lowest || balance > highest {
			result.addViolation("expected a balance from %d to %d, got %v", lowest, highest, read)
			return
		}
	}
}

// listMovements derives every change of a money key from the outcomes that clients were told.
func (h *history) listMovements() map[string][]movement {
	movements := map[string][]movement{}
	add := func(key string, interval record.Interval, delta int64) {
		movements[key] = append(movements[key], movement{interval, delta})
	}
	for _, w := range h.writes {
		switch {
		case w.Method == record.Put && w.outcome.Applied && strings.HasPrefix(w.Key, record.MoneyPrefix):
			add(w.Key, w.Interval, w.Amount)
		case w.Method != record.Transfer:
		case strings.HasPrefix(w.outcome.Reason, "destination_"):
			add(w.Key, w.Interval, -w.Amount)
			add(w.Key, w.Interval, w.Amount)
		case w.outcome.Applied && w.HoldTimeout == 0:
			add(w.Key, w.Interval, -w.Amount)
			add(w.To, w.Interval, w.Amount)
		case w.outcome.Applied:
			interval, capturedAmount := h.getHoldClosure(w)
			add(w.Key, w.Interval, -w.Amount)
			add(w.To, interval, capturedAmount)
			add(w.Key, interval, w.Amount-capturedAmount)
		}
	}
	return movements
}

// checkBalances checks every read of a money key against the transfers, and against the other reads by version.
func checkBalances(h *history, result *Result) {
	movements := h.listMovements()
	for key, reads := range h.readsByKey {
		if !strings.HasPrefix(key, record.MoneyPrefix) {
			continue
		}
		result.Count += len(reads)
		checkBounds(result, movements[key], reads)
		var operations []*rankedOperation
		readByVersion := map[uint64]*record.Call{}
		for _, read := range reads {
			if other := readByVersion[read.Version]; other != nil && other.Value != read.Value {
				result.addViolation("one version has two values: %v and %v", other, read)
			}
			readByVersion[read.Version] = read
			operations = append(operations, newFixedOperation(read.Interval, read, int(read.Version)))
		}
		checkOrder(result, operations)
	}
}

// checkTransferOutcomes checks that the reason and the balance of each transfer agree with its request.
func checkTransferOutcomes(h *history, result *Result) {
	for _, w := range h.writes {
		if w.Method != record.Transfer || !w.outcome.Applied && !w.isRejected() {
			continue
		}
		result.Count++
		isValid := w.outcome.Applied && (w.To != record.MissingKey || w.HoldTimeout != 0) && w.outcome.Balance >= 0 ||
			w.outcome.Reason == "below_min_balance" && w.outcome.Balance < w.Amount ||
			w.outcome.Reason == "destination_not_found" && w.To == record.MissingKey && w.HoldTimeout == 0
		if !isValid {
			result.addViolation("wrong outcome: %v", w)
		}
	}
}

// checkDebitBeforeCredit checks that a read of the source includes the debit of every credit that was read before.
func checkDebitBeforeCredit(h *history, result *Result) {
	total := h.getInitialTotal(record.SourceKey) + h.getInitialTotal(record.SinkKey)
	var operations []*rankedOperation
	for _, read := range h.readsByKey[record.SinkKey] {
		// A credit may lag any debit, so a read of the sink only raises the floor.
		operations = append(operations, &rankedOperation{Interval: read.Interval, source: read, findRank: func(floor int) int {
			return max(floor, int(parseBalance(read.Value)))
		}})
	}
	for _, read := range h.readsByKey[record.SourceKey] {
		result.Count++
		operations = append(operations, newFixedOperation(read.Interval, read, int(total-parseBalance(read.Value))))
	}
	checkOrder(result, operations)
}

func (h *history) getInitialTotal(prefix string) (total int64) {
	for _, w := range h.writes {
		if w.Method == record.Put && w.outcome.Applied && strings.HasPrefix(w.Key, prefix) {
			total += w.Amount
		}
	}
	return total
}
