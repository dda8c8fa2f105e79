package workload

import (
	"context"
	"slices"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/test/history"
)

const (
	walletInfix = "/wallet/"
	// maxOpenHolds keeps a hold open for some steps, so that faults and its expiry can come before its closing.
	maxOpenHolds = 6
	// Half of the holds have a timeout below maxShortHoldTimeout, which races with their closing.
	maxShortHoldTimeout = 500 * time.Millisecond
)

// runPaymentStep creates a wallet at its first debit, so that earlier credits to it are refunded.
func (s *session) runPaymentStep(ctx context.Context) {
	transfer := history.Request{Kind: history.Transfer, Key: s.selectKey(walletInfix), Amount: s.selectAmount(), MinBalance: -overdraftLimit}
	for transfer.To = transfer.Key; transfer.To == transfer.Key; {
		transfer.To = s.selectKey(walletInfix)
	}
	switch choice := s.random.IntN(100); {
	case choice < 15:
		s.executeBatchGet(ctx, []string{transfer.To, transfer.Key})
	case choice < 70:
		if s.executeRequest(ctx, transfer).Reason == client.ReasonNotFound {
			s.executeRequest(ctx, history.Request{Kind: history.Add, Key: transfer.Key, MinBalance: -overdraftLimit, Create: true})
		}
		s.executeRequest(ctx, history.Request{Kind: history.Get, Key: transfer.To})
	default:
		if holds := s.listOpenHolds(); len(holds) < maxOpenHolds {
			s.openHold(ctx, transfer)
		} else {
			s.closeHold(ctx, holds[s.random.IntN(2)]) // Few candidates make sessions race for one hold.
		}
	}
}

func (w *Workload) listOpenHolds() []history.Request {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.openHolds)
}

// openHold fixes the amount of the hold's Capture, since a second one with another amount would be an error.
func (s *session) openHold(ctx context.Context, hold history.Request) {
	if hold.HoldTimeout = time.Hour; s.random.IntN(2) == 0 {
		hold.HoldTimeout = time.Duration(1+s.random.Int64N(maxShortHoldTimeout.Milliseconds())) * time.Millisecond
	}
	opened := s.executeRequest(ctx, hold)
	if !opened.Response.OK {
		return
	}
	capture := history.Request{Kind: history.Capture, Key: hold.Key, To: hold.To, RequestID: opened.Request.RequestID, UsesIdempotencyKey: opened.Request.UsesIdempotencyKey}
	if s.random.IntN(2) == 0 {
		capture.Amount = 1 + s.random.Int64N(hold.Amount)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openHolds = append(s.openHolds, capture)
}

// closeHold sends capture, or a Void in its place. After a refusal the hold stays a candidate.
func (s *session) closeHold(ctx context.Context, closing history.Request) {
	if s.random.IntN(3) == 0 {
		closing.Kind, closing.Amount = history.Void, 0
	}
	if s.executeRequest(ctx, closing).Outcome == history.Answered {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.openHolds = slices.DeleteFunc(s.openHolds, func(open history.Request) bool { return open.RequestID == closing.RequestID })
	}
}
