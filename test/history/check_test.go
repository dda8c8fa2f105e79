package history

import (
	"errors"
	"testing"
	"time"

	"bunting.example/wqkv/client"
)

// buildHistory makes the operations sequential.
func buildHistory(operations ...Operation) History {
	for index := range operations {
		operations[index].Call, operations[index].Return = time.Duration(2*index), time.Duration(2*index+1)
	}
	return operations
}

func buildPut(value int64, version uint64) Operation {
	request := Request{Kind: Put, Key: "k", Value: value * PutStride, Overwrite: true, RequestID: client.NewRequestID()}
	return Operation{Request: request, Outcome: Answered, Response: Response{OK: true, Version: version}}
}

func buildGet(key string, value int64, version uint64) Operation {
	return Operation{Request: Request{Kind: Get, Key: key}, IsAccount: key != "k", Outcome: Answered, Response: Response{OK: version != 0, Value: value, Version: version}}
}

func TestCheckFindsEachViolation(t *testing.T) {
	first, second := buildPut(1, 5), buildPut(2, 6)
	refused, unresolved, repeated, staleCondition := second, second, first, second
	refused.Outcome, refused.Response = Refused, Response{}
	unresolved.Outcome, unresolved.Response = Unknown, Response{}
	repeated.IsResend, repeated.Response.Version = true, 7
	staleCondition.Request.Overwrite, staleCondition.Request.ExpectedVersion = false, 4
	canceled, rejected, appliedResend := refused, staleCondition, second
	canceled.IsCanceled, rejected.Response, appliedResend.IsResend = true, Response{Value: PutStride, Version: 5}, true
	buildRejectedResend := func(put Operation, value int64, version uint64) Operation {
		put.IsResend, put.Response = true, Response{Value: value, Version: version}
		return put
	}
	unknownUpdate := Operation{Request: Request{Kind: Update, Key: "k", Delta: 3}, Outcome: Unknown}
	credit := Operation{Request: Request{Kind: Add, Key: "a", Delta: 7, Create: true}, IsAccount: true, Outcome: Answered, Response: Response{OK: true, Value: 7, Version: 3}}
	debit := Operation{Request: Request{Kind: Add, Key: "b", Delta: -7, MinBalance: -9, Create: true}, IsAccount: true, Outcome: Answered, Response: Response{OK: true, Value: -7, Version: 3}}

	for name, testCase := range map[string]struct {
		history  History
		expected error
	}{
		"correct":                      {buildHistory(first, second, buildGet("k", 2*PutStride, 6)), nil},
		"unresolved update":            {buildHistory(first, unknownUpdate, buildGet("k", PutStride+3, 9)), ErrIncomplete},
		"canceled write resent":        {buildHistory(first, canceled, buildRejectedResend(second, PutStride, 5)), nil},
		"canceled write applied":       {buildHistory(first, canceled, appliedResend), ErrAppliedTwice},
		"replayed rejection":           {buildHistory(first, rejected, buildPut(3, 8), buildRejectedResend(rejected, 3*PutStride, 8)), nil},
		"stale replayed rejection":     {buildHistory(first, rejected, buildPut(3, 8), buildRejectedResend(rejected, PutStride, 5)), ErrNotLinearizable},
		"rejected write applied":       {buildHistory(first, rejected, appliedResend), ErrAppliedTwice},
		"transfer":                     {buildHistory(debit, credit, buildGet("a", 7, 3), buildGet("b", -7, 3)), nil},
		"unknown update applied twice": {buildHistory(first, unknownUpdate, buildGet("k", PutStride+6, 9)), ErrNotLinearizable},
		"stale read":                   {buildHistory(first, second, buildGet("k", PutStride, 5)), ErrNotLinearizable},
		"lost write":                   {buildHistory(first, buildGet("k", 0, 0)), ErrNotLinearizable},
		"repeated version":             {buildHistory(first, buildPut(2, 5)), ErrNotLinearizable},
		"stale condition applied":      {buildHistory(first, staleCondition), ErrNotLinearizable},
		"refused write visible":        {buildHistory(first, refused, buildGet("k", 2*PutStride, 6)), ErrRefusedVisible},
		"resend applied":               {buildHistory(first, repeated), ErrAppliedTwice},
		"credit applied twice":         {buildHistory(debit, credit, buildGet("a", 14, 4), buildGet("b", -7, 3)), ErrMoneyChanged},
		"credit without debit":         {buildHistory(credit, buildGet("a", 7, 3)), ErrMoneyChanged},
		"unresolved write":             {buildHistory(first, unresolved), ErrIncomplete},
		"empty":                        {nil, ErrIncomplete},
	} {
		if err := testCase.history.Check(time.Minute, t.TempDir()); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: Check returned %v, expected %v", name, err, testCase.expected)
		}
	}
}

func TestCheckAnswersAllowsOnlyPossibleEffectsOfUnresolvedWrites(t *testing.T) {
	first := buildPut(1, 5)
	buildUnresolved := func(request Request) Operation {
		request.Key = "k"
		return Operation{Request: request, Outcome: Unknown}
	}
	put := buildUnresolved(Request{Kind: Put, Value: 2 * PutStride, ExpectedVersion: 5})
	stalePut := buildUnresolved(Request{Kind: Put, Value: 2 * PutStride, ExpectedVersion: 4})
	deletion := buildUnresolved(Request{Kind: Delete, Overwrite: true})
	add := buildUnresolved(Request{Kind: Add, Delta: 3})
	update := buildUnresolved(Request{Kind: Update, Delta: 3})
	overdraft := buildUnresolved(Request{Kind: Add, Delta: -PutStride - 1})
	readFirst, readSecond := buildGet("k", PutStride, 5), buildGet("k", 2*PutStride, 9)

	for name, testCase := range map[string]struct {
		history  History
		expected error
	}{
		"no final read":           {buildHistory(first, put), nil},
		"put dropped":             {buildHistory(first, put, readFirst), nil},
		"put applied late":        {buildHistory(first, put, readFirst, readSecond), nil},
		"delete applied":          {buildHistory(first, deletion, buildGet("k", 0, 0)), nil},
		"add applied":             {buildHistory(first, add, buildGet("k", PutStride+3, 9)), nil},
		"update applied":          {buildHistory(first, update, buildGet("k", PutStride+3, 9)), nil},
		"update dropped":          {buildHistory(first, update, readFirst), nil},
		"put undone":              {buildHistory(first, put, readSecond, readFirst), ErrNotLinearizable},
		"put seen before call":    {buildHistory(first, readSecond, put), ErrNotLinearizable},
		"stale condition applied": {buildHistory(first, stalePut, readSecond), ErrNotLinearizable},
		"add applied twice":       {buildHistory(first, add, buildGet("k", PutStride+6, 9)), ErrNotLinearizable},
		"overdraft applied":       {buildHistory(first, overdraft, buildGet("k", -1, 9)), ErrNotLinearizable},
		"lost write":              {buildHistory(first, add, buildGet("k", 0, 0)), ErrNotLinearizable},
	} {
		if err := testCase.history.CheckAnswers(time.Minute, ""); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: CheckAnswers returned %v, expected %v", name, err, testCase.expected)
		}
	}
}

// Only a search can find where an unresolved write took effect.
func TestCheckerTimeoutFails(t *testing.T) {
	unknownUpdate := Operation{Request: Request{Kind: Update, Key: "k", Delta: 3}, Outcome: Unknown}
	if err := buildHistory(buildPut(1, 5), unknownUpdate, buildGet("k", PutStride+3, 9)).Check(0, ""); !errors.Is(err, ErrCheckerTimeout) {
		t.Fatalf("Check returned %v, expected %v", err, ErrCheckerTimeout)
	}
}
