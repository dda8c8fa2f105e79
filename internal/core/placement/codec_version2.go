package placement

import (
	"encoding/binary"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
)

// The fields that protocol version 2 adds follow the encoding of version 1. A map at version 1
// neither stores nor spreads them, so the zero value of each must mean the behavior of version 1.

func (m *Map) appendVersion2Fields(dst []byte) []byte {
	dst = append(dst, byte(m.InitialProtocolVersion))
	dst = binary.AppendVarint(dst, int64(m.IdempotencyRetention))
	return dst
}

func (m *Map) readVersion2Fields(reader *codec.Reader) {
	m.InitialProtocolVersion = protocol.Version(reader.Byte())
	m.IdempotencyRetention = time.Duration(reader.Varint())
}
