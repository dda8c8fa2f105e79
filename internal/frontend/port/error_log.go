package port

import (
	"bytes"
	"io"
	"log"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// handshakeLogLimiter passes one failed handshake per interval: any caller can cause them, as does a TCP health check.
type handshakeLogLimiter struct {
	output  io.Writer
	limiter rate.Sometimes
}

func (l *handshakeLogLimiter) Write(line []byte) (int, error) {
	if !bytes.Contains(line, []byte("TLS handshake error")) {
		return l.output.Write(line)
	}
	l.limiter.Do(func() { _, _ = l.output.Write(line) }) // A failure to log has no remedy.
	return len(line), nil
}

func newErrorLog(logger *slog.Logger) *log.Logger {
	output := slog.NewLogLogger(logger.Handler(), slog.LevelWarn).Writer()
	return log.New(&handshakeLogLimiter{output: output, limiter: rate.Sometimes{Interval: 10 * time.Second}}, "", 0)
}
