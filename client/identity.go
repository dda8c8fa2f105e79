package client

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// MaxIdempotencyKeyBytes bounds an idempotency key.
const MaxIdempotencyKeyBytes = command.MaxIdempotencyKeyBytes

// RequestID is the UUID that identifies a write. A write that is repeated
// with the same ID and arguments is not applied again, and returns its first outcome.
//
// Every write can take an IdempotencyKey in its place: any string, such as a payment
// provider's, that is unique among all writes to one key, even across a Delete. The cluster
// remembers an idempotency key for idempotency_retention, which is unlimited by default, and a
// request ID for request_retention (10 minutes). After that it refuses a repeat.
type RequestID [16]byte

// NewRequestID returns a fresh UUIDv7. Store it before the write to make the write
// repeatable after a crash. Prefer [Client.NewRequestID].
func NewRequestID() RequestID { return RequestID(command.NewRequestID()) }

// NewRequestID returns a fresh ID like those that the client generates itself: a UUIDv8 once the cluster has protocol
// version 5, and before that a UUIDv7. A cluster that was restored from an old backup can refuse the latter for a time.
func (c *Client) NewRequestID() RequestID {
	return RequestID(command.NewRequestID().ConvertFor(c.router.GetMap().ProtocolVersion))
}

// ParseRequestID parses the result of RequestID.String.
func ParseRequestID(text string) (RequestID, error) {
	id, err := command.ParseRequestID(text)
	if err != nil {
		return RequestID{}, &Error{Class: ErrInvalidArgument, Message: err.Error()}
	}
	return RequestID(id), nil
}

func (id RequestID) String() string { return command.RequestID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id RequestID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RequestID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseRequestID(string(text))
	return err
}

// preparedWrite is a command, or the reason why its request is invalid.
type preparedWrite struct {
	command.Command
	err error
	// needsRequestID means that the caller has given the write no identity.
	needsRequestID bool
}

func (w *preparedWrite) setIdentity(id RequestID, idempotencyKey string, firstSentAt time.Time) {
	if !firstSentAt.IsZero() {
		w.SetFirstSend(firstSentAt)
	}
	switch hasID := id != (RequestID{}); {
	case hasID && idempotencyKey != "":
		w.noteError(command.ErrTwoIdentities)
	case idempotencyKey != "":
		w.noteError(w.SetIdempotencyKey(idempotencyKey))
	case hasID || w.Kind.NamesEarlierWrite():
		w.RequestID = command.RequestID(id)
	default:
		w.needsRequestID = true
	}
}

// completeIdentity generates the request ID of a new write that has no identity.
func (c *Client) completeIdentity(write *preparedWrite) {
	if write.needsRequestID {
		write.RequestID = command.RequestID(c.NewRequestID())
	}
}

func (w *preparedWrite) noteError(err error) {
	if err != nil {
		w.err = &Error{Class: ErrInvalidArgument, Message: err.Error()}
	}
}
