package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
)

const pollInterval = 500 * time.Millisecond

// isTransientError includes the codes of a node's own failure and of a broken response.
func isTransientError(err error) bool {
	failure, isClassified := errors.AsType[*connect.Error](err)
	return isClassified && slices.Contains([]connect.Code{
		connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeAborted, connect.CodeCanceled,
		connect.CodeUnknown, connect.CodeInternal, connect.CodeResourceExhausted,
	}, failure.Code())
}

// runSlowStep calls step, and prints line if that takes longer than slowCallDelay. A nil logger prints nothing.
func (p *progressLogger) runSlowStep(line string, step func()) {
	if p == nil {
		step()
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		step()
	}()
	select {
	case <-done:
	case <-time.After(slowCallDelay):
		p.printLine(line)
		<-done
	}
}

// pollUntilDone repeats an idempotent step until it returns an empty description of the remaining
// work, which is printed as progress. A transient error counts as remaining work.
func pollUntilDone(ctx context.Context, progress *progressLogger, step func() (remaining string, err error)) error {
	for {
		remaining, err := step()
		switch {
		case err == nil && remaining == "":
			return nil
		case isTransientError(err):
			remaining = "retrying: " + err.Error()
		case err != nil:
			return err
		}
		if ctx.Err() == nil {
			progress.printLine(remaining)
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting (%w); last state: %s", ctx.Err(), progress.lastLine)
		}
	}
}
