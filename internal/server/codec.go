package server

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func buildHandlerOptions(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCompression("gzip",
			func() connect.Decompressor { return &limitedDecompressor{limitBytes: int64(maxRequestBytes)} },
			func() connect.Compressor { return gzip.NewWriter(nil) }),
		// Go clients accept gzip by default; responses stay uncompressed to save the node's CPU.
		connect.WithCompressMinBytes(math.MaxInt),
	)
}

// limitedDecompressor stops at limitBytes. connect's own decompresses all of an oversized message to report its size.
type limitedDecompressor struct {
	limitedBody
	reader     gzip.Reader
	limitBytes int64
}

func (d *limitedDecompressor) Reset(source io.Reader) error {
	d.limitedBody = limitedBody{http.MaxBytesReader(nil, &d.reader, d.limitBytes)}
	return d.reader.Reset(source)
}

// jsonCodec replaces connect's JSON codec, which omits "applied": false and drops
// unknown fields, such as a misspelled condition. Its value is the content subtype.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

var jsonOptions = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c jsonCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets connect reuse its buffers.
func (jsonCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	if encoded, isReadResponse := appendReadResponse(buffer, message); isReadResponse {
		return encoded, nil
	}
	return jsonOptions.MarshalAppend(buffer, message)
}

func (jsonCodec) Unmarshal(encoded []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	return protojson.Unmarshal(encoded, message)
}

// rejectUnknownFields does for binary requests what jsonCodec does for JSON: a
// condition that a newer client sends must not be ignored.
func rejectUnknownFields(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := checkUnknownFields(request.Any().(proto.Message)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		return next(ctx, request)
	}
}

func checkUnknownFields(request proto.Message) error {
	if unknown := request.ProtoReflect().GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return fmt.Errorf("request has unknown field number %d", number)
	}
	return nil
}
