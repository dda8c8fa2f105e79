package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"bunting.example/independent/record"
)

// searchLinearization tries every order of calls, which are unconditional Puts and Deletes with rising versions, and Gets.
func searchLinearization(calls []record.Call, state response, lastVersion uint64) bool {
	for index, call := range calls {
		rest := slices.Delete(slices.Clone(calls), index, index+1)
		if slices.ContainsFunc(rest, func(other record.Call) bool { return other.End < call.Start }) {
			continue
		}
		var isFound bool
		switch {
		case call.Method == record.Get:
			isFound = call.Response == state && searchLinearization(rest, state, lastVersion)
		case call.Version < lastVersion:
		case call.Method == record.Put:
			isFound = searchLinearization(rest, getStateAfter(call), call.Version)
		default:
			isFound = searchLinearization(rest, response{}, call.Version)
		}
		if isFound {
			return true
		}
	}
	return len(calls) == 0
}

func getStateAfter(put record.Call) response {
	return response{Found: true, Value: strconv.FormatInt(put.Amount, 10), Version: put.Version}
}

func TestGreedyOrderAgreesWithExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	countByVerdict := map[bool]int{}
	for range 5000 {
		var calls []record.Call
		states := []response{{}}
		for index := range 7 {
			start := time.Duration(index*2 + random.IntN(8))
			call := record.Call{Request: request{Method: record.Get, Key: registerKey}, Response: states[random.IntN(len(states))],
				Interval: record.Interval{Start: start, End: start + time.Duration(random.IntN(8))}}
			if method := []record.Method{record.Put, record.Delete, record.Get, record.Get}[random.IntN(4)]; method != record.Get {
				call.Request = request{Method: method, Key: registerKey, Amount: int64(index), Overwrite: true, RequestID: fmt.Sprint(index)}
				call.Response = response{Applied: true, Version: uint64(index + 1)}
				if method == record.Put {
					states = append(states, getStateAfter(call))
				}
			}
			calls = append(calls, call)
		}
		var result Result
		checkRegisters(buildHistory(&record.Record{Calls: calls}), &result)
		expected := searchLinearization(calls, response{}, 0)
		if expected != (len(result.Violations) == 0) {
			t.Fatalf("expected linearizable = %v, got violations %v for %v", expected, result.Violations, calls)
		}
		countByVerdict[expected]++
	}
	if min(countByVerdict[true], countByVerdict[false]) < 500 {
		t.Errorf("too few histories with one of the verdicts: %v", countByVerdict)
	}
}
