package check

import (
	"time"

	"bunting.example/independent/record"
)

// The indexes of ShortRetention.Calls that a test corrupts.
const (
	forgottenAddIndex = iota + 1
	forgottenResolveIndex
	addReadIndex
	_
	_
	forgottenCaptureIndex
)

// addCanceledClosers adds two holds. A Resolve cancels one method of each, and the other method closes it.
func (f *fixture) addCanceledClosers() {
	const wholePayee = record.MoneyPrefix + "whole"
	for _, canceled := range []record.Method{record.Capture, record.Void} {
		id := "canceled " + string(canceled)
		closer := request{Method: canceled, Key: payer, RequestID: id}
		otherCloser := request{Method: record.Void, Key: payer, RequestID: id}
		closingReason := "hold_voided"
		if canceled == record.Void {
			otherCloser.Method = record.Capture
			closingReason = "hold_captured"
		}
		f.addHold(id, request{Method: record.Transfer, Key: payer, To: wholePayee, Amount: 5, HoldTimeout: time.Hour, RequestID: id}, 70)
		f.addCall("repeat hold", f.getCall(id).Request, f.getCall(id).Response)
		f.addCall("cancel "+string(canceled), closer.BuildResolve(), response{Outcome: "canceled", Reason: "canceled"})
		f.addCall("late "+string(canceled), closer, response{Reason: "canceled"})
		f.addCall("other than "+string(canceled), otherCloser, response{Applied: true})
		f.addCall("", closer, response{Reason: closingReason})
		f.addCall("last "+string(canceled), closer, response{Reason: closingReason})
	}
	f.addRead("read whole capture", wholePayee, "5", 2)
}

// addDeadlines adds the calls to a restored cluster, for a hold that is still open and one past its expires_at.
func (f *fixture) addDeadlines() {
	lateCapture := *f.getCall("overdue capture")
	lateCapture.Response = response{Code: "unavailable"}
	f.RestoredHoldCalls = []record.Call{*f.getCall("repeat hold"), *f.getCall("other than Void"), lateCapture}
}

func (f *fixture) addShortRetention() {
	add := request{Method: record.Add, Key: payer, Amount: 1, IdempotencyKey: "add", FirstSentUnixMs: originUnixMs}
	hold := request{Method: record.Transfer, Key: record.SourceKey, To: payee, Amount: 1, HoldTimeout: time.Hour, RequestID: "hold"}
	capture := request{Method: record.Capture, Key: record.SourceKey, To: payee, RequestID: "hold"}
	calls := []record.Call{
		{Request: add, Response: response{Applied: true, Version: 1, Balance: 1}},
		forgottenAddIndex:     {Request: add, Response: response{Code: "failed_precondition"}},
		forgottenResolveIndex: {Request: add.BuildResolve(), Response: response{Outcome: "expired"}},
		addReadIndex:          {Request: request{Method: record.Get, Key: payer}, Response: response{Found: true, Value: "1"}},
		{Request: hold, Response: response{Applied: true}},
		{Request: capture, Response: response{Applied: true}},
		forgottenCaptureIndex: {Request: capture, Response: response{Code: "failed_precondition"}},
		{Request: request{Method: record.Get, Key: payee}, Response: response{Found: true, Value: "1"}},
	}
	for index := range calls {
		start := time.Duration(index) * time.Minute
		calls[index].Interval = record.Interval{Start: start, End: start + time.Second}
	}
	f.ShortRetention = record.ShortRetention{Retention: 10 * time.Second, Calls: calls}
}
