package port

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
)

func TestFailedHandshakesCannotFillTheLog(t *testing.T) {
	var output bytes.Buffer
	errorLog := newErrorLog(slog.New(slog.NewTextHandler(&output, nil)))
	for range 3 {
		errorLog.Print("http: TLS handshake error from 127.0.0.1:1: EOF")
		errorLog.Print("http: Accept error")
	}
	if text := output.String(); strings.Count(text, "handshake") != 1 || strings.Count(text, "Accept") != 3 {
		t.Errorf("expected 1 handshake error and 3 accept errors:\n%s", text)
	}
}
