package command

import (
	"errors"
	"fmt"
	"math"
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
)

// Validate checks the arguments of c against the limits of the data API.
// Its errors never contain the key or the value.
func (c *Command) Validate(maxValueBytes int) error {
	switch {
	case c.Kind < Get || c.Kind >= KindCount:
		return fmt.Errorf("unknown command kind %d", uint8(c.Kind))
	case len(c.Key) > MaxKeyBytes:
		return fmt.Errorf("key has %d bytes; the limit is %d", len(c.Key), MaxKeyBytes)
	case c.Kind == Scan && (c.Limit == 0 || c.Limit > MaxScanLimit):
		return fmt.Errorf("limit is %d; expected 1 to %d", c.Limit, MaxScanLimit)
	case c.Kind == Fence && c.VersionFloor > MaxVersionFloor:
		return fmt.Errorf("version floor is %d; the limit is %d", c.VersionFloor, uint64(MaxVersionFloor))
	case c.Kind == Restore && (c.BackupID == 0 || c.RestoreStep > RestoreFinish || len(c.Value) > maxValueBytes):
		return fmt.Errorf("restore step %d has backup ID %x and %d bytes of records; expected a known step, a nonzero ID and at most %d bytes", c.RestoreStep, c.BackupID, len(c.Value), maxValueBytes)
	case c.Kind != Get && !c.Kind.IsWrite():
		return nil
	case len(c.Key) == 0:
		return errors.New("key is empty")
	case !utf8.Valid(c.Key):
		return errors.New("key is not valid UTF-8")
	case c.Kind == Get:
		return nil
	case len(c.Value) > maxValueBytes:
		return fmt.Errorf("value has %d bytes; the limit is %d", len(c.Value), maxValueBytes)
	case c.Overwrite && c.ExpectedVersion != 0:
		return errors.New("overwrite and expected_version are mutually exclusive")
	case c.Kind == Add && c.MinBalance > c.MaxBalance:
		return fmt.Errorf("min_balance %d exceeds max_balance %d", c.MinBalance, c.MaxBalance)
	}
	return c.RequestID.validate()
}
