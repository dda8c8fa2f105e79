package command

import (
	"bytes"
	"fmt"
	"unicode/utf8"
)

// Limits of the data API.
const (
	MaxKeyBytes         = 512
	MaxValueBytes       = 64 << 10
	MaxSystemValueBytes = 8 << 20
)

// Validate checks the arguments of c against the limits of the data API.
// Its errors never contain the key or the value.
func (c *Command) Validate(maxValueBytes int) error {
	if !c.Kind.IsKnown() {
		return fmt.Errorf("unknown command kind %d", uint8(c.Kind))
	}
	if c.Flags&FlagChecked != 0 {
		return errCheckedByCaller
	}
	if c.Flags&FlagTimed != 0 {
		return errTimedByCaller
	}
	if len(c.Votes) > 0 {
		return errVotesByCaller
	}
	if c.HasResolvedWrite() {
		write := c.GetResolvedWrite()
		return write.Validate(maxValueBytes)
	}
	if err := c.validateKey(); err != nil {
		return err
	}
	if c.Kind.IsWrite() && len(c.Value) > maxValueBytes {
		return fmt.Errorf("value has %d bytes; the limit is %d", len(c.Value), maxValueBytes)
	}
	if err := c.validateArguments(maxValueBytes); err != nil {
		return err
	}
	if err := c.validateAnnotation(); err != nil {
		return err
	}
	if err := c.Scope.validate(); err != nil {
		return err
	}
	if c.Kind.IsWrite() {
		return c.validateIdentity()
	}
	return nil
}

func (c *Command) validateKey() error {
	switch {
	case len(c.Key) > MaxKeyBytes:
		return fmt.Errorf("%s has %d bytes; the limit is %d", c.getKeyName(), len(c.Key), MaxKeyBytes)
	case !c.Kind.hasAny(isWrite | needsValidKey):
		return nil
	case len(c.Key) == 0:
		return fmt.Errorf("%s is empty", c.getKeyName())
	case !utf8.Valid(c.Key):
		return fmt.Errorf("%s is not valid UTF-8", c.getKeyName())
	}
	return nil
}

// getKeyName returns the name of Key in the API.
func (c *Command) getKeyName() string {
	if c.Kind == Transfer || c.Kind.IsClosing() {
		return "from"
	}
	if c.Kind == ReadFeed {
		return "prefix"
	}
	return "key"
}

func (c *Command) validateArguments(maxValueBytes int) error {
	switch c.Kind {
	case Scan:
		return c.Scan.validate()
	case Put, Delete:
		return c.Condition.validate()
	case Import:
		return c.Import.validate(c.Value)
	case Add:
		return c.Add.validate(c.Flags)
	case Transfer:
		if err := c.Transfer.validate(c.Key); err != nil || len(c.Value) == 0 {
			return err
		}
		return c.CheckLegs()
	case Capture:
		if len(c.Value) > 0 {
			return c.checkLegAmounts()
		}
		return c.Capture.validate()
	}
	validate := c.Kind.getInfo().validate
	if validate == nil {
		return nil
	}
	// Without the copy, the call of a function value would move the key of every caller's command to the heap.
	return validate(bytes.Clone(c.Value), maxValueBytes)
}
