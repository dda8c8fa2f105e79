package h2server

// A job that sends on a stream as fast as flow control allows refills the backlog however fast that is refused, so refusals
// only take the CPU time from its other operations. It differs from an overload in that the server never catches up.

import "time"

const (
	// A backlog is full from fullBacklogBytes on. That is above the size at which refusals hold an overload.
	fullBacklogBytes = maxReadAheadBytes / 8 * 5
	// After refusing for catchUpTimeout from a full backlog, a stream refuses no Late message for catchUpBackoff, or until that backlog is gone.
	catchUpTimeout = 1500 * time.Millisecond
	catchUpBackoff = 30 * time.Second
)

// catchUpAttempt belongs to the goroutine that reads a stream's body. It reads no clock.
type catchUpAttempt struct {
	// startedAt is the first Late message since the backlog is full, or zero.
	startedAt time.Time
	// retryAt ends the backoff after an attempt that has failed.
	retryAt time.Time
}

// reviseLateness takes the result of classifyRequest for input.
func (a *catchUpAttempt) reviseLateness(lateness Lateness, input unreadInput, now time.Time) Lateness {
	if input.sizeBytes == 0 {
		a.retryAt = time.Time{}
	}
	if !input.isLimited && input.sizeBytes < fullBacklogBytes {
		a.startedAt = time.Time{}
	} else if a.startedAt.IsZero() && lateness == Late && !now.Before(a.retryAt) {
		a.startedAt = now
	}
	if !a.startedAt.IsZero() && now.Sub(a.startedAt) >= catchUpTimeout {
		*a = catchUpAttempt{retryAt: now.Add(catchUpBackoff)}
	}
	if lateness == Late && now.Before(a.retryAt) {
		return Timely
	}
	return lateness
}
