package main

// The store has each account's changes and each payment's state, so the service needs no second database for them.

import (
	"net/http"
	"strings"
	"time"

	"bunting.example/wqkv/client"
)

const statementPageSize = 50

type statementLine struct {
	Time    time.Time         `json:"time"`
	Kind    client.ChangeKind `json:"kind"`
	Amount  int64             `json:"amount"`
	Balance int64             `json:"balance"`
	// These three are set for a payment, in the statements of both its accounts.
	Counterparty string `json:"counterparty,omitempty"`
	PaymentID    string `json:"payment_id,omitempty"`
	Note         string `json:"note,omitempty"`
}

type statement struct {
	// Lines are newest first.
	Lines []statementLine `json:"lines"`
	// Cursor selects the next page, and is empty after the last.
	Cursor        string    `json:"cursor"`
	CompleteSince time.Time `json:"complete_since"`
}

func (w *wallet) readStatement(request *http.Request, _ struct{}) (statement, error) {
	page, err := w.store.ListChanges(request.Context(), client.ListChangesRequest{
		Key: getAccountKey(request), Cursor: request.URL.Query().Get("cursor"), Limit: statementPageSize,
	})
	result := statement{Lines: []statementLine{}, Cursor: page.Cursor, CompleteSince: page.RetainedSince.UTC()}
	for _, change := range page.Changes {
		line := statementLine{Time: change.Time.UTC(), Kind: change.Kind, Amount: change.Delta, Balance: change.Balance}
		if id, ok := strings.CutPrefix(change.IdempotencyKey, paymentPrefix); ok {
			line.Counterparty = strings.TrimPrefix(change.Counterparty, accountPrefix)
			line.PaymentID = id
			line.Note = change.Metadata
		}
		result.Lines = append(result.Lines, line)
	}
	return result, err
}

type paymentStatus struct {
	State  client.State  `json:"state"`
	Reason client.Reason `json:"reason,omitempty"`
}

// readPayment changes nothing, so a status page may call it while the payment is still on its way.
func (w *wallet) readPayment(request *http.Request, _ struct{}) (paymentStatus, error) {
	result, err := w.store.Lookup(request.Context(), client.LookupRequest{Key: getAccountKey(request), IdempotencyKey: getIdempotencyKey(request)})
	return paymentStatus{result.State, result.Reason}, err
}
