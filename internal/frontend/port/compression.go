package port

import (
	"compress/gzip"
	"compress/zlib"
	"io"
	"math"
	"net/http"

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
