package cli

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
)

const pollInterval = 500 * time.Millisecond

// pollUntilDone repeats an idempotent step until it returns an empty description of the remaining
// work, which is printed as progress. A transient error counts as remaining work.
func pollUntilDone(ctx context.Context, command *cobra.Command, step func() (remaining string, err error)) error {
	progress := newProgressLogger(command)
	for {
		remaining, err := step()
		switch code := connect.CodeOf(err); {
		case err == nil && remaining == "":
			return nil
		case code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeAborted || code == connect.CodeCanceled:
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
