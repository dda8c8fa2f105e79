package command

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxHoldTimeout bounds how long a forgotten hold keeps its money from the account.
const MaxHoldTimeout = 366 * 24 * time.Hour

// TransferArguments are those of a Transfer, whose source is Command.Key.
type TransferArguments struct {
	// Destination is the key to credit.
	Destination []byte
	Amount      int64
	// MinBalance is the inclusive lower bound on the source's balance after the debit.
	MinBalance int64
	// HoldTimeoutMs, unless it is 0, makes the transfer a hold.
	HoldTimeoutMs int64
	// ClockMs is the start of a hold's timeout on the shard's clock. The leader sets it. It is 0, and
	// not encoded, in a caller's command and in the entries of protocol versions below 4.
	ClockMs int64
	// ExpiresAtMs is the wall time from which a hold cannot be captured. The leader sets it, with ClockMs, from protocol version 5.
	ExpiresAtMs int64
	// AmbiguousFromMs, unless it is 0, is the earliest expires_at that the hold may have had before a restore lost it.
	// The leader sets it, with ExpiresAtMs, from protocol version 6.
	AmbiguousFromMs int64
}

// SetHoldTimeout makes a Transfer a hold. It rounds up to a millisecond, so that no timeout means none.
func (c *Command) SetHoldTimeout(timeout time.Duration) error {
	if timeout <= 0 || timeout > MaxHoldTimeout {
		return fmt.Errorf("hold_timeout is %v; expected 1ms to %v", timeout, MaxHoldTimeout)
	}
	c.Transfer.HoldTimeoutMs = (timeout + time.Millisecond - 1).Milliseconds()
	return nil
}

func (a *TransferArguments) appendTo(dst []byte) []byte {
	dst = codec.AppendBytes(dst, a.Destination)
	dst = binary.AppendUvarint(dst, uint64(a.Amount))
	dst = binary.AppendVarint(dst, a.MinBalance)
	dst = binary.AppendUvarint(dst, uint64(a.HoldTimeoutMs))
	if a.ClockMs == 0 {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(a.ClockMs))
	if a.ExpiresAtMs == 0 {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(a.ExpiresAtMs))
	if a.AmbiguousFromMs != 0 {
		dst = binary.AppendUvarint(dst, uint64(a.AmbiguousFromMs))
	}
	return dst
}

func (a *TransferArguments) readFrom(reader *codec.Reader) {
	a.Destination = reader.Bytes()
	a.Amount = readAmount(reader)
	a.MinBalance = reader.Varint()
	a.HoldTimeoutMs = readDurationMs(reader)
	a.ClockMs = readOptionalMs(reader)
	a.ExpiresAtMs = readOptionalMs(reader)
	a.AmbiguousFromMs = readOptionalMs(reader)
}

// readOptionalMs reads a last field that is omitted if it is 0.
func readOptionalMs(reader *codec.Reader) int64 {
	if reader.Len() == 0 {
		return 0
	}
	ms := readDurationMs(reader)
	if ms == 0 {
		reader.Fail()
	}
	return ms
}

func (a *TransferArguments) validate(source []byte) error {
	switch {
	case len(a.Destination) == 0 || len(a.Destination) > MaxKeyBytes:
		return fmt.Errorf("to has %d bytes; expected 1 to %d", len(a.Destination), MaxKeyBytes)
	case !utf8.Valid(a.Destination):
		return errors.New("to is not valid UTF-8")
	case string(a.Destination) == string(source):
		return errors.New("from and to are the same key")
	case a.Amount <= 0:
		return fmt.Errorf("amount is %d; expected at least 1", a.Amount)
	case a.HoldTimeoutMs < 0 || a.HoldTimeoutMs > MaxHoldTimeout.Milliseconds():
		return fmt.Errorf("hold_timeout is %d ms; expected 1 ms to %v", a.HoldTimeoutMs, MaxHoldTimeout)
	case a.ExpiresAtMs != 0:
		return fmt.Errorf("expires_at is %d ms; expected none, since the leader sets it", a.ExpiresAtMs)
	}
	return nil
}
