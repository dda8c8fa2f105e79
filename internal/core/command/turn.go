package command

import "crypto/sha256"

// TurnStep selects what a Turn does. The contenders for one key take turns, so that their Puts do not conflict.
//
// The answer to TurnTry or TurnWait is no linearizable read: it may be stale, or never be committed.
// Its only use is as the condition of a Put, which SetBase makes it.
type TurnStep uint8

const (
	// TurnTry returns a base and starts the caller's turn, or returns StatusRejected if the caller would have to wait.
	TurnTry TurnStep = iota
	// TurnWait is TurnTry that waits. It is a separate step because a router cannot hedge it.
	TurnWait
	// TurnEnd ends a turn without a Put, and reads the key as Get does.
	TurnEnd
)

// ValueDigest identifies a value. It is cryptographic, because users choose the values. The zero digest means none.
type ValueDigest [16]byte

// DigestValue returns the digest of value.
func DigestValue(value []byte) ValueDigest {
	sum := sha256.Sum256(value)
	return ValueDigest(sum[:len(ValueDigest{})])
}

// SetBase makes a Put conditional on the key having value or, unless isFound, being missing.
func (c *Command) SetBase(value []byte, isFound bool) {
	c.Overwrite, c.ExpectedVersion, c.ExpectedDigest = false, 0, ValueDigest{}
	if isFound {
		c.ExpectedDigest = DigestValue(value)
	}
}

// HasExpectedDigest reports whether the condition of a Put is a value rather than a version.
func (c *Command) HasExpectedDigest() bool { return c.Kind == Put && c.ExpectedDigest != ValueDigest{} }

// PeekTurnStep returns the step of an encoded Turn.
func PeekTurnStep(encoded []byte) TurnStep { return TurnStep(encoded[len(encoded)-1]) }
