package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
)

const resendConcurrency = 1024

// ResendReport classifies the answers to the resends of an OutcomeLog. Its four other counts add up to ResentCount.
type ResendReport struct {
	ResentCount int64 `json:"resent"`
	// SameCount resends got their first outcome.
	SameCount int64 `json:"same"`
	// DifferentCount resends got another definite answer, which is a wrong one.
	DifferentCount int64 `json:"different"`
	// ExpiredCount resends were refused because the cluster may have forgotten them.
	ExpiredCount int64 `json:"expired"`
	FailedCount  int64 `json:"failed"`
	// Violations describes the first different answers, and FirstFailure the first error.
	Violations      []string `json:"violations,omitempty"`
	FirstFailure    string   `json:"first_failure,omitempty"`
	DurationSeconds float64  `json:"duration_seconds"`
}

// Resend sends every write of an OutcomeLog again, and compares the answer with its first outcome.
// It retries each write for timeout. A wrong answer is not an error.
func Resend(ctx context.Context, store Store, outcomeLog io.Reader, timeout time.Duration) (ResendReport, error) {
	var report ResendReport
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(resendConcurrency)
	startTime := time.Now()
	err := visitLoggedWrites(ctx, outcomeLog, func(request *command.Command, expected firstOutcome) {
		group.Go(func() error {
			deadline := time.Now().Add(timeout)
			result := execute(store, request)
			for isRetriable(result.Status) && time.Now().Before(deadline) && timeutil.Sleep(ctx, 10*retryDelay) {
				result = execute(store, request)
			}
			mutex.Lock()
			defer mutex.Unlock()
			report.countAnswer(request, &result, expected)
			return nil
		})
	})
	err = errors.Join(err, group.Wait())
	report.DurationSeconds = time.Since(startTime).Seconds()
	return report, err
}

func visitLoggedWrites(ctx context.Context, outcomeLog io.Reader, visit func(*command.Command, firstOutcome)) error {
	decoder := json.NewDecoder(outcomeLog)
	for lineNumber := 1; ctx.Err() == nil; lineNumber++ {
		var logged loggedWrite
		err := decoder.Decode(&logged)
		if errors.Is(err, io.EOF) {
			return nil
		}
		request := &command.Command{}
		if err == nil {
			err = request.Decode(logged.Command)
		}
		if err != nil {
			return fmt.Errorf("line %d is not a recorded write: %w", lineNumber, err)
		}
		if !request.HasIdempotencyKey() || !request.Kind.HasOwnIdentity() && !request.Kind.IsClosing() {
			return fmt.Errorf("line %d has a %v, expected a write with an idempotency key", lineNumber, request.Kind)
		}
		visit(request, logged.Outcome)
	}
	return ctx.Err()
}

func (r *ResendReport) countAnswer(request *command.Command, result *command.Result, expected firstOutcome) {
	r.ResentCount++
	actual := buildFirstOutcome(request.Kind, result)
	name := fmt.Sprintf("%v %q with idempotency key %v", request.Kind, request.Key, request.RequestID)
	switch {
	case actual == expected:
		r.SameCount++
	case result.Status == command.StatusExpired:
		r.ExpiredCount++
	case result.Status.IsDefinite() || result.Status == command.StatusReused:
		r.DifferentCount++
		if len(r.Violations) < maxViolationExamples {
			r.Violations = append(r.Violations, fmt.Sprintf("%s: got %+v, and first %+v", name, actual, expected))
		}
	default:
		r.FailedCount++
		if r.FirstFailure == "" {
			r.FirstFailure = fmt.Sprintf("%s: %v: %s", name, result.Status, result.Message)
		}
	}
}
