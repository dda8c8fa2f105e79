package port

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"math"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// buildCompressionOptions accepts requests in the two encodings that gRPC libraries include.
func buildCompressionOptions(maxRequestBytes int) connect.HandlerOption {
	limitBytes := int64(maxRequestBytes)
	return connect.WithHandlerOptions(
		connect.WithCompression("gzip", func() connect.Decompressor {
			reader := new(gzip.Reader)
			return &limitedDecompressor{limitBytes: limitBytes, open: func(source io.Reader) (io.ReadCloser, error) { return reader, reader.Reset(source) }}
		}, func() connect.Compressor { return gzip.NewWriter(nil) }),
		connect.WithCompression("deflate", func() connect.Decompressor {
			return &limitedDecompressor{limitBytes: limitBytes, open: zlib.NewReader}
		}, func() connect.Compressor { return zlib.NewWriter(nil) }),
		// Go clients accept gzip by default; responses stay uncompressed to save the node's CPU.
		connect.WithCompressMinBytes(math.MaxInt),
	)
}

// limitedDecompressor stops at limitBytes. connect's own decompresses all of an oversized message to report its size.
type limitedDecompressor struct {
	io.ReadCloser
	open       func(source io.Reader) (io.ReadCloser, error)
	limitBytes int64
}

func (d *limitedDecompressor) Reset(source io.Reader) error {
	reader, err := d.open(source)
	d.ReadCloser = LimitBody(nil, reader, d.limitBytes)
	return err
}

var decompressors = map[string]func(io.Reader) (io.ReadCloser, error){
	"gzip":    func(source io.Reader) (io.ReadCloser, error) { return gzip.NewReader(source) },
	"deflate": zlib.NewReader,
}

// ReadBody returns the content of a request that has passed CheckBody and is not enveloped, as connect does for a unary call.
func ReadBody(request *http.Request, limitBytes int64) ([]byte, *connect.Error) {
	body := request.Body
	if encoding := request.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		openReader := decompressors[encoding]
		if openReader == nil {
			return nil, newError(connect.CodeUnimplemented, "Content-Encoding is %q, expected gzip, deflate or identity", encoding)
		}
		reader, err := openReader(body)
		if err != nil {
			return nil, newError(connect.CodeInvalidArgument, "decompress: %v", err)
		}
		body = LimitBody(nil, reader, limitBytes)
	}
	content, err := io.ReadAll(body)
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		return nil, failure
	} else if err != nil {
		return nil, newError(connect.CodeInvalidArgument, "read message: %v", err)
	}
	return content, nil
}

// measureDecompressedBytes returns the size, up to limitBytes, to which the one message in body expands, or 0 if it is not compressed.
func measureDecompressedBytes(request *http.Request, body []byte, limitBytes int64) int {
	encoding := request.Header.Get("Content-Encoding")
	if isGRPC(request) {
		encoding, body = request.Header.Get("Grpc-Encoding"), getCompressedContent(body)
	} else if strings.HasPrefix(strings.ToLower(request.Header.Get("Content-Type")), "application/connect") {
		encoding, body = request.Header.Get("Connect-Content-Encoding"), getCompressedContent(body)
	}
	openReader := decompressors[encoding]
	if openReader == nil || len(body) == 0 {
		return 0
	}
	reader, err := openReader(bytes.NewReader(body))
	if err != nil {
		return 0
	}
	sizeBytes, _ := io.CopyN(io.Discard, reader, limitBytes) // connect reports an error.
	return int(sizeBytes)
}

func getCompressedContent(enveloped []byte) []byte {
	if len(enveloped) < envelopeBytes || enveloped[0]&1 == 0 {
		return nil
	}
	return enveloped[envelopeBytes:]
}

// refuseUnknownEncoding reports whether it has answered request. connect's refusal has
// an empty grpc-encoding header, which grpcio reports as unknown, and so retries.
func refuseUnknownEncoding(writer http.ResponseWriter, request *http.Request) bool {
	encoding := request.Header.Get("Grpc-Encoding")
	if encoding == "" || encoding == "identity" || encoding == "gzip" || encoding == "deflate" {
		return false
	}
	writer.Header().Set("Grpc-Accept-Encoding", "gzip,deflate")
	WriteError(writer, request, newError(connect.CodeUnimplemented, "grpc-encoding is %q, expected gzip, deflate or identity", encoding))
	return true
}
