package command

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"
	"unsafe"
)

// MaxIdempotencyKeyBytes bounds an idempotency key.
const MaxIdempotencyKeyBytes = 255

// ErrTwoIdentities refuses a write with both kinds of identity. Only one is recorded, so a Resolve of the other would be wrong.
var ErrTwoIdentities = errors.New("request_id and idempotency_key are both set; expected one of them")

// SetIdempotencyKey makes idempotencyKey the identity of a write. Its digest decides what is a repeat,
// and its text is only for history.
func (c *Command) SetIdempotencyKey(idempotencyKey string) error {
	if size := len(idempotencyKey); size == 0 || size > MaxIdempotencyKeyBytes {
		return fmt.Errorf("idempotency_key has %d bytes; expected 1 to %d", size, MaxIdempotencyKeyBytes)
	}
	// No one modifies IdempotencyKey, so it can share the string's bytes.
	c.IdempotencyKey = unsafe.Slice(unsafe.StringData(idempotencyKey), len(idempotencyKey))
	c.RequestID = digestIdempotencyKey(c.IdempotencyKey)
	c.Flags |= FlagIdempotencyKey
	return nil
}

// digestIdempotencyKey uses a cryptographic hash, because the key may come from a third party.
func digestIdempotencyKey(idempotencyKey []byte) RequestID {
	digest := sha256.Sum256(idempotencyKey)
	return RequestID(digest[:])
}

// ParseIdentity sets the identity of a write from the text of its request ID or its idempotency key. The other must be empty.
func (c *Command) ParseIdentity(requestID, idempotencyKey string) (err error) {
	switch {
	case idempotencyKey == "":
		c.RequestID, err = ParseRequestID(requestID)
		return err
	case requestID != "":
		return ErrTwoIdentities
	}
	return c.SetIdempotencyKey(idempotencyKey)
}

// HasIdempotencyKey reports whether the identity of c is an idempotency key.
func (c *Command) HasIdempotencyKey() bool { return c.Flags&FlagIdempotencyKey != 0 }

// SetFirstSend sets FirstSentMs to a time that the caller has passed. The Unix epoch, which a default
// timestamp has, must not pass for an absent time, so it becomes the millisecond before.
func (c *Command) SetFirstSend(firstSentAt time.Time) {
	c.FirstSentMs = cmp.Or(firstSentAt.UnixMilli(), -1)
}

// GetIdentityMs returns the timestamp of the identity of a write: that of its request ID, or else FirstSentMs.
// It is 0 if the identity has none.
func (c *Command) GetIdentityMs() int64 {
	if c.HasIdempotencyKey() {
		return max(c.FirstSentMs, 0)
	}
	return c.RequestID.UnixMilli()
}

// hasOwnFirstSend reports whether c needs flagFirstSent. The kinds that name an earlier write have always encoded
// FirstSentMs among their arguments, and a request ID has its own timestamp.
func (c *Command) hasOwnFirstSend() bool {
	return c.HasIdempotencyKey() && c.FirstSentMs != 0 && c.Kind.HasOwnIdentity()
}

func (c *Command) getHeaderFlags() Flags {
	flags := c.Flags
	if c.hasOwnFirstSend() {
		flags |= flagFirstSent
	}
	if c.Kind == Capture && c.Capture.SentAtMs != 0 {
		flags |= flagSentAt
	}
	if len(c.Metadata) > 0 {
		flags |= FlagAnnotated
	}
	if c.hasLegFields() {
		flags |= flagLegs
	}
	return flags
}

func (c *Command) validateIdentity() error {
	if !c.HasIdempotencyKey() {
		return c.RequestID.validate()
	}
	if c.hasOwnFirstSend() && c.FirstSentMs < 0 {
		return errors.New("first_sent_at is not after 1970-01-01T00:00:00Z; expected the time of the write's first send")
	}
	return nil
}

// GetResolvableID returns the request ID that a caller needs to repeat or resolve c, or zero. A Resolve,
// a Capture and a Void have the ID of another write, which their caller knows.
func (c *Command) GetResolvableID() RequestID {
	if c.Kind.NamesEarlierWrite() {
		return RequestID{}
	}
	return c.GetRequestID()
}

// GetRequestID returns the request ID of a write, and zero for an idempotency key or another kind.
func (c *Command) GetRequestID() RequestID {
	if !c.Kind.IsWrite() || c.HasIdempotencyKey() {
		return RequestID{}
	}
	return c.RequestID
}
