package command

import (
	"crypto/sha256"
	"time"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxTurnDuration is the longest time for which a leader keeps a key's other callers waiting for one Put.
const MaxTurnDuration = 900 * time.Millisecond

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

// TurnArguments are those of a Turn.
type TurnArguments struct {
	Step TurnStep
}

func (a *TurnArguments) appendTo(dst []byte) []byte { return append(dst, byte(a.Step)) }

func (a *TurnArguments) readFrom(reader *codec.Reader) {
	a.Step = TurnStep(reader.Byte())
	if a.Step > TurnEnd {
		reader.Fail()
	}
}

// ValueDigest identifies a value. It is cryptographic, because users choose the values. The zero digest means none.
type ValueDigest [16]byte

// DigestValue returns the digest of value.
func DigestValue(value []byte) ValueDigest {
	sum := sha256.Sum256(value)
	return ValueDigest(sum[:len(ValueDigest{})])
}

// PeekTurnStep returns the step of an encoded Turn.
func PeekTurnStep(encoded []byte) TurnStep { return TurnStep(encoded[len(encoded)-1]) }
