package cli

import (
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/base/logqueue"
	"bunting.example/wqkv/internal/base/textlimit"
)

// logFlushTimeout is how long a blocked stderr delays the exit.
const logFlushTimeout = 2 * time.Second

// maxLogValueBytes has room for a goroutine's stack. A longer value could displace other lines from the queue.
const maxLogValueBytes = 8 << 10

func truncateLogValue(_ []string, attribute slog.Attr) slog.Attr {
	var text string
	switch value := attribute.Value.Any().(type) {
	case string:
		text = value
	case error:
		text = fmt.Sprint(value) // it tolerates a nil pointer
	}
	if len(text) > maxLogValueBytes {
		return slog.String(attribute.Key, textlimit.Truncate(text, maxLogValueBytes))
	}
	return attribute
}

// startLogging replaces command's stderr by a queue, so that a closed or blocked stderr stops nothing.
// The logger writes to that queue, as JSON with --json.
func startLogging(command *cobra.Command, level slog.Level) (*slog.Logger, *logqueue.Writer) {
	// Go ends a process that writes to a closed stderr, even if SIGPIPE was ignored by its parent.
	signal.Ignore(syscall.SIGPIPE)
	queue, options := logqueue.NewWriter(command.ErrOrStderr()), &slog.HandlerOptions{Level: level, ReplaceAttr: truncateLogValue}
	command.SetErr(queue)
	if isJSONOutput(command) {
		return slog.New(slog.NewJSONHandler(queue, options)), queue
	}
	return slog.New(slog.NewTextHandler(queue, options)), queue
}

// flushLog does nothing unless command has called startLogging.
func flushLog(command *cobra.Command) {
	if queue, isQueue := command.ErrOrStderr().(*logqueue.Writer); isQueue {
		queue.Flush(logFlushTimeout)
	}
}
