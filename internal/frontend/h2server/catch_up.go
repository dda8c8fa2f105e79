package h2server

// A job that sends on a stream as fast as flow control allows refills the backlog however fast that is refused, so refusals
// only take the CPU time from its other operations. It differs from an overload in that the server never catches up.

import "time"

const (
	// A backlog is full from fullBacklogBytes on. That is above the size at which refusals hold an overload.
	fullBacklogBytes = maxReadAheadBytes / 8 * 5
	// An attempt to catch up fails if the backlog stays full for catchUpTimeout, and while maxCatchUpBytes arrive. A starved server is slow
	// to catch up with an overload too, but reads less. The stream then refuses no Late message for catchUpBackoff, or until the backlog is gone.
	maxCatchUpBytes = 8 * maxReadAheadBytes
	catchUpTimeout  = 1500 * time.Millisecond
	catchUpBackoff  = 30 * time.Second
)

// catchUpAttempt belongs to the goroutine that reads a stream's body. It reads no clock.
type catchUpAttempt struct {
	// startedAt is the first Late message since the backlog is full, or zero.
	startedAt      time.Time
	startedAtBytes int64
	// retryAt ends the backoff after an attempt that has failed.
	retryAt time.Time
}

// reviseLateness takes the result of classifyRequest for input, and the size of all that the stream has received.
func (a *catchUpAttempt) reviseLateness(lateness Lateness, input unreadInput, receivedBytes int64, now time.Time) Lateness {
	if input.sizeBytes == 0 {
		a.retryAt = time.Time{}
	}
	if !input.isLimited && input.sizeBytes < fullBacklogBytes {
		a.startedAt = time.Time{}
	} else if a.startedAt.IsZero() && lateness == Late && !now.Before(a.retryAt) {
		a.startedAt, a.startedAtBytes = now, receivedBytes
	}
	if !a.startedAt.IsZero() && now.Sub(a.startedAt) >= catchUpTimeout && receivedBytes-a.startedAtBytes >= maxCatchUpBytes {
		*a = catchUpAttempt{retryAt: now.Add(catchUpBackoff)}
	}
	if lateness == Late && now.Before(a.retryAt) {
		return Timely
	}
	return lateness
}
