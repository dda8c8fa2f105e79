package command

import (
	"encoding/binary"
	"fmt"
	"math"

	"bunting.example/wqkv/internal/base/codec"
)

// NoMaxBalance is the MaxBalance of an Add without an upper bound.
const NoMaxBalance = math.MaxInt64

// AddArguments are those of an Add.
type AddArguments struct {
	// Create treats a missing key as a zero balance.
	Create bool
	Delta  int64
	// MinBalance and MaxBalance are inclusive bounds on the new balance. Zero is a bound like any other.
	MinBalance, MaxBalance int64
}

// SetBounds sets the bounds of an Add, whose Delta must be set. The default minimum, nil, is 0 and stops only debits.
func (c *Command) SetBounds(minBalance, maxBalance *int64) {
	if minBalance != nil {
		c.Add.MinBalance = *minBalance
	} else if c.Add.Delta >= 0 {
		c.Flags |= FlagDefaultMinimum
	}
	c.Add.MaxBalance = NoMaxBalance
	if maxBalance != nil {
		c.Add.MaxBalance = *maxBalance
	}
}

func (a *AddArguments) appendTo(dst []byte) []byte {
	dst = codec.AppendBool(dst, a.Create)
	dst = binary.AppendVarint(dst, a.Delta)
	dst = binary.AppendVarint(dst, a.MinBalance)
	// The XOR encodes the usual NoMaxBalance in one byte instead of ten.
	return binary.AppendUvarint(dst, uint64(a.MaxBalance^NoMaxBalance))
}

func (a *AddArguments) readFrom(reader *codec.Reader) {
	a.Create = reader.Bool()
	a.Delta = reader.Varint()
	a.MinBalance = reader.Varint()
	a.MaxBalance = int64(reader.Uvarint()) ^ NoMaxBalance
}

func (a *AddArguments) validate(flags Flags) error {
	if a.MinBalance > a.MaxBalance && flags&FlagDefaultMinimum == 0 {
		return fmt.Errorf("min_balance %d exceeds max_balance %d", a.MinBalance, a.MaxBalance)
	}
	return nil
}
