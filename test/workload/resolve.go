package workload

import (
	"context"
	"errors"
	"fmt"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/test/history"
)

// unresolvedUpdateError carries what a Resolve needs to settle an Update.
type unresolvedUpdateError struct {
	error
	request client.Write
	// value is the last result of the Update's function, which is the one in the unresolved write.
	value int64
}

func (e unresolvedUpdateError) Unwrap() error { return e.error }

// resolveWrite calls Resolve until the write of operation, whose last attempt failed with cause, is
// settled. It never falls back to a resend: a Resolve without an answer may have canceled the write.
func (s *session) resolveWrite(ctx context.Context, operation *history.Operation, cause error) {
	request := operation.Request
	update, isUpdate := errors.AsType[unresolvedUpdateError](cause)
	result, isResolved := s.repeatResolve(ctx, operation, update.request)
	switch response := (history.Response{OK: result.Outcome == client.OutcomeApplied, Value: result.Balance, Version: result.Version}); {
	case !isResolved:
	case result.Outcome == client.OutcomeCanceled || isUpdate && result.Outcome == client.OutcomeRejected:
		operation.Outcome, operation.IsCanceled = history.Refused, true
	case result.Outcome != client.OutcomeApplied && result.Outcome != client.OutcomeRejected:
		s.recordError(fmt.Errorf("%v: Resolve returned %s", operation, result.Outcome))
	case request.Kind == history.Put && !response.OK: // only a resend returns the value
	default:
		if isUpdate {
			response.Value = update.value
		} else if request.Kind == history.Transfer {
			response.Version, operation.Reason = 0, result.Reason // as in the answer to a Transfer
		}
		operation.Outcome, operation.Response = history.Answered, response
	}
	operation.IsResolved = isResolved
}

// repeatResolve resolves update, which only the Go client can do, or else the request of operation.
func (s *session) repeatResolve(ctx context.Context, operation *history.Operation, update client.Write) (client.ResolveResult, bool) {
	for ctx.Err() == nil {
		var result client.ResolveResult
		var err error
		driver := s.selectDriver()
		attemptContext, cancel := context.WithTimeout(ctx, s.config.Timeout)
		if update != nil {
			driver = goDriver{s.goClient}
			result, err = s.goClient.Resolve(attemptContext, update)
		} else {
			result, err = driver.sendResolve(attemptContext, operation.Request)
		}
		cancel()
		if operation.Return = s.getElapsed(); err != nil {
			s.noteFailure(operation, driver, err, true)
		} else if result.Outcome != client.OutcomePending || operation.Request.Kind != history.Transfer {
			return result, true
		}
		timeutil.Sleep(ctx, retryDelay)
	}
	return client.ResolveResult{}, false
}
