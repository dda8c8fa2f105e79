package history

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/client"
)

func buildWalletOperation(request Request, isOK bool, balance int64) Operation {
	return Operation{Request: request, IsWallet: true, Outcome: Answered, Response: Response{OK: isOK, Value: balance}}
}

func readWallets(from, to int64) []Operation {
	return []Operation{buildWalletOperation(Request{Kind: Get, Key: "from"}, true, from), buildWalletOperation(Request{Kind: Get, Key: "to"}, true, to)}
}

func TestCheckFindsEachPaymentViolation(t *testing.T) {
	id := client.NewRequestID()
	buildPayment := func(request Request, reason client.Reason, balance int64) []Operation {
		request.Key, request.RequestID = "from", id
		operation := buildWalletOperation(request, reason == "", balance)
		operation.Reason = reason
		return []Operation{operation}
	}
	buildClosing := func(kind Kind, amount int64, reason client.Reason) []Operation {
		return buildPayment(Request{Kind: kind, Amount: amount}, reason, 0)
	}
	buildSnapshot := func(sum int64) []Operation {
		return []Operation{buildWalletOperation(Request{Kind: Snapshot}, true, sum)}
	}
	request := Request{Kind: Transfer, To: "to", Amount: 7, MinBalance: -9}
	holdRequest, shortHoldRequest, overdraftRequest, misaddressedRequest := request, request, request, request
	holdRequest.HoldTimeout, shortHoldRequest.HoldTimeout, overdraftRequest.MinBalance, misaddressedRequest.To = time.Hour, 1, -6, "missing"
	transfer, hold := buildPayment(request, "", -7), buildPayment(holdRequest, "", -7)
	refused, unresolved := buildPayment(request, "", 0), buildPayment(request, "", 0)
	refused[0].Outcome, refused[0].Response, unresolved[0].Outcome, unresolved[0].Response = Refused, Response{}, Unknown, Response{}
	refund := buildPayment(misaddressedRequest, client.ReasonDestinationNotFound, 0)

	for name, testCase := range map[string]struct {
		steps    [][]Operation
		expected error
	}{
		"transfer":                 {[][]Operation{transfer, buildSnapshot(0), readWallets(-7, 7)}, nil},
		"refund":                   {[][]Operation{refund, readWallets(0, 0)}, nil},
		"partial capture":          {[][]Operation{hold, readWallets(-7, 0), buildClosing(Capture, 5, ""), buildClosing(Void, 0, client.ReasonHoldCaptured), readWallets(-5, 5)}, nil},
		"void":                     {[][]Operation{hold, buildClosing(Void, 0, ""), buildClosing(Capture, 0, client.ReasonHoldVoided), readWallets(0, 0)}, nil},
		"expiry":                   {[][]Operation{buildPayment(shortHoldRequest, "", -7), readWallets(0, 0), buildClosing(Void, 0, client.ReasonHoldExpired), readWallets(0, 0)}, nil},
		"credit lost":              {[][]Operation{transfer, readWallets(-7, 0)}, ErrMoneyChanged},
		"transfer doubled":         {[][]Operation{transfer, readWallets(-14, 14)}, ErrMoneyChanged},
		"refund lost":              {[][]Operation{refund, readWallets(-7, 0)}, ErrMoneyChanged},
		"refused transfer applied": {[][]Operation{refused, readWallets(-7, 7)}, ErrMoneyChanged},
		"credit after the answer":  {[][]Operation{transfer, readWallets(-7, 0), readWallets(-7, 7)}, ErrNotLinearizable},
		"hold credited when open":  {[][]Operation{hold, readWallets(-7, 7), buildClosing(Capture, 0, ""), readWallets(-7, 7)}, ErrNotLinearizable},
		"existing wallet refused":  {[][]Operation{buildPayment(request, client.ReasonDestinationNotFound, 0), readWallets(0, 0)}, ErrNotLinearizable},
		"overdraft":                {[][]Operation{buildPayment(overdraftRequest, "", -7), readWallets(-7, 7)}, ErrImpossibleOutcome},
		"covered amount declined":  {[][]Operation{buildPayment(request, client.ReasonBelowMinBalance, 0), readWallets(0, 0)}, ErrImpossibleOutcome},
		"captured and voided":      {[][]Operation{hold, buildClosing(Capture, 0, ""), buildClosing(Void, 0, ""), readWallets(0, 7)}, ErrAppliedTwice},
		"voided by no one":         {[][]Operation{hold, buildClosing(Capture, 0, client.ReasonHoldVoided), readWallets(0, 0)}, ErrRefusedVisible},
		"hold lost":                {[][]Operation{hold, buildClosing(Capture, 0, client.ReasonHoldNotFound), readWallets(0, 0)}, ErrImpossibleOutcome},
		"early expiry":             {[][]Operation{hold, buildClosing(Void, 0, client.ReasonHoldExpired), readWallets(0, 0)}, ErrImpossibleOutcome},
		"open hold":                {[][]Operation{hold, readWallets(-7, 0)}, ErrIncomplete},
		"unresolved transfer":      {[][]Operation{unresolved, readWallets(-7, 0)}, ErrIncomplete},
		"snapshot misses money":    {[][]Operation{transfer, buildSnapshot(-7), readWallets(-7, 7)}, ErrSnapshotSum},
	} {
		creations := []Operation{
			buildWalletOperation(Request{Kind: Add, Key: "from", Create: true}, true, 0), buildWalletOperation(Request{Kind: Add, Key: "to", Create: true}, true, 0),
		}
		if err := buildHistory(append(creations, slices.Concat(testCase.steps...)...)...).Check(time.Minute, ""); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: Check returned %v, expected %v", name, err, testCase.expected)
		}
	}
}
