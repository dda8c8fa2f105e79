package command

import (
	"encoding/binary"
	"errors"

	"bunting.example/wqkv/internal/base/codec"
)

// Condition is the argument of a Put or a Delete. Its zero value requires that the key does not exist.
type Condition struct {
	// Overwrite makes the write unconditional.
	Overwrite bool
	// ExpectedVersion is the version that the key must have; a missing key has version 0.
	ExpectedVersion uint64
	// ExpectedDigest, unless it is zero, replaces the other two fields. Only a Put has it.
	ExpectedDigest ValueDigest
}

// digestConditionMark, in place of Overwrite, announces ExpectedDigest.
const digestConditionMark = 2

func (c *Condition) hasDigest() bool { return c.ExpectedDigest != ValueDigest{} }

func (c *Condition) appendTo(dst []byte) []byte {
	if c.hasDigest() {
		return append(append(dst, digestConditionMark), c.ExpectedDigest[:]...)
	}
	return c.appendVersion(dst)
}

func (c *Condition) appendVersion(dst []byte) []byte {
	return binary.AppendUvarint(codec.AppendBool(dst, c.Overwrite), c.ExpectedVersion)
}

func (c *Condition) readFrom(reader *codec.Reader) {
	mark := reader.Byte()
	if mark != digestConditionMark {
		c.readVersion(mark, reader)
		return
	}
	copy(c.ExpectedDigest[:], reader.Take(len(c.ExpectedDigest)))
	if !c.hasDigest() {
		reader.Fail()
	}
}

// readVersion reads the rest of what appendVersion wrote, after its first byte, mark.
func (c *Condition) readVersion(mark byte, reader *codec.Reader) {
	if mark >= digestConditionMark {
		reader.Fail()
	}
	c.Overwrite = mark == 1
	c.ExpectedVersion = reader.Uvarint()
}

func (c *Condition) validate() error {
	if c.Overwrite && c.ExpectedVersion != 0 {
		return errors.New("overwrite and expected_version are mutually exclusive")
	}
	return nil
}

// SetBase makes a Put conditional on the key having value or, unless isFound, being missing.
func (c *Command) SetBase(value []byte, isFound bool) {
	c.Condition = Condition{}
	if isFound {
		c.Condition.ExpectedDigest = DigestValue(value)
	}
}

// HasExpectedDigest reports whether the condition of a Put is a value rather than a version.
func (c *Command) HasExpectedDigest() bool { return c.Kind == Put && c.Condition.hasDigest() }
