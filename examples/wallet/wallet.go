package main

// The service keeps no state and has no recovery code. A payment's ID is its idempotency key, so the cluster
// applies it once, finishes it if this process dies, and answers a repeat with the first outcome.

import (
	"fmt"
	"net/http"
	"time"

	"bunting.example/wqkv/client"
)

const (
	accountPrefix = "wallet/account/"
	// paymentPrefix keeps the ID of a payment from colliding with that of a signup.
	paymentPrefix = "payment/"
	holdTimeout   = 7 * 24 * time.Hour
)

type wallet struct{ store *client.Client }

type account struct {
	Balance int64 `json:"balance"`
}

// datedOrder is part of every order.
type datedOrder struct {
	// CreatedAt is when the caller created the signup or the payment. Every later request about it has the same time.
	// A cluster that can forget idempotency keys requires it.
	CreatedAt time.Time `json:"created_at"`
}

type signupOrder struct {
	datedOrder
	// ID differs for each opening of an account, because the outcome of an earlier one outlives the account.
	ID string `json:"id"`
	// With an Asset, the balance starts at 0 and changes only by payments. Without one it is a plain key with this Balance.
	Asset   string `json:"asset"`
	Balance int64  `json:"balance"`
}

type paymentOrder struct {
	datedOrder
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	// IsHold reserves the amount until a capture or a void.
	IsHold bool `json:"hold"`
	// Note appears in the statements of both accounts.
	Note string `json:"note"`
}

// captureOrder needs exactly one of Amount and CaptureAll, which the client checks.
type captureOrder struct {
	datedOrder
	Amount     *int64 `json:"amount"`
	CaptureAll bool   `json:"capture_all"`
	// ExpiresAt is from the first answer to the hold. A restored cluster can require it.
	ExpiresAt time.Time `json:"expires_at"`
}

type outcome struct {
	Applied        bool          `json:"applied"`
	Reason         client.Reason `json:"reason,omitempty"`
	FailedLegIndex int           `json:"failed_leg_index,omitempty"`
	ExpiresAt      time.Time     `json:"expires_at,omitzero"`
}

func getAccountKey(request *http.Request) string { return accountPrefix + request.PathValue("name") }

func buildOutcome(result client.WriteResult, err error) (outcome, error) {
	return outcome{result.Applied, result.Reason, result.FailedLegIndex, result.ExpiresAt}, err
}

func (w *wallet) createAccount(request *http.Request, order signupOrder) (account, error) {
	opened := account{order.Balance}
	if order.ID == "" || order.Balance < 0 || order.Asset != "" && order.Balance != 0 {
		return opened, fmt.Errorf("%w: id is %q and balance is %d, expected an ID and 0 or, without an asset, more", errInvalid, order.ID, order.Balance)
	}
	// With the idempotency key, a repeat after a lost answer succeeds too.
	key, idempotencyKey := getAccountKey(request), "signup/"+order.ID
	var result client.WriteResult
	var err error
	if order.Asset != "" {
		result, err = w.store.CreateAccount(request.Context(), client.CreateAccountRequest{
			Key: key, Asset: order.Asset, IdempotencyKey: idempotencyKey, FirstSentAt: order.CreatedAt,
		})
	} else {
		result, err = w.store.Put(request.Context(), client.PutRequest{
			Key: key, Balance: &order.Balance, IdempotencyKey: idempotencyKey, FirstSentAt: order.CreatedAt,
		})
	}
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
	balance, isBalance := entry.GetBalance()
	if !isBalance {
		return account{}, fmt.Errorf("%w: account %q has no balance", errConflict, request.PathValue("name"))
	}
	return account{balance}, nil
}

func getIdempotencyKey(request *http.Request) string { return paymentPrefix + request.PathValue("id") }

func (w *wallet) submitPayment(request *http.Request, order paymentOrder) (outcome, error) {
	transfer := client.TransferRequest{
		From: getAccountKey(request), To: accountPrefix + order.To, Amount: order.Amount,
		IdempotencyKey: getIdempotencyKey(request), FirstSentAt: order.CreatedAt, Metadata: order.Note,
	}
	if order.IsHold {
		transfer.HoldTimeout = holdTimeout
		return buildOutcome(w.store.Hold(request.Context(), transfer))
	}
	return buildOutcome(w.store.Transfer(request.Context(), transfer))
}

func (w *wallet) capturePayment(request *http.Request, order captureOrder) (outcome, error) {
	capture := client.CaptureRequest{
		From: getAccountKey(request), IdempotencyKey: getIdempotencyKey(request), FirstSentAt: order.CreatedAt,
		Amount: order.Amount, CaptureAll: order.CaptureAll, ExpiresAt: order.ExpiresAt,
	}
	return buildOutcome(w.store.Capture(request.Context(), capture))
}

func (w *wallet) voidPayment(request *http.Request, order datedOrder) (outcome, error) {
	void := client.VoidRequest{From: getAccountKey(request), IdempotencyKey: getIdempotencyKey(request), FirstSentAt: order.CreatedAt}
	return buildOutcome(w.store.Void(request.Context(), void))
}
