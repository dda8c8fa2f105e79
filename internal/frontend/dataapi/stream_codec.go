package dataapi

// A stream decodes and encodes its envelopes by hand, and only the requests and responses in them with
// the protobuf library. Generated oneofs cost reflection and four allocations per operation, and a
// message of empty operations would decode to 36 times its size.

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
)

// Field numbers of stream.proto.
const (
	operationsField, timeoutField protowire.Number = 1, 2
	resultsField, drainingField   protowire.Number = 1, 2
	idField, errorField           protowire.Number = 1, 2
)

var drainingResponse = protowire.AppendVarint(protowire.AppendTag(nil, drainingField, protowire.VarintType), 1)

// encodedMessage is a StreamRequest or a StreamResponse.
type encodedMessage struct{ data []byte }

// encodedCodec is the connect.Codec of an encodedMessage. connect reuses its buffers, so it copies.
type encodedCodec struct{}

func (encodedCodec) Name() string { return "proto" }

func (c encodedCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend also gets the google.rpc.Status of an error.
func (encodedCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	if message, isEncoded := value.(*encodedMessage); isEncoded {
		return append(buffer, message.data...), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, value.(proto.Message))
}

func (encodedCodec) Unmarshal(data []byte, value any) error {
	value.(*encodedMessage).data = append([]byte(nil), data...)
	return nil
}

// field is one field of a message. content is set for protowire.BytesType, and integer for protowire.VarintType.
type field struct {
	number   protowire.Number
	wireType protowire.Type
	content  []byte
	integer  uint64
}

func consumeField(data []byte) (f field, rest []byte, err error) {
	var size int
	if f.number, f.wireType, size = protowire.ConsumeTag(data); size < 0 {
		return f, nil, protowire.ParseError(size)
	}
	switch data = data[size:]; f.wireType {
	case protowire.BytesType:
		f.content, size = protowire.ConsumeBytes(data)
	case protowire.VarintType:
		f.integer, size = protowire.ConsumeVarint(data)
	default:
		size = protowire.ConsumeFieldValue(f.number, f.wireType, data)
	}
	if size < 0 {
		return f, nil, protowire.ParseError(size)
	}
	return f, data[size:], nil
}

// parseStreamRequest appends the encoded operations of a StreamRequest to operations. timeout is zero if it has none.
func parseStreamRequest(data []byte, operations [][]byte) (_ [][]byte, timeout time.Duration, err error) {
	for len(data) > 0 {
		var f field
		switch f, data, err = consumeField(data); {
		case err != nil:
			return nil, 0, err
		case f.wireType != protowire.BytesType || f.number > timeoutField:
			return nil, 0, fmt.Errorf("request has unknown field number %d", f.number)
		case f.number == operationsField && len(operations) == maxMessageOperations:
			return nil, 0, fmt.Errorf("operations has too many entries; the limit is %d", maxMessageOperations)
		case f.number == operationsField:
			operations = append(operations, f.content)
		default:
			var duration durationpb.Duration
			if err := proto.Unmarshal(f.content, &duration); err != nil {
				return nil, 0, err
			}
			if timeout = duration.AsDuration(); timeout <= 0 {
				return nil, 0, fmt.Errorf("timeout is %v, expected a positive duration", timeout)
			}
		}
	}
	return operations, timeout, nil
}

// parseOperation returns the ID and the request's field of a StreamOperation. The ID is valid with an error too, if it could be read.
func parseOperation(data []byte) (id uint64, request field, err error) {
	for len(data) > 0 {
		f, rest, parseError := consumeField(data)
		switch data = rest; {
		case parseError != nil:
			err = parseError
		case f.number == idField && f.wireType == protowire.VarintType:
			id = f.integer
		case f.wireType != protowire.BytesType || streamMethods[f.number] == nil:
			err = fmt.Errorf("operation has unknown field number %d", f.number)
		case request.number != 0:
			err = errors.New("the operation has two requests")
		default:
			request = f
		}
	}
	if err == nil && request.number == 0 {
		err = errors.New("the operation has no request")
	}
	return id, request, err
}

// appendResult appends one of a StreamResponse's results, whose outcome has the field number and proto.Size outcomeBytes.
func appendResult(data []byte, id uint64, number protowire.Number, outcome proto.Message, outcomeBytes int) []byte {
	resultBytes := protowire.SizeTag(idField) + protowire.SizeVarint(id) + protowire.SizeTag(number) + protowire.SizeBytes(outcomeBytes)
	data = protowire.AppendVarint(protowire.AppendTag(data, resultsField, protowire.BytesType), uint64(resultBytes))
	data = protowire.AppendVarint(protowire.AppendTag(data, idField, protowire.VarintType), id)
	data = protowire.AppendVarint(protowire.AppendTag(data, number, protowire.BytesType), uint64(outcomeBytes))
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(data, outcome)
	if err != nil {
		panic(err) // Only a string that is not UTF-8 fails, and each is a constant or has passed formatMessage.
	}
	return data
}
