package replica

// An extension is a message that protocol versions below 4 would refuse or misread. It travels as the payload of
// a Handover whose position no log has, which they ignore, so it can be sent to any peer at any version.

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// extensionPosition is in no log, since the first term is 1.
var extensionPosition = Position{Term: 0, Index: 1}

// AppendTo appends the encoding of the message.
func (m *Message) AppendTo(dst []byte) []byte {
	if m.Kind <= kindMask && m.Flags&quorum.Unflushed == 0 {
		return m.appendFields(dst)
	}
	// The wrapper needs the length of its payload first. That is encoded in dst, and then overwritten, which saves an allocation.
	start := len(dst)
	dst = m.appendFields(append(dst, byte(m.Kind)&^kindMask))
	payloadEnd := len(dst)
	wrapper := Message{Kind: Handover, Shard: m.Shard, Position: extensionPosition, Payload: dst[start:]}
	dst = wrapper.appendFields(dst)
	return append(dst[:start], dst[payloadEnd:]...)
}

// Decode reads one message. Payload aliases the reader's data.
func (m *Message) Decode(reader *codec.Reader) {
	if m.decodeFields(reader, 0); m.Kind == Handover && m.Position == extensionPosition {
		wrapped := codec.NewReader(m.Payload)
		if m.decodeFields(&wrapped, wrapped.Byte()&^kindMask); wrapped.Finish() != nil {
			reader.Fail()
		}
	}
}
