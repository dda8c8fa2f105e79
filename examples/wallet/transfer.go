package main

// wqkv has no transaction across keys, so a transfer is a series of steps that any
// process may repeat at any time:
//
//  1. Create the transfer's record, as pending.
//  2. Debit the source, or decline, and store that decision in the same write.
//  3. If debited, credit the destination in the same way.
//  4. Record the outcome.
//  5. Remove the decisions from both accounts, and mark the record as cleaned up.
//
// Request IDs cannot deduplicate steps 2 and 3: they expire after request_retention,
// and recovery may come days later. A decision stored with the balance does not expire.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"bunting.example/wqkv/client"
)

const (
	accountPrefix  = "wallet/account/"
	transferPrefix = "wallet/transfer/"
)

type transferState string

const (
	statePending   transferState = "pending"
	stateCompleted transferState = "completed"
	stateDeclined  transferState = "declined"
)

var (
	errInvalid  = errors.New("invalid request")
	errConflict = errors.New("conflict")
	// errNotPending means that another process has already recorded the outcome.
	errNotPending = errors.New("the transfer is not pending")
)

type account struct {
	Balance int64 `json:"balance"`
	// Decisions says, for each unfinished transfer, whether it changed Balance.
	Decisions map[string]bool `json:"decisions,omitempty"`
}

type transferOrder struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

type transfer struct {
	transferOrder
	State       transferState `json:"state"`
	IsCleanedUp bool          `json:"cleaned_up"`
}

type wallet struct {
	store *client.Client
	// afterDebit runs between steps 2 and 3.
	afterDebit func()
}

func (w *wallet) createAccount(ctx context.Context, name string, balance int64) error {
	if balance < 0 {
		return fmt.Errorf("%w: balance is %d, expected 0 or more", errInvalid, balance)
	}
	created := document[account]{key: accountPrefix + name, content: account{Balance: balance}}
	isApplied, err := created.compareAndSet(ctx, w.store)
	if err == nil && !isApplied {
		return fmt.Errorf("%w: account %q exists", errConflict, name)
	}
	return err
}

// submitTransfer runs order at most once per id, and returns its outcome.
func (w *wallet) submitTransfer(ctx context.Context, id string, order transferOrder) (transferState, error) {
	if order.Amount <= 0 || order.From == order.To {
		return "", fmt.Errorf("%w: expected a positive amount and two different accounts", errInvalid)
	}
	// Accounts are never deleted, so this check holds until the transfer ends.
	for _, name := range []string{order.From, order.To} {
		if _, err := readDocument[account](ctx, w.store, accountPrefix+name); err != nil {
			return "", err
		}
	}
	created := document[transfer]{key: transferPrefix + id, content: transfer{transferOrder: order, State: statePending}}
	if _, err := created.compareAndSet(ctx, w.store); err != nil {
		return "", err
	}
	stored, err := readDocument[transfer](ctx, w.store, created.key)
	if err != nil {
		return "", err
	} else if stored.content.transferOrder != order {
		return "", fmt.Errorf("%w: transfer %q exists with other arguments", errConflict, id)
	}
	return w.finishTransfer(ctx, stored.key, order)
}

// finishTransfer runs steps 2 to 5.
func (w *wallet) finishTransfer(ctx context.Context, key string, order transferOrder) (state transferState, err error) {
	outcome, err := w.moveMoney(ctx, key, order)
	if err != nil && !errors.Is(err, errNotPending) {
		return "", err
	}
	err = updateDocument(ctx, w.store, key, func(record *transfer) (bool, error) {
		isPending := record.State == statePending
		if isPending {
			record.State = outcome
		}
		state = record.State
		return isPending, nil
	})
	if err != nil {
		return "", err
	}
	return state, w.cleanUpTransfer(ctx, key, order)
}

func (w *wallet) moveMoney(ctx context.Context, key string, order transferOrder) (transferState, error) {
	if isDebited, err := w.changeBalanceOnce(ctx, key, order.From, -order.Amount); err != nil || !isDebited {
		return stateDeclined, err
	}
	w.afterDebit()
	_, err := w.changeBalanceOnce(ctx, key, order.To, order.Amount)
	return stateCompleted, err
}

// changeBalanceOnce reads the transfer after the account. If the transfer is still pending,
// step 5 had not begun when the account was read, so a missing decision was never made.
// The compare-and-set proves that none has been made since.
func (w *wallet) changeBalanceOnce(ctx context.Context, transferKey, name string, delta int64) (isChanged bool, err error) {
	err = updateDocument(ctx, w.store, accountPrefix+name, func(target *account) (bool, error) {
		record, err := readDocument[transfer](ctx, w.store, transferKey)
		if err != nil {
			return false, err
		} else if record.content.State != statePending {
			return false, errNotPending
		}
		var isDecided bool
		if isChanged, isDecided = target.Decisions[transferKey]; isDecided {
			return false, nil
		}
		if delta > math.MaxInt64-target.Balance {
			return false, fmt.Errorf("the balance of account %q would overflow; the transfer stays pending", name)
		}
		if isChanged = target.Balance+delta >= 0; isChanged {
			target.Balance += delta
		}
		if target.Decisions == nil {
			target.Decisions = map[string]bool{}
		}
		target.Decisions[transferKey] = isChanged
		return true, nil
	})
	return isChanged, err
}

func (w *wallet) cleanUpTransfer(ctx context.Context, key string, order transferOrder) error {
	for _, name := range []string{order.From, order.To} {
		err := updateDocument(ctx, w.store, accountPrefix+name, func(target *account) (bool, error) {
			_, isDecided := target.Decisions[key]
			delete(target.Decisions, key)
			return isDecided, nil
		})
		if err != nil {
			return err
		}
	}
	return updateDocument(ctx, w.store, key, func(record *transfer) (bool, error) {
		shouldWrite := !record.IsCleanedUp
		record.IsCleanedUp = true
		return shouldWrite, nil
	})
}

// recoverTransfers finishes every unfinished transfer. It is safe while other processes work on them.
func (w *wallet) recoverTransfers(ctx context.Context) (lastError error) {
	for entry, err := range w.store.ScanAll(ctx, transferPrefix) {
		var record transfer
		if err == nil {
			err = json.Unmarshal(entry.Value, &record)
		}
		if err == nil && !record.IsCleanedUp {
			_, err = w.finishTransfer(ctx, entry.Key, record.transferOrder)
		}
		if err != nil {
			lastError = err
		}
	}
	return lastError
}
