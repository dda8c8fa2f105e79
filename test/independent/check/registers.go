package check

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"bunting.example/independent/record"
)

// keyState is a key as a Get returns it. A missing key is the zero value.
type keyState struct {
	version uint64
	balance int64
}

func (s keyState) matches(value string, version uint64) bool {
	return s.version == version && (version == 0 && value == "" || version != 0 && value == strconv.FormatInt(s.balance, 10))
}

// getRejectionReason returns why request is rejected in state s, or "" if it applies.
func (s keyState) getRejectionReason(request record.Request) string {
	switch {
	case request.Method != record.Add && !request.Overwrite && request.ExpectedVersion != s.version:
		return "version_mismatch"
	case request.Method != record.Add:
		return ""
	case s.version == 0 && !request.Create:
		return "not_found"
	case request.Amount < 0 && s.balance+request.Amount < 0:
		return "below_min_balance"
	case request.MaxBalance != 0 && s.balance+request.Amount > request.MaxBalance:
		return "above_max_balance"
	}
	return ""
}

// register is the sequence of states of one key, and the operations that must fit it.
type register struct {
	states         []keyState
	indexByVersion map[uint64]int
	operations     []*rankedOperation
}

// checkRegisters checks that every key with Put, Delete or Add is linearizable.
func checkRegisters(h *history, result *Result) {
	for _, key := range h.listKeys() {
		if strings.HasPrefix(key, record.RegisterPrefix) || strings.HasPrefix(key, record.TallyPrefix) {
			checkRegister(result, h.writesByKey[key], h.readsByKey[key])
		}
	}
}

func checkRegister(result *Result, writes []*write, reads []*record.Call) {
	r := register{states: []keyState{{}}, indexByVersion: map[uint64]int{}}
	applied := slices.DeleteFunc(slices.Clone(writes), func(w *write) bool { return !w.outcome.Applied })
	slices.SortFunc(applied, func(a, b *write) int { return cmp.Compare(a.outcome.Version, b.outcome.Version) })
	for _, w := range applied {
		if err := r.applyWrite(w); err != nil {
			result.addViolation("%v", err)
			return
		}
	}
	for _, w := range writes {
		if w.isRejected() {
			r.observeRejection(w)
		}
	}
	for _, read := range reads {
		r.observe(read.Interval, read, read.Version, func(s keyState) bool {
			return read.Found == (read.Version != 0) && s.matches(read.Value, read.Version)
		})
	}
	result.Count += len(r.operations)
	checkOrder(result, r.operations)
}

func (r *register) applyWrite(w *write) error {
	previous, next := r.states[len(r.states)-1], keyState{}
	if _, isRepeated := r.indexByVersion[w.outcome.Version]; isRepeated || w.outcome.Version == 0 {
		return fmt.Errorf("version is zero or repeated in %v", w)
	}
	if reason := previous.getRejectionReason(w.Request); reason != "" {
		return fmt.Errorf("expected %s in state %+v, got %v", reason, previous, w)
	}
	switch w.Method {
	case record.Put:
		next = keyState{w.outcome.Version, w.Amount}
	case record.Add:
		next = keyState{w.outcome.Version, previous.balance + w.Amount}
		if w.outcome.Balance != next.balance {
			return fmt.Errorf("expected balance %d after state %+v, got %v", next.balance, previous, w)
		}
	}
	r.indexByVersion[w.outcome.Version] = len(r.states)
	r.operations = append(r.operations, newFixedOperation(w.Interval, w, 2*len(r.states)-1))
	r.states = append(r.states, next)
	return nil
}

func (r *register) observeRejection(w *write) {
	isJustified := func(s keyState) bool { return s.getRejectionReason(w.Request) == w.outcome.Reason }
	if w.Method != record.Put {
		r.observe(w.Interval, w, w.outcome.Version, func(s keyState) bool {
			return isJustified(s) && s.version == w.outcome.Version && (w.Method != record.Add || s.balance == w.outcome.Balance)
		})
		return
	}
	// Any answer to a Put can be a repeat, which reads the key anew. Only a missing key can be in the expected state again.
	r.observe(w.Interval, w, 0, isJustified)
	for _, answer := range w.answers {
		if answer.Method == record.Put {
			r.observe(answer.Interval, answer, answer.Version, func(s keyState) bool {
				return s.matches(answer.Value, answer.Version) && (isJustified(s) || w.ExpectedVersion == 0)
			})
		}
	}
}

// observe adds an operation that saw a state that isMatch accepts. A version other than 0 identifies that state.
func (r *register) observe(interval record.Interval, source fmt.Stringer, version uint64, isMatch func(keyState) bool) {
	r.operations = append(r.operations, &rankedOperation{Interval: interval, source: source, findRank: func(floor int) int {
		if version != 0 {
			if index, found := r.indexByVersion[version]; found && isMatch(r.states[index]) {
				return 2 * index
			}
			return -1
		}
		first := (floor + 1) / 2
		if offset := slices.IndexFunc(r.states[first:], isMatch); offset >= 0 {
			return 2 * (first + offset)
		}
		return -1
	}})
}

// checkCounters checks that each Update increments its key exactly once, in an order that agrees with real time.
func checkCounters(h *history, result *Result) {
	updatesByKey := map[string][]*record.Call{}
	for index := range h.Calls {
		if call := &h.Calls[index]; call.Method == record.Update {
			updatesByKey[call.Key] = append(updatesByKey[call.Key], call)
		}
	}
	for key, updates := range updatesByKey {
		var operations []*rankedOperation
		var increments []movement
		isSeen := map[int64]bool{}
		for _, update := range updates {
			if update.HasInventedBase {
				result.addViolation("the function got a value that is neither stale nor uncommitted: %v", update)
			}
			if update.Code == "" {
				value := parseBalance(update.Value)
				if isSeen[value] {
					result.addViolation("another Update returned the same value as %v", update)
				}
				isSeen[value] = true
				operations = append(operations, newFixedOperation(update.Interval, update, int(2*value-1)))
				increments = append(increments, movement{update.Interval, 1})
			} else if w := h.writes[getWriteID(update.Request)]; update.Code == "unknown" && w != nil && w.outcome.Applied {
				// Merged Updates share the Resolve, whose first answer can precede this call's end.
				increments = append(increments, movement{record.Interval{Start: update.Start, End: w.End}, 1})
			}
		}
		for _, read := range h.readsByKey[key] {
			operations = append(operations, newFixedOperation(read.Interval, read, int(2*parseBalance(read.Value))))
		}
		result.Count += len(increments)
		checkOrder(result, operations)
		checkBounds(result, increments, h.readsByKey[key])
	}
}
