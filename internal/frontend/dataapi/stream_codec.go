package dataapi

// The messages that wrap requests and responses are read and written field by field. Their generated
// types cost more than the rest of a refusal: see journal/overload-gateways.md.

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

const maxMessageOperations = 10_000

// Field numbers of stream.proto.
const (
	operationsField = 1  // of StreamRequest
	resultsField    = 1  // of StreamResponse
	idField         = 1  // of StreamOperation and StreamResult
	errorField      = 2  // of StreamResult
	maxMethodField  = 16 // of both
)

// requestMessage is a StreamRequest whose operations are still encoded.
type requestMessage struct {
	operations  [][]byte
	otherFields wqkvv1.StreamRequest
	// sizeBytes is the memory that operations keeps, here or in a backlog.
	sizeBytes int
}

// responseMessage is an encoded StreamResponse.
type responseMessage []byte

// streamCodec is connect's protobuf codec for those two types.
type streamCodec struct{}

func (streamCodec) Name() string { return "proto" }

func (c streamCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets connect reuse its buffers. connect also passes the status that ends a call.
func (streamCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	if encoded, isEncoded := value.(*responseMessage); isEncoded {
		return append(buffer, *encoded...), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, value.(proto.Message))
}

func (streamCodec) Unmarshal(data []byte, value any) error {
	message := value.(*requestMessage)
	var otherFields []byte
	for rest := bytes.Clone(data); len(rest) > 0; {
		number, wireType, content, sizeBytes := consumeField(rest)
		switch {
		case sizeBytes < 0:
			return protowire.ParseError(sizeBytes)
		case number != operationsField || wireType != protowire.BytesType:
			otherFields = append(otherFields, rest[:sizeBytes]...)
		case len(message.operations) == maxMessageOperations:
			return fmt.Errorf("operations has too many entries; the limit is %d", maxMessageOperations)
		default:
			message.operations = append(message.operations, content)
		}
		rest = rest[sizeBytes:]
	}
	message.sizeBytes = len(data) + len(message.operations)*queuedOverheadBytes
	return proto.Unmarshal(otherFields, &message.otherFields)
}

// consumeField is protowire.ConsumeField that also returns the field's content, without a length prefix.
func consumeField(data []byte) (number protowire.Number, wireType protowire.Type, content []byte, sizeBytes int) {
	number, wireType, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 {
		return 0, 0, nil, tagBytes
	}
	if wireType == protowire.BytesType {
		content, sizeBytes = protowire.ConsumeBytes(data[tagBytes:])
	} else {
		sizeBytes = protowire.ConsumeFieldValue(number, wireType, data[tagBytes:])
		content = data[tagBytes:][:max(sizeBytes, 0)]
	}
	if sizeBytes < 0 {
		return 0, 0, nil, sizeBytes
	}
	return number, wireType, content, tagBytes + sizeBytes
}

// streamOperation is a StreamOperation whose request is still encoded.
type streamOperation struct {
	id uint64
	// methodField is an index of streamMethods.
	methodField protowire.Number
	request     []byte
}

// parseOperation returns the operation's id also with an error.
func parseOperation(data []byte) (operation streamOperation, err error) {
	for len(data) > 0 {
		number, wireType, content, sizeBytes := consumeField(data)
		switch {
		case sizeBytes < 0:
			return operation, protowire.ParseError(sizeBytes)
		case number == idField && wireType == protowire.VarintType:
			operation.id, _ = protowire.ConsumeVarint(content)
		case wireType != protowire.BytesType || int(number) >= len(streamMethods) || streamMethods[number] == nil:
			err = fmt.Errorf("request has unknown field number %d", number)
		case operation.methodField != 0:
			err = errors.New("the operation has more than one request")
		default:
			operation.methodField, operation.request = number, content
		}
		data = data[sizeBytes:]
	}
	if operation.methodField == 0 {
		err = errors.New("the operation has no request that this server knows")
	}
	return operation, err
}

// appendResultHeader appends a result of a StreamResponse, up to the outcomeBytes of its response or error.
func appendResultHeader(buffer []byte, id uint64, outcomeField protowire.Number, outcomeBytes int) []byte {
	resultBytes := protowire.SizeTag(idField) + protowire.SizeVarint(id) + protowire.SizeTag(outcomeField) + protowire.SizeBytes(outcomeBytes)
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, resultsField, protowire.BytesType), uint64(resultBytes))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, idField, protowire.VarintType), id)
	return protowire.AppendVarint(protowire.AppendTag(buffer, outcomeField, protowire.BytesType), uint64(outcomeBytes))
}

// mustMarshal takes a message of this server, whose strings are valid UTF-8.
func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}
