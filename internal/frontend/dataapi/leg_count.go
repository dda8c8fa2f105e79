package dataapi

// A decoded leg takes forty times the two bytes of an empty one, so the legs of a large request are counted before it is decoded.

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

// maxUncountedBytes spares the usual request a second pass. Validate refuses its excess legs.
const maxUncountedBytes = 4 << 10

var legDescriptor = new(wqkvv1.Leg).ProtoReflect().Descriptor()

func checkPaymentSize(encoded []byte, request proto.Message) error {
	if len(encoded) <= maxUncountedBytes {
		return nil
	}
	return checkLegCount(countLegs(encoded, request.ProtoReflect().Descriptor()))
}

// countLegs includes the legs of a nested write. It stops at a malformed field, which the decoder reports.
func countLegs(encoded []byte, descriptor protoreflect.MessageDescriptor) (legCount int) {
	for len(encoded) > 0 {
		number, _, content, sizeBytes := consumeField(encoded)
		if sizeBytes < 0 {
			break
		}
		encoded = encoded[sizeBytes:]
		field := descriptor.Fields().ByNumber(number)
		switch {
		case field == nil || field.Message() == nil:
		case field.Message() == legDescriptor:
			legCount++
		default:
			legCount += countLegs(content, field.Message())
		}
	}
	return legCount
}

// checkJSONPaymentSize takes any request but a BatchGet. Each array in those has an element per leg.
func checkJSONPaymentSize(encoded []byte) error {
	if len(encoded) <= maxUncountedBytes || !bytes.ContainsRune(encoded, '[') {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(encoded), jsontext.AllowDuplicateNames(true))
	legCount := 0
	for {
		if _, err := decoder.ReadToken(); err != nil { // the end, or a syntax error that protojson reports
			return checkLegCount(legCount)
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind == '[' {
			legCount = max(legCount, int(length))
		}
	}
}

func checkLegCount(legCount int) error {
	if legCount > command.MaxLegs {
		return newInvalidError("the request has %d legs; the limit is %d", legCount, command.MaxLegs)
	}
	return nil
}
