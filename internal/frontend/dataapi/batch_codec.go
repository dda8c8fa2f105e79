package dataapi

// A decoded key takes many times the two bytes of an empty one, so the keys of a BatchGet are counted first.

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"connectrpc.com/connect"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/router"
)

const batchKeysField = 1 // of BatchGetRequest

// unaryCodec is connect's protobuf codec with unmarshalRequest.
type unaryCodec struct{ streamCodec }

func (c unaryCodec) Unmarshal(encoded []byte, value any) error {
	if decoder, isDecoder := value.(port.RequestDecoder); isDecoder {
		return decoder.DecodeRequest(c, encoded)
	}
	return unmarshalRequest(encoded, value.(proto.Message))
}

// checkedRequest passes the error of checkKeyCount to the handler, because connect drops the details of a codec's error.
type checkedRequest[Request any, RequestPointer messagePointer[Request]] struct {
	message  Request
	limitErr *connect.Error
}

func (r *checkedRequest[Request, RequestPointer]) DecodeRequest(codec connect.Codec, encoded []byte) error {
	if err := codec.Unmarshal(encoded, &r.message); !errors.As(err, &r.limitErr) {
		return err
	}
	return nil
}

// ProtoReflect lets rejectUnknownFields examine the message.
func (r *checkedRequest[Request, RequestPointer]) ProtoReflect() protoreflect.Message {
	return RequestPointer(&r.message).ProtoReflect()
}

func unmarshalRequest(encoded []byte, request proto.Message) error {
	_, isBatch := request.(*wqkvv1.BatchGetRequest)
	keyCount := 0
	for rest := encoded; isBatch && len(rest) > 0; {
		number, _, _, sizeBytes := consumeField(rest)
		if sizeBytes < 0 {
			break
		} else if rest = rest[sizeBytes:]; number == batchKeysField {
			keyCount++
		}
	}
	if err := cmp.Or(checkKeyCount(keyCount), checkPaymentSize(encoded, request)); err != nil {
		return err
	}
	return proto.Unmarshal(encoded, request)
}

func checkJSONKeyCount(encoded []byte, request proto.Message) error {
	if _, isBatch := request.(*wqkvv1.BatchGetRequest); !isBatch {
		return checkJSONPaymentSize(encoded)
	}
	for decoder, keyCount := jsontext.NewDecoder(bytes.NewBuffer(encoded), jsontext.AllowDuplicateNames(true)), 0; ; {
		switch token, err := decoder.ReadToken(); {
		case errors.Is(err, io.EOF):
			return checkKeyCount(keyCount)
		case err != nil:
			return err
		case token.Kind() == '"' && decoder.StackDepth() > 1:
			keyCount++
		}
	}
}

func checkKeyCount(keyCount int) error {
	if keyCount > router.MaxBatchKeys {
		return newInvalidError("keys has %d entries; the limit is %d", keyCount, router.MaxBatchKeys)
	}
	return nil
}
