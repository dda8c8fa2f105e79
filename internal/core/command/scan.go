package command

import (
	"encoding/binary"
	"fmt"
	"math"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxScanLimit bounds ScanArguments.Limit.
const MaxScanLimit = 10000

// ScanArguments are those of a Scan, whose prefix is Command.Key.
type ScanArguments struct {
	// Cursor is the lowest key hash to visit.
	Cursor uint64
	// Limit is the maximum entry count of the page, 1 to MaxScanLimit.
	Limit uint32
}

func (a *ScanArguments) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(codec.AppendUint64(dst, a.Cursor), uint64(a.Limit))
}

func (a *ScanArguments) readFrom(reader *codec.Reader) {
	a.Cursor = reader.Uint64()
	a.Limit = uint32(reader.Count(math.MaxInt32))
}

func (a *ScanArguments) validate() error {
	if a.Limit == 0 || a.Limit > MaxScanLimit {
		return fmt.Errorf("limit is %d; expected 1 to %d", a.Limit, MaxScanLimit)
	}
	return nil
}

// probePrefix is no UTF-8, so no key starts with it.
const probePrefix = "\xff"

// BuildProbe returns a read that every replica of every shard answers, and that returns nothing. Unlike a Get it needs no key of the shard.
func BuildProbe() *Command {
	return &Command{Kind: Scan, Key: []byte(probePrefix), Scan: ScanArguments{Cursor: math.MaxUint64, Limit: 1}}
}

// IsProbe reports whether c is the result of BuildProbe, which needs no permission.
func (c *Command) IsProbe() bool {
	return c.Kind == Scan && string(c.Key) == probePrefix && c.Scan.Cursor == math.MaxUint64
}
