package command

// A Capture or a Void names only the first key of its hold, so the node that checks a caller's grants does not know the
// legs. It attaches the granted prefixes instead, and the shard compares them with the hold.

import (
	"bytes"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxClosingScopeBytes bounds a ClosingScope.
const MaxClosingScopeBytes = 32 << 10

// ClosingScope limits the holds that a Capture or a Void may close. It needs protocol version 6. It is encoded as
// a run of prefixes, each after a byte that says whether it covers payers too. An empty scope is no limit.
type ClosingScope []byte

// AppendPrefix extends s to the payees that start with prefix and, with coversPayers, to such payers.
func (s ClosingScope) AppendPrefix(prefix string, coversPayers bool) ClosingScope {
	return codec.AppendBytes(codec.AppendBool(s, coversPayers), prefix)
}

// CoversLeg reports whether a hold with leg may be closed.
func (s ClosingScope) CoversLeg(leg Leg) bool {
	return len(s) == 0 || s.coversKey(leg.From, true) && s.coversKey(leg.To, false)
}

func (s ClosingScope) coversKey(key []byte, isPayer bool) bool {
	for reader := codec.NewReader(s); reader.Len() > 0; {
		coversPayers := reader.Bool()
		prefix := reader.Bytes()
		if reader.Err() != nil {
			return false
		}
		if (coversPayers || !isPayer) && bytes.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

func (s ClosingScope) validate() error {
	if len(s) > MaxClosingScopeBytes {
		return fmt.Errorf("the scope has %d bytes; the limit is %d", len(s), MaxClosingScopeBytes)
	}
	return nil
}
