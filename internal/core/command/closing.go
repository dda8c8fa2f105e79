package command

// The commands that close a hold: Capture and Void. Their identity and FirstSentMs are those of the hold.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"bunting.example/wqkv/internal/base/codec"
)

// CaptureArguments are those of a Capture. A Void has none.
type CaptureArguments struct {
	// Amount is the part of the hold to deliver, or 0 for all of it.
	Amount int64
	// SentAtMs is the caller's wall clock, or 0. It needs protocol version 5. The leader removes it, so no entry has it.
	SentAtMs int64
	// ExpiresAtMs is the first expires_at that the caller has received for the hold, or 0. It needs protocol version 6.
	// Only the leader reads it, and a repeat may have another.
	ExpiresAtMs int64
}

// SetCaptureExpiry sets Capture.ExpiresAtMs to a time that the caller has passed.
func (c *Command) SetCaptureExpiry(expiresAt time.Time) error {
	if expiresAt.Before(time.UnixMilli(1)) || expiresAt.After(time.UnixMilli(maxClockMs)) {
		return fmt.Errorf("expires_at is %s; expected the time that Hold has returned", expiresAt.UTC().Format(time.RFC3339))
	}
	c.Capture.ExpiresAtMs = expiresAt.UnixMilli()
	return nil
}

// SetCaptureAmount sets the amount of a Capture from the two fields of the API, of which exactly one must be set.
func (c *Command) SetCaptureAmount(amount *int64, capturesAll bool) error {
	switch {
	case (amount != nil) == capturesAll:
		return errors.New("exactly one of amount and capture_all is required")
	case capturesAll:
		return nil
	case *amount <= 0:
		return fmt.Errorf("amount is %d; expected at least 1", *amount)
	}
	c.Capture.Amount = *amount
	return nil
}

func (a *CaptureArguments) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(dst, uint64(a.Amount))
}

func (a *CaptureArguments) readFrom(reader *codec.Reader) { a.Amount = readAmount(reader) }

func (a *CaptureArguments) validate() error {
	if a.Amount < 0 {
		return fmt.Errorf("amount is %d; expected at least 1", a.Amount)
	}
	return nil
}

// appendClosingTrailer omits a FirstSentMs of 0 unless another field follows, which gives a Capture or a Void its encoding of protocol version 2.
func (c *Command) appendClosingTrailer(dst []byte) []byte {
	switch {
	case c.Capture.ExpiresAtMs != 0:
		dst = codec.AppendBytes(binary.AppendVarint(dst, c.FirstSentMs), []byte(c.Scope))
		return binary.AppendUvarint(dst, uint64(c.Capture.ExpiresAtMs))
	case len(c.Scope) > 0:
		return codec.AppendBytes(binary.AppendVarint(dst, c.FirstSentMs), []byte(c.Scope))
	case c.FirstSentMs != 0:
		return binary.AppendVarint(dst, c.FirstSentMs)
	}
	return dst
}

func (c *Command) readClosingTrailer(reader *codec.Reader) {
	if reader.Len() == 0 {
		return
	}
	c.FirstSentMs = reader.Varint()
	isEmpty := c.FirstSentMs == 0
	if reader.Len() > 0 {
		c.Scope = reader.Bytes()
		isEmpty = len(c.Scope) == 0
	}
	if c.Kind == Capture {
		c.Capture.ExpiresAtMs = readOptionalMs(reader)
	}
	if isEmpty && c.Capture.ExpiresAtMs == 0 {
		reader.Fail()
	}
}
