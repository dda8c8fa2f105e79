package port

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"bunting.example/wqkv/internal/base/textlimit"
)

// JSONAppender writes the JSON of the messages that it knows faster than protojson, and reports whether message is one.
type JSONAppender func(encoded []byte, message proto.Message) ([]byte, bool)

// JSONHooks adapt the JSON codec to one service. A nil field does nothing.
type JSONHooks struct {
	AppendResponse JSONAppender
	// CheckSize can refuse a request before it is decoded into message.
	CheckSize func(encoded []byte, message proto.Message) error
	// CheckRequest can refuse or amend a decoded message for something that only its text shows.
	CheckRequest func(encoded []byte, message proto.Message) error
}

// BuildHandlerOptions returns the codecs and limits of a connect handler.
func BuildHandlerOptions(maxRequestBytes int, hooks JSONHooks) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(JSONCodec{"json", hooks}),
		connect.WithCodec(JSONCodec{"json; charset=utf-8", hooks}),
		connect.WithReadMaxBytes(maxRequestBytes),
		buildCompressionOptions(maxRequestBytes),
		connect.WithInterceptors(errorLimiter{}),
	)
}

// JSONCodec replaces connect's JSON codec, which omits "applied": false, and drops
// unknown fields, such as a misspelled condition, and fields that are null.
type JSONCodec struct {
	contentSubtype string
	Hooks          JSONHooks
}

func (c JSONCodec) Name() string { return c.contentSubtype }

// JSONOptions define the JSON of every response.
var JSONOptions = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c JSONCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets connect reuse its buffers.
func (c JSONCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	if c.Hooks.AppendResponse != nil {
		if encoded, isKnown := c.Hooks.AppendResponse(buffer, message); isKnown {
			return encoded, nil
		}
	}
	return JSONOptions.MarshalAppend(buffer, message)
}

// maxDecodingErrorBytes bounds a decoding error, which quotes its input and passes no interceptor. Escaped, that can be six times the request, and no budget counts it.
const maxDecodingErrorBytes = 512

// RequestDecoder is a request wrapper that calls the codec itself, to examine its error.
type RequestDecoder interface {
	DecodeRequest(codec connect.Codec, encoded []byte) error
}

func (c JSONCodec) Unmarshal(encoded []byte, value any) error {
	if decoder, isDecoder := value.(RequestDecoder); isDecoder {
		return decoder.DecodeRequest(c, encoded)
	}
	err := c.decodeMessage(encoded, value)
	if err != nil && len(err.Error()) > maxDecodingErrorBytes {
		return errors.New(textlimit.Truncate(err.Error(), maxDecodingErrorBytes))
	}
	return err
}

func (c JSONCodec) decodeMessage(encoded []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	if c.Hooks.CheckSize != nil {
		if err := c.Hooks.CheckSize(encoded, message); err != nil {
			return err
		}
	}
	if err := protojson.Unmarshal(encoded, message); err != nil {
		return err
	}
	if err := checkSyntax(encoded); err != nil || c.Hooks.CheckRequest == nil {
		return err
	}
	return c.Hooks.CheckRequest(encoded, message)
}

// checkSyntax refuses what protojson accepts: a number without the digits of its exponent, such as 12e, and null. It reads null as an absent
// field, which can select a whole capture or an immediate payment, and JSON encoders write null for NaN and for a value that was never set.
func checkSyntax(encoded []byte) error {
	if !bytes.Contains(encoded, []byte("null")) && jsontext.Value(encoded).IsValid() {
		return nil
	}
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(encoded)); ; {
		switch token, err := decoder.ReadToken(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case token.Kind() == 'n':
			return fmt.Errorf("%s is null, expected a value", strings.TrimPrefix(string(decoder.StackPointer()), "/"))
		}
	}
}
