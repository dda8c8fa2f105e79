package dataapi

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	maxMessageOperations = 10_000
	// operationsField is the number of StreamRequest.operations.
	operationsField = 1
)

// streamCodec is connect's protobuf codec with the limit of operations. It counts them before
// it decodes, because a message of empty operations decodes to 36 times its size.
type streamCodec struct{}

func (streamCodec) Name() string { return "proto" }

func (c streamCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets connect reuse its buffers.
func (streamCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, value.(proto.Message))
}

func (streamCodec) Unmarshal(data []byte, value any) error {
	for rest, count := data, 0; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if rest = rest[size:]; number == operationsField {
			count++
		}
		if count > maxMessageOperations {
			return fmt.Errorf("operations has too many entries; the limit is %d", maxMessageOperations)
		}
	}
	return proto.Unmarshal(data, value.(proto.Message))
}
