package command

import (
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"
)

// Limits of the data API.
const (
	MaxKeyBytes         = 512
	MaxValueBytes       = 64 << 10
	MaxSystemValueBytes = 8 << 20
	MaxScanLimit        = 10000
	// MaxVersionFloor leaves enough versions above any Fence that they never wrap.
	MaxVersionFloor = 1 << 62
	// NoMaxBalance is the MaxBalance of an Add without an upper bound.
	NoMaxBalance = math.MaxInt64
	// MaxHoldTimeout bounds how long a forgotten hold keeps its money from the account.
	MaxHoldTimeout = 366 * 24 * time.Hour
)

// Validate checks the arguments of c against the limits of the data API.
// Its errors never contain the key or the value.
func (c *Command) Validate(maxValueBytes int) error {
	switch {
	case c.Kind < Get || c.Kind >= KindCount:
		return fmt.Errorf("unknown command kind %d", uint8(c.Kind))
	case len(c.Key) > MaxKeyBytes:
		return fmt.Errorf("%s has %d bytes; the limit is %d", c.getKeyName(), len(c.Key), MaxKeyBytes)
	case c.Kind == Scan && (c.Limit == 0 || c.Limit > MaxScanLimit):
		return fmt.Errorf("limit is %d; expected 1 to %d", c.Limit, MaxScanLimit)
	case c.Kind == Fence && c.VersionFloor > MaxVersionFloor:
		return fmt.Errorf("version floor is %d; the limit is %d", c.VersionFloor, uint64(MaxVersionFloor))
	case c.Kind == Restore && (c.BackupID == 0 || c.RestoreStep > RestoreRequestHorizon || len(c.Value) > maxValueBytes):
		return fmt.Errorf("restore step %d has backup ID %x and %d bytes of records; expected a known step, a nonzero ID and at most %d bytes", c.RestoreStep, c.BackupID, len(c.Value), maxValueBytes)
	case c.Kind == Snapshot:
		_, err := DecodeSnapshotRequest(c.Value)
		return err
	case c.Kind == ResetLinks:
		_, err := DecodeLinkReset(c.Value)
		return err
	case c.Kind != Get && c.Kind != Turn && c.Kind != Credit && !c.Kind.IsWrite():
		return nil
	case len(c.Key) == 0:
		return fmt.Errorf("%s is empty", c.getKeyName())
	case !utf8.Valid(c.Key):
		return fmt.Errorf("%s is not valid UTF-8", c.getKeyName())
	case c.Kind == Get || c.Kind == Turn || c.Kind == Credit:
		return nil
	case len(c.Value) > maxValueBytes:
		return fmt.Errorf("value has %d bytes; the limit is %d", len(c.Value), maxValueBytes)
	case c.Overwrite && c.ExpectedVersion != 0:
		return errors.New("overwrite and expected_version are mutually exclusive")
	case c.Kind == Add && c.MinBalance > c.MaxBalance && c.Flags&FlagDefaultMinimum == 0:
		return fmt.Errorf("min_balance %d exceeds max_balance %d", c.MinBalance, c.MaxBalance)
	case c.Kind == Capture && c.Amount < 0:
		return fmt.Errorf("amount is %d; expected at least 1", c.Amount)
	case c.Kind == Transfer:
		if err := c.validateTransfer(); err != nil {
			return err
		}
	}
	if c.HasIdempotencyKey() {
		return nil
	}
	return c.RequestID.validate()
}

// getKeyName returns the name of Key in the API.
func (c *Command) getKeyName() string {
	if c.Kind == Transfer || c.Kind == Capture || c.Kind == Void {
		return "from"
	}
	return "key"
}

func (c *Command) validateTransfer() error {
	switch {
	case len(c.Destination) == 0 || len(c.Destination) > MaxKeyBytes:
		return fmt.Errorf("to has %d bytes; expected 1 to %d", len(c.Destination), MaxKeyBytes)
	case !utf8.Valid(c.Destination):
		return errors.New("to is not valid UTF-8")
	case string(c.Destination) == string(c.Key):
		return errors.New("from and to are the same key")
	case c.Amount <= 0:
		return fmt.Errorf("amount is %d; expected at least 1", c.Amount)
	case c.HoldTimeoutMs < 0 || c.HoldTimeoutMs > MaxHoldTimeout.Milliseconds():
		return fmt.Errorf("hold_timeout is %d ms; expected 1 ms to %v", c.HoldTimeoutMs, MaxHoldTimeout)
	}
	return nil
}

// SetHoldTimeout makes a Transfer a hold. It rounds up to a millisecond, so that no timeout means none.
func (c *Command) SetHoldTimeout(timeout time.Duration) error {
	if timeout <= 0 || timeout > MaxHoldTimeout {
		return fmt.Errorf("hold_timeout is %v; expected 1ms to %v", timeout, MaxHoldTimeout)
	}
	c.HoldTimeoutMs = (timeout + time.Millisecond - 1).Milliseconds()
	return nil
}

// SetCaptureAmount sets the amount of a Capture; nil captures the whole hold.
func (c *Command) SetCaptureAmount(amount *int64) error {
	if amount == nil {
		return nil
	}
	if c.Amount = *amount; c.Amount <= 0 {
		return fmt.Errorf("amount is %d; expected at least 1, or none for the whole hold", c.Amount)
	}
	return nil
}
