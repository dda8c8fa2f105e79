package cli

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestLogTruncatesLongValues(t *testing.T) {
	var output bytes.Buffer
	command, text := &cobra.Command{}, strings.Repeat("x", 1<<20)
	command.Flags().Bool("json", false, "")
	command.SetErr(&output)
	logger, queue := startLogging(command, slog.LevelInfo)
	logger.Warn("refused", "peer", text, "error", errors.New(text+" is unknown"), "count", 3)
	queue.Flush(time.Minute)
	if output.Len() > 3*maxLogValueBytes {
		t.Fatalf("the line has %d bytes, expected at most %d", output.Len(), 3*maxLogValueBytes)
	}
	requireSubstring(t, output.String(), ` is unknown" count=3`)
}
