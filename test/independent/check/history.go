package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"bunting.example/independent/record"
)

const never = time.Duration(math.MaxInt64)

// writeID names a logical write. A Capture and a Void share the identity of their hold.
type writeID struct {
	key, identity string
	closer        record.Method
}

func getWriteID(request record.Request) writeID {
	id := writeID{key: request.Key, identity: request.RequestID + request.IdempotencyKey}
	if request.IsCloser() {
		id.closer = request.GetWrite().Method
	}
	return id
}

// write is a logical write with all its calls.
type write struct {
	record.Request
	// Interval is from the first attempt that was not refused to the first final answer. Either can be never.
	record.Interval
	attempts, resolves []*record.Call
	reuses             []*record.Call // Calls with the write's identity and other arguments.
	answers            []*record.Call // The final answers, the earliest first.
	// cancellations are the answers "canceled" to a Capture or Void. They are not among answers, since they hold only while the hold is open.
	cancellations []*record.Call
	outcome       record.Response
}

func (w *write) String() string {
	return fmt.Sprintf("[%v, %v] %+v -> %+v", w.Start, w.End, w.Request, w.outcome)
}

func (w *write) isRejected() bool {
	return len(w.answers) > 0 && !w.outcome.Applied && w.outcome.Reason != "canceled"
}

// history indexes a record.
type history struct {
	*record.Record
	writes      map[writeID]*write
	writesByKey map[string][]*write
	readsByKey  map[string][]*record.Call // Only the answered reads.
}

func buildHistory(source *record.Record) *history {
	h := &history{source, map[writeID]*write{}, map[string][]*write{}, map[string][]*record.Call{}}
	calls := make([]*record.Call, len(source.Calls))
	for index := range calls {
		calls[index] = &source.Calls[index]
	}
	slices.SortStableFunc(calls, func(a, b *record.Call) int { return cmp.Compare(a.Start, b.Start) })
	for _, call := range calls {
		switch {
		case call.Method == record.Get && call.Code == "":
			h.readsByKey[call.Key] = append(h.readsByKey[call.Key], call)
		case call.Method != record.Get:
			h.addWriteCall(call)
		}
	}
	for _, w := range h.writes {
		slices.SortFunc(w.answers, func(a, b *record.Call) int { return cmp.Compare(a.End, b.End) })
		if len(w.answers) > 0 {
			w.outcome, w.End = w.answers[0].Response, w.answers[0].End
		}
		if w.isRejected() && len(w.attempts) > 0 {
			w.Start = w.attempts[0].Start // A refusal excludes an effect, not a rejection.
		}
	}
	return h
}

func (h *history) addWriteCall(call *record.Call) {
	id := getWriteID(call.Request)
	if call.Method == record.Update {
		return // Merged Updates share a request ID, so checkCounters reads the calls.
	}
	w := h.writes[id]
	if w == nil {
		w = &write{Interval: record.Interval{Start: never, End: never}}
		h.writes[id] = w
		h.writesByKey[call.Key] = append(h.writesByKey[call.Key], w)
	}
	switch {
	case len(w.attempts) > 0 && call.GetWrite() != w.Request:
		w.reuses = append(w.reuses, call)
		return
	case call.Method == record.Resolve:
		w.Request = call.GetWrite()
		w.resolves = append(w.resolves, call)
	default:
		w.Request = call.Request
		w.attempts = append(w.attempts, call)
		if !call.IsRefused() {
			w.Start = min(w.Start, call.Start)
		}
	}
	if call.IsCloser() && call.Reason == "canceled" {
		w.cancellations = append(w.cancellations, call)
	} else if call.IsFinal() {
		w.answers = append(w.answers, call)
	}
}

// parseBalance returns 0 for a missing key, and an impossible balance for any other non-integer.
func parseBalance(value string) int64 {
	balance, err := strconv.ParseInt(cmp.Or(value, "0"), 10, 64)
	if err != nil {
		return math.MinInt64 / 4
	}
	return balance
}
