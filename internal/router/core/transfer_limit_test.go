package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func buildTransfer() *command.Command {
	return &command.Command{Kind: command.Transfer, Key: []byte("from"), Destination: []byte("to"), Amount: 1, RequestID: command.NewRequestID()}
}

// submitRequest returns the location of the result, whose pointer is nil until request ends.
func (f *fixture) submitRequest(request *command.Command, timeout time.Duration) **command.Result {
	var final *command.Result
	f.core.Submit(testShard, request, Options{Timeout: timeout}, f.now, func(result *command.Result) { final = new(*result) })
	return &final
}

// fillTransferLimit starts maxShardTransfers transfers, and checks that none is refused.
func (f *fixture) fillTransferLimit(timeout time.Duration) {
	f.t.Helper()
	for index := range maxShardTransfers {
		if result := *f.submitRequest(buildTransfer(), timeout); result != nil {
			f.t.Fatalf("transfer %d ended at once with status %s (%s); expected it to be in flight", index, result.Status, result.Message)
		}
	}
}

func (f *fixture) expectLimitRefusal(request *command.Command, expectedStatus command.Status) {
	f.t.Helper()
	result := *f.submitRequest(request, time.Second)
	if result == nil || result.Status != expectedStatus || result.Refusal != command.RefusalClientLimit {
		f.t.Fatalf("the result of the %v is %+v; expected status %s with refusal client_limit", request.Kind, result, expectedStatus)
	}
}

func TestTransferLimitRefusesOnlyTheExcess(t *testing.T) {
	f := newFixture(t)
	f.links[0].answer = answerWith(command.Result{Status: command.StatusOK})
	f.fillTransferLimit(time.Second)
	f.expectLimitRefusal(buildTransfer(), command.StatusExhausted)
	add := f.submitRequest(&command.Command{Kind: command.Add, Key: []byte("from"), Delta: 1, RequestID: command.NewRequestID()}, time.Second)
	f.runFor(100 * time.Millisecond)
	if *add == nil || (*add).Status != command.StatusOK {
		t.Errorf("the result of the Add is %+v; expected status ok", *add)
	}
	if count := f.links[0].requestCount; count != maxShardTransfers+1 || f.core.CountInFlight() != 0 {
		t.Errorf("%d requests were sent and %d are in flight; expected %d and 0", count, f.core.CountInFlight(), maxShardTransfers+1)
	}
	f.fillTransferLimit(time.Second)
}

func TestTransferLimitKeepsAResendUnknown(t *testing.T) {
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = func(*command.SessionRequest) *command.Result { return nil }
	}
	unanswered := buildTransfer()
	first := f.submitRequest(unanswered, 10*time.Millisecond)
	if f.runFor(20 * time.Millisecond); *first == nil || (*first).Status != command.StatusUnknown {
		t.Fatalf("the result of the unanswered transfer is %+v; expected status unknown", *first)
	}
	f.fillTransferLimit(time.Second)
	f.expectLimitRefusal(unanswered, command.StatusUnknown)
}
