package main

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	echoInterval = 40 * time.Millisecond
	echoBytes    = 64
)

// newEchoHistogram returns an empty histogram of round trips in microseconds.
func newEchoHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Minute.Microseconds(), 2)
}

// serveEchoes returns when listener is closed.
func serveEchoes(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			// The wrappers hide splice, which no request to a node uses either.
			_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
		}()
	}
}

// measureEchoes returns the microseconds of bare TCP round trips to address from start to end:
// the part of a request's latency that the machines and the network cause.
func measureEchoes(ctx context.Context, address string, start, end time.Time) (*hdrhistogram.Histogram, error) {
	roundTrips := newEchoHistogram()
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return roundTrips, err
	}
	defer conn.Close()
	err = conn.SetDeadline(end.Add(time.Second))
	message := make([]byte, echoBytes)
	for due := start; err == nil && due.Before(end); due = due.Add(echoInterval) {
		time.Sleep(time.Until(due))
		sentAt := time.Now()
		if _, err = conn.Write(message); err == nil {
			_, err = io.ReadFull(conn, message)
		}
		// A stall counts for every round trip that it kept from starting.
		_ = roundTrips.RecordCorrectedValue(time.Since(sentAt).Microseconds(), echoInterval.Microseconds())
		due = due.Add(time.Since(due).Truncate(echoInterval))
	}
	return roundTrips, err
}
