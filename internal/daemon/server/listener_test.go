package server

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"syscall"
	"testing"
)

func TestPortRefusesConnectionsDuringLogReplay(t *testing.T) {
	stopped := startNodes(t, 1)[0]
	stopped.stop()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()

	// The node waits for its logger, so each dial happens in the phase that the message names.
	dialErrors := map[string]error{}
	dialOnMessage := func(_ []string, attribute slog.Attr) slog.Attr {
		if message := attribute.Value.String(); message == "replaying the log" || message == "listening" {
			conn, err := net.Dial("tcp", stopped.address)
			if dialErrors[message] = err; err == nil {
				conn.Close()
				cancel()
			}
		}
		return attribute
	}
	config := stopped.config
	config.Listener = nil
	config.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: dialOnMessage}))
	requireNoError(t, Run(ctx, config))

	if len(dialErrors) != 2 || !errors.Is(dialErrors["replaying the log"], syscall.ECONNREFUSED) || dialErrors["listening"] != nil {
		t.Errorf("the dial errors by phase are %v, expected a refused connection during the replay and nil afterward", dialErrors)
	}
}
