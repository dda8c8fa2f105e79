package main

// The service keeps no state and has no recovery code. A payment's ID is its idempotency key, so the cluster
// applies it once, finishes it if this process dies, and answers a repeat with the first outcome.

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"bunting.example/wqkv/client"
)

const (
	accountPrefix = "wallet/account/"
	holdTimeout   = 7 * 24 * time.Hour
)

type wallet struct{ store *client.Client }

type account struct {
	Balance int64 `json:"balance"`
}

type paymentOrder struct {
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	// IsHold reserves the amount until a capture or a void.
	IsHold bool `json:"hold"`
}

// captureOrder needs exactly one of its fields, which the client checks.
type captureOrder struct {
	Amount     *int64 `json:"amount"`
	CaptureAll bool   `json:"capture_all"`
}

type outcome struct {
	Applied bool          `json:"applied"`
	Reason  client.Reason `json:"reason,omitempty"`
}

func getAccountKey(request *http.Request) string { return accountPrefix + request.PathValue("name") }

func buildOutcome(result client.WriteResult, err error) (outcome, error) {
	return outcome{result.Applied, result.Reason}, err
}

func (w *wallet) createAccount(request *http.Request, opened account) (account, error) {
	if opened.Balance < 0 {
		return opened, fmt.Errorf("%w: balance is %d, expected 0 or more", errInvalid, opened.Balance)
	}
	// With the idempotency key, a repeat after a lost answer succeeds too.
	result, err := w.store.Put(request.Context(), client.PutRequest{Key: getAccountKey(request), Balance: &opened.Balance, IdempotencyKey: "create"})
	if err == nil && !result.Applied {
		err = fmt.Errorf("%w: account %q exists", errConflict, request.PathValue("name"))
	}
	return opened, err
}

func (w *wallet) readAccount(request *http.Request, _ struct{}) (account, error) {
	entry, err := w.store.Get(request.Context(), getAccountKey(request))
	if err != nil {
		return account{}, err
	} else if !entry.Found {
		return account{}, fmt.Errorf("account %q: %w", request.PathValue("name"), errNotFound)
	}
	balance, err := strconv.ParseInt(string(entry.Value), 10, 64)
	return account{balance}, err
}

// getIdempotencyKey has a prefix, so that no payment's ID collides with the key of createAccount.
func getIdempotencyKey(request *http.Request) string { return "payment/" + request.PathValue("id") }

func (w *wallet) submitPayment(request *http.Request, order paymentOrder) (outcome, error) {
	transfer := client.TransferRequest{From: getAccountKey(request), To: accountPrefix + order.To, Amount: order.Amount, IdempotencyKey: getIdempotencyKey(request)}
	if order.IsHold {
		transfer.HoldTimeout = holdTimeout
		return buildOutcome(w.store.Hold(request.Context(), transfer))
	}
	return buildOutcome(w.store.Transfer(request.Context(), transfer))
}

func (w *wallet) capturePayment(request *http.Request, order captureOrder) (outcome, error) {
	capture := client.CaptureRequest{
		From: getAccountKey(request), IdempotencyKey: getIdempotencyKey(request), Amount: order.Amount, CaptureAll: order.CaptureAll,
	}
	return buildOutcome(w.store.Capture(request.Context(), capture))
}

func (w *wallet) voidPayment(request *http.Request, _ struct{}) (outcome, error) {
	return buildOutcome(w.store.Void(request.Context(), client.VoidRequest{From: getAccountKey(request), IdempotencyKey: getIdempotencyKey(request)}))
}
