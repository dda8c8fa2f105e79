package keymodel

import (
	"errors"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

var seedCount = flag.Uint64("seeds", 30_000, "number of histories to compare with Porcupine")

func TestVersionOrderAgreesWithPorcupine(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		history := generateHistory(random, 4+random.IntN(12), random.Int64N(5), []int{0, 0, 15}[random.IntN(3)])
		corruptionCount := random.IntN(3)
		for range corruptionCount {
			history = corruptHistory(random, history)
		}
		err, isLegal := CheckVersionOrder(history), searchOrders(history, time.Hour) == porcupine.Ok
		switch {
		case corruptionCount == 0 && !isLegal:
			t.Fatalf("seed %d: Porcupine rejects a sequential execution: %+v", seed, history)
		case errors.Is(err, ErrUndecided):
			counts["undecided"]++
			if err := Check(history, time.Hour); (err == nil) != isLegal {
				t.Fatalf("seed %d: Check returned %v, and Porcupine accepts the history: %t", seed, err, isLegal)
			}
		case (err == nil) != isLegal:
			t.Fatalf("seed %d: CheckVersionOrder returned %v, and Porcupine accepts the history: %t; %+v", seed, err, isLegal, history)
		case !isLegal:
			counts["illegal"]++
		case corruptionCount > 0:
			counts["legal after corruption"]++
		}
	}
	t.Log(counts)
	for _, name := range []string{"undecided", "illegal", "legal after corruption"} {
		if counts[name] < int(*seedCount)/20 {
			t.Errorf("only %d of %d histories are %s", counts[name], *seedCount, name)
		}
	}
}

// Resends keep dozens of writes open for seconds, which no search can afford.
func TestHundredsOfConcurrentOperationsAreDecided(t *testing.T) {
	history := generateHistory(rand.New(rand.NewPCG(1, 0)), 50_000, 200, 0)
	if err := Check(history, 0); err != nil {
		t.Fatal(err)
	}
	for _, write := range history {
		if write.Request.Kind == Add && write.Response.OK && write.Return < 40_000 {
			staleRead := Operation{Request: Request{Kind: Get}, Response: write.Response, Call: 45_000, Return: 45_000}
			if err := Check(append(history, staleRead), 0); !errors.Is(err, ErrNotLinearizable) {
				t.Fatalf("Check returned %v after a stale read", err)
			}
			return
		}
	}
	t.Fatal("the history has no applied Add")
}

func TestIllegalHistoriesAreRejectedByBothChecks(t *testing.T) {
	build := func(request Request, response Response) func(call, end int64) Operation {
		return func(call, end int64) Operation {
			return Operation{Request: request, Response: response, Call: call, Return: end}
		}
	}
	get := Request{Kind: Get}
	put1, read1 := build(Request{Kind: Put, Value: 10}, Response{true, 0, 1}), build(get, Response{true, 10, 1})
	add2, read2 := build(Request{Kind: Add, Delta: 5}, Response{true, 15, 2}), build(get, Response{true, 15, 2})
	delete2, put3 := build(Request{Kind: Delete, ExpectedVersion: 1}, Response{true, 0, 2}), build(Request{Kind: Put, Value: 30}, Response{true, 0, 3})
	readMissing := build(get, Response{})
	update := func(delta, value int64) func(call, end int64) Operation {
		return build(Request{Kind: Update, Delta: delta}, Response{true, value, 2})
	}
	for name, history := range map[string][]Operation{
		"stale read":                        {put1(0, 1), add2(2, 3), read1(4, 5)},
		"new, then old during a write":      {put1(0, 1), add2(2, 9), read2(3, 4), read1(5, 6)},
		"read before the write's call":      {put1(0, 1), read2(2, 3), add2(4, 5)},
		"read of an unwritten version":      {put1(0, 1), read2(2, 3)},
		"lost write":                        {put1(0, 1), readMissing(2, 3)},
		"missing before the Delete":         {put1(0, 1), readMissing(2, 3), delete2(4, 5)},
		"missing after the next Put":        {put1(0, 1), delete2(2, 9), put3(2, 4), readMissing(5, 6)},
		"missing between two reads":         {put1(0, 9), read1(1, 2), readMissing(3, 4), read1(5, 6), delete2(0, 9)},
		"deleted value":                     {put1(0, 1), delete2(2, 3), read1(4, 5)},
		"write applied twice":               {put1(0, 1), add2(2, 3), add2(2, 3)},
		"versions against real time":        {put1(0, 9), put3(1, 2), delete2(3, 4)},
		"two creations":                     {put1(0, 9), put3(0, 9)},
		"rejection of a true condition":     {put1(0, 1), build(Request{Kind: Put, ExpectedVersion: 1}, Response{false, 10, 1})(2, 3)},
		"rejection with another value":      {put1(0, 1), build(Request{Kind: Put}, Response{false, 11, 1})(2, 3)},
		"overdraft":                         {put1(0, 1), build(Request{Kind: Add, Delta: -11}, Response{true, -1, 2})(2, 3)},
		"Add to a missing key":              {build(Request{Kind: Add, Delta: 5}, Response{true, 5, 1})(0, 1)},
		"lost Update":                       {put1(0, 1), update(1, 11)(2, 5), update(2, 12)(2, 5)},
		"read inside a merged Update":       {put1(0, 1), update(1, 11)(2, 5), update(2, 13)(2, 5), build(get, Response{true, 11, 2})(2, 5)},
		"Update with the version of an Add": {put1(0, 1), add2(2, 5), update(1, 16)(2, 5)},
	} {
		if err, result := CheckVersionOrder(history), searchOrders(history, time.Hour); !errors.Is(err, ErrNotLinearizable) || result != porcupine.Illegal {
			t.Errorf("%s: CheckVersionOrder returned %v and Porcupine %v", name, err, result)
		}
	}
}
