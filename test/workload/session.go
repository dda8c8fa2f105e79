package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/test/history"
)

const (
	retryDelay = 20 * time.Millisecond
	// updateTimeout covers an Update's reads and writes, and its wait for other callers' writes.
	updateTimeout = time.Minute
	// One first attempt in shortTimeoutPeriod is abandoned within maxShortTimeout, so that its resend or Resolve races with it.
	shortTimeoutPeriod = 20
	maxShortTimeout    = 3 * time.Millisecond
)

// session is one sequential client.
type session struct {
	*Workload
	index  int
	driver driver
	random *rand.Rand
	// versions contains the last version seen of each key, for compare-and-set.
	versions map[string]uint64
	// answeredWrites are the candidates for a resend.
	answeredWrites []history.Operation
}

func (w *Workload) newSession(index int) *session {
	return &session{
		Workload: w, index: index, driver: w.drivers[index%len(w.drivers)],
		random: rand.New(rand.NewPCG(w.config.Seed, uint64(index))), versions: map[string]uint64{},
	}
}

func (s *session) beginOperation(request history.Request) history.Operation {
	return history.Operation{
		Client: s.index, Interface: s.driver.getName(), Request: request, Call: s.getElapsed(),
		IsAccount: strings.HasPrefix(request.Key, s.keyPrefix+accountInfix), IsWallet: strings.HasPrefix(request.Key, s.keyPrefix+walletInfix),
	}
}

// executeRequest sends a new request, resolves it if it is a write, and records it.
func (s *session) executeRequest(ctx context.Context, request history.Request) history.Operation {
	isResendable := request.Kind != history.Get && request.Kind != history.Update
	timeout := s.config.Timeout
	if request.Kind == history.Update {
		timeout = updateTimeout
	} else if isResendable && !request.IsClosing() {
		request.RequestID, request.UsesIdempotencyKey = client.NewRequestID(), s.random.IntN(3) == 0
	}
	if request.Kind != history.Get && s.random.IntN(shortTimeoutPeriod) == 0 {
		timeout = time.Duration(s.random.Int64N(int64(maxShortTimeout)))
	}
	operation := s.beginOperation(request)
	err := s.sendAttempt(ctx, &operation, s.driver, timeout)
	if operation.Outcome == history.Unknown && (request.Kind == history.Update || isResendable && !request.IsClosing() && s.random.IntN(2) == 0) {
		s.resolveWrite(ctx, &operation, err)
	}
	for isResendable && operation.Outcome == history.Unknown && ctx.Err() == nil {
		if len(operation.Failures) > 1 {
			timeutil.Sleep(ctx, retryDelay)
		}
		_ = s.sendAttempt(ctx, &operation, s.selectDriver(), s.config.Timeout) // operation records it
	}
	s.recordOperation(operation)
	if operation.Outcome == history.Answered {
		s.versions[request.Key] = operation.Response.Version
	}
	if isResendable && (operation.Outcome == history.Answered || operation.IsCanceled) {
		s.rememberWrite(operation)
	}
	return operation
}

func (s *session) selectDriver() driver { return s.drivers[s.random.IntN(len(s.drivers))] }

func (s *session) sendAttempt(ctx context.Context, operation *history.Operation, driver driver, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, reason, err := sendOnce(ctx, driver, operation.Request)
	operation.Return = s.getElapsed()
	if err == nil {
		operation.Outcome, operation.Response, operation.Reason = history.Answered, response, reason
	} else {
		s.noteFailure(operation, driver, err, timeout >= s.config.Timeout)
	}
	return err
}

// sendOnce returns what all interfaces report: of a payment no version, and of a closing no balance.
func sendOnce(ctx context.Context, driver driver, request history.Request) (history.Response, client.Reason, error) {
	if request.To == "" {
		response, err := driver.sendRequest(ctx, request)
		return response, "", err
	}
	result, err := driver.sendPayment(ctx, request)
	if request.IsClosing() {
		result.Balance = 0
	}
	return history.Response{OK: result.Applied, Value: result.Balance}, result.Reason, err
}

func (s *session) noteFailure(operation *history.Operation, driver driver, err error, hasFullTimeout bool) {
	class := classifyError(err)
	if class == unexpectedError {
		s.recordError(fmt.Errorf("%v: unexpected error over %s: %w", operation, driver.getName(), err))
	}
	// A refusal covers only its own attempt.
	if class == refusalError && operation.Outcome != history.Unknown {
		operation.Outcome = history.Refused
	} else {
		operation.Outcome = history.Unknown
	}
	isTimeout := s.getElapsed()-operation.Call >= s.config.Timeout
	operation.Failures = append(operation.Failures, history.Failure{
		Interface: driver.getName(), Message: err.Error(), IsFromStore: hasFullTimeout && (class != transportError || isTimeout),
	})
}

// repeatUntilAnswered issues request, as a new operation each time, until the store answers it.
func (s *session) repeatUntilAnswered(ctx context.Context, request history.Request) error {
	for {
		operation := s.executeRequest(ctx, request)
		if operation.Outcome == history.Answered {
			return nil
		}
		if !timeutil.Sleep(ctx, retryDelay) {
			return fmt.Errorf("%s %s: %w; last errors: %+v", request.Kind, request.Key, context.Cause(ctx), operation.Failures[max(len(operation.Failures)-3, 0):])
		}
	}
}

func (s *session) executeBatchGet(ctx context.Context, keys []string) {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	operations := make([]history.Operation, len(keys))
	for index, key := range keys {
		operations[index] = s.beginOperation(history.Request{Kind: history.Get, Key: key})
		operations[index].Interface += "-batch"
	}
	responses, err := s.driver.sendBatchGet(ctx, keys)
	if err == nil && len(responses) != len(keys) {
		err = fmt.Errorf("BatchGet of %d keys returned %d results", len(keys), len(responses))
	}
	for index, operation := range operations {
		operation.Return = s.getElapsed()
		if err == nil {
			operation.Outcome, operation.Response = history.Answered, responses[index]
		} else {
			s.noteFailure(&operation, s.driver, err, true)
		}
		s.recordOperation(operation)
	}
}
