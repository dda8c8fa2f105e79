package test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/rpcclient"
)

// voidAmount stands for a Void in a list of the amounts of captures.
const voidAmount = -1

// closeFunc closes the hold of from, and returns "applied", the reason of the rejection, or "failed_precondition".
type closeFunc func(from string, amount int64) string

func (c *testCluster) listCloseFuncs(holdID command.RequestID) map[string]closeFunc {
	ctx, store := c.t.Context(), c.openClient()
	describeAnswer := func(reason string, err error) string {
		if errors.Is(err, client.ErrFailedPrecondition) || connect.CodeOf(err) == connect.CodeFailedPrecondition {
			return "failed_precondition"
		} else if err != nil {
			return err.Error()
		}
		return cmp.Or(reason, "applied")
	}
	adaptCall := func(call func(*command.Command) (command.Result, error)) closeFunc {
		return func(from string, amount int64) string {
			request := command.Command{
				Kind: command.Capture, Key: []byte(from), RequestID: holdID,
				Capture: command.CaptureArguments{Amount: amount},
			}
			if amount == voidAmount {
				request.Kind, request.Capture.Amount = command.Void, 0
			}
			result, err := call(&request)
			return describeAnswer(result.GetRejection(), err)
		}
	}
	grpcChannel, jsonChannel := rpcclient.NewGRPCChannel(c.Endpoints, nil, false), rpcclient.NewJSONChannel(c.Endpoints[0], nil)
	c.t.Cleanup(func() { requireNoError(c.t, errors.Join(grpcChannel.Close(), jsonChannel.Close())) })
	return map[string]closeFunc{
		"grpc": adaptCall(func(request *command.Command) (command.Result, error) {
			return rpcclient.Call(ctx, grpcChannel, request)
		}),
		"json": adaptCall(func(request *command.Command) (command.Result, error) {
			return rpcclient.Call(ctx, jsonChannel, request)
		}),
		"stream": adaptCall(func(request *command.Command) (command.Result, error) { return grpcChannel.CallOnStream(ctx, request) }),
		"go": func(from string, amount int64) string {
			if amount == voidAmount {
				result, err := store.Void(ctx, client.VoidRequest{From: from, RequestID: client.RequestID(holdID)})
				return describeAnswer(string(result.Reason), err)
			}
			request := client.CaptureRequest{From: from, RequestID: client.RequestID(holdID), CaptureAll: amount == 0}
			if amount > 0 {
				request.Amount = &amount
			}
			result, err := store.Capture(ctx, request)
			return describeAnswer(string(result.Reason), err)
		},
		"cli": func(from string, amount int64) string {
			arguments := []string{"capture", from, "--request-id", holdID.String(), "--json", "--endpoints", c.Endpoints[0]}
			if amount == voidAmount {
				arguments[0] = "void"
			} else if amount > 0 {
				arguments = append(arguments, fmt.Sprint("--amount=", amount))
			} else {
				arguments = append(arguments, "--all")
			}
			output, exitCode := c.runBinary(arguments...)
			var result struct{ Reason string }
			if exitCode == 6 {
				return "failed_precondition"
			} else if err := json.NewDecoder(strings.NewReader(output)).Decode(&result); err != nil || (exitCode == 0) != (result.Reason == "") {
				return output
			}
			return describeAnswer(result.Reason, nil)
		},
	}
}

func TestClosingsMatchTheMoneyOnEveryInterface(t *testing.T) {
	c := startCluster(t, 5, 5)
	store, amounts := c.openClient(), [...]int64{0, 30, 20, voidAmount}
	holdID := command.NewRequestID()
	for interfaceName, closeHold := range c.listCloseFuncs(holdID) {
		for name, first := range map[string]struct {
			amount, expectedCredit int64
			// expected has the answer to each of amounts.
			expected [len(amounts)]string
		}{
			"whole":       {0, 30, [...]string{"applied", "applied", "failed_precondition", "hold_captured"}},
			"with amount": {30, 30, [...]string{"applied", "applied", "failed_precondition", "hold_captured"}},
			"partial":     {20, 20, [...]string{"failed_precondition", "failed_precondition", "applied", "hold_captured"}},
			"refused":     {20, 0, [...]string{"destination_not_found", "destination_not_found", "destination_not_found", "destination_not_found"}},
			"void":        {voidAmount, 0, [...]string{"hold_voided", "hold_voided", "hold_voided", "applied"}},
			"expiry":      {0, 0, [...]string{"hold_expired", "hold_expired", "hold_expired", "hold_expired"}},
		} {
			hold := client.TransferRequest{From: interfaceName + "/" + name + "/from", To: interfaceName + "/" + name + "/to", Amount: 30, HoldTimeout: time.Hour, RequestID: client.RequestID(holdID)}
			balances := map[string]int64{hold.From: 100, hold.To: 0}
			switch name {
			case "refused":
				delete(balances, hold.To)
			case "expiry":
				hold.HoldTimeout = time.Millisecond
			}
			for key, balance := range balances {
				_, err := store.Put(t.Context(), client.PutRequest{Key: key, Balance: &balance})
				requireNoError(t, err)
			}
			_, err := store.Hold(t.Context(), hold)
			if requireNoError(t, err); name == "expiry" {
				c.waitForOutput("100", "get", hold.From, "--raw")
			}
			closeHold(hold.From, first.amount)
			for index, amount := range amounts {
				if actual := closeHold(hold.From, amount); actual != first.expected[index] {
					t.Errorf("%s: after the closing %q, the amount %d gave %s, expected %s", interfaceName, name, amount, actual, first.expected[index])
				}
			}
			for key, change := range map[string]int64{hold.From: -first.expectedCredit, hold.To: first.expectedCredit} {
				entry, err := store.Get(t.Context(), key)
				if balance, exists := balances[key]; err != nil || exists && string(entry.Value) != fmt.Sprint(balance+change) {
					t.Errorf("%s has %s, error %v; expected %d", key, entry.Value, err, balance+change)
				}
			}
		}
	}
}
