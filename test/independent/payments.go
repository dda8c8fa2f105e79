package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bunting.example/independent/record"
	"bunting.example/wqkv/client"
)

// The balances are small beside the amounts, so that many debits are rejected.
const (
	initialBalance = 2000
	maxAmount      = 300
)

func (r *run) createAccounts() error {
	balances := map[string]int64{record.SourceKey: 1e9, record.SinkKey: 0, merchantKey: 0}
	for _, key := range payerKeys {
		balances[key] = 1e9
	}
	for _, key := range slices.Concat(accountKeys, expiryKeys) {
		balances[key] = initialBalance
	}
	return r.putBalances(balances)
}

// putBalances creates keys, with request IDs that every protocol version and every retention accepts.
func (r *run) putBalances(balances map[string]int64) error {
	for key, balance := range balances {
		request := record.Request{Method: record.Put, Key: key, Amount: balance, RequestID: client.NewRequestID().String()}
		if response := r.send(r.targets.goClient, request, 30*time.Second); !response.Applied {
			return fmt.Errorf("put of %s: %+v", key, response)
		}
	}
	return nil
}

func newTransfer() record.Request {
	request := record.Request{Method: record.Transfer, Amount: 1 + rand.N[int64](maxAmount)}
	for request.Key == request.To {
		request.Key, request.To = pickSkewed(accountKeys), pickSkewed(accountKeys)
	}
	return addIdentity(request)
}

func newHold() record.Request {
	hold := newTransfer()
	hold.HoldTimeout = pickRandom([]time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second, time.Hour})
	return hold
}

func (r *run) transferMoney() {
	request := newTransfer()
	if rand.N(12) == 0 {
		request.To = record.MissingKey
	}
	r.executeWrite(request)
}

func (r *run) transferToSink() {
	r.executeWrite(addIdentity(record.Request{Method: record.Transfer, Key: record.SourceKey, To: record.SinkKey, Amount: 1}))
}

func (r *run) readSinkThenSource() {
	r.sendAnywhere(record.Request{Method: record.Get, Key: record.SinkKey})
	r.sendAnywhere(record.Request{Method: record.Get, Key: record.SourceKey})
}

// openAndCloseHold lets a Capture, a Void and the expiry race. It also closes holds that were not opened.
func (r *run) openAndCloseHold() {
	hold := newHold()
	if rand.N(6) == 0 {
		hold.To = record.MissingKey
	}
	expiresUnixMs := r.executeWrite(hold).ExpiresUnixMs
	pause := rand.N(500 * time.Millisecond)
	if expiresUnixMs != 0 && hold.HoldTimeout <= time.Second && rand.N(3) == 0 {
		pause = time.Until(time.UnixMilli(expiresUnixMs)) + rand.N(8*time.Millisecond) - 4*time.Millisecond
	}
	r.sleep(pause)
	capture, void := copyIdentity(record.Capture, hold), copyIdentity(record.Void, hold)
	if rand.N(2) == 0 {
		capture.Amount = 1 + rand.N(hold.Amount)
	}
	var closers sync.WaitGroup
	for _, request := range pickRandom([][]record.Request{{capture}, {void}, {capture, void}}) {
		closers.Go(func() {
			r.closeHold(request, map[record.Method]record.Request{record.Capture: void, record.Void: capture}[request.Method])
		})
	}
	closers.Wait()
}

// closeHold sends closer, sometimes after its Resolve. If that cancels it, otherCloser closes the hold.
func (r *run) closeHold(closer, otherCloser record.Request) {
	if rand.N(4) == 0 {
		r.sendAnywhere(pickRetry(closer))
	}
	if r.executeWrite(closer).Reason == "canceled" {
		r.executeWrite(otherCloser)
		r.executeWrite(closer)
	}
}
