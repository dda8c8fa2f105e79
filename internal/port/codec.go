package port

import (
	"compress/gzip"
	"fmt"
	"io"
	"math"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// JSONAppender writes the JSON of the messages that it knows faster than protojson, and reports whether message is one.
type JSONAppender func(encoded []byte, message proto.Message) ([]byte, bool)

// BuildHandlerOptions returns the codecs and limits of a connect handler. appendJSON may be nil.
func BuildHandlerOptions(maxRequestBytes int, appendJSON JSONAppender) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(jsonCodec{"json", appendJSON}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8", appendJSON}),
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
	io.ReadCloser
	reader     gzip.Reader
	limitBytes int64
}

func (d *limitedDecompressor) Reset(source io.Reader) error {
	d.ReadCloser = LimitBody(nil, &d.reader, d.limitBytes)
	return d.reader.Reset(source)
}

// jsonCodec replaces connect's JSON codec, which omits "applied": false and drops
// unknown fields, such as a misspelled condition.
type jsonCodec struct {
	contentSubtype string
	appendJSON     JSONAppender
}

func (c jsonCodec) Name() string { return c.contentSubtype }

// JSONOptions define the JSON of every response.
var JSONOptions = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c jsonCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets connect reuse its buffers.
func (c jsonCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	if c.appendJSON != nil {
		if encoded, isKnown := c.appendJSON(buffer, message); isKnown {
			return encoded, nil
		}
	}
	return JSONOptions.MarshalAppend(buffer, message)
}

func (jsonCodec) Unmarshal(encoded []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	return protojson.Unmarshal(encoded, message)
}
