package dataapi

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
)

const (
	benchmarkKey    = "account/00001234"
	batchOperations = 100
)

// BenchmarkRefusal measures an Add that the router refuses. cpu-µs/op includes a client that decodes no message.
func BenchmarkRefusal(b *testing.B) {
	for name, connect := range map[string]func(*testing.B, net.Conn) (sendBatch func()){"stream": connectStream, "unary": connectUnary, "json": connectJSON} {
		b.Run(name, func(b *testing.B) {
			f := newLimitedFixture(b, security.RoleWrite, 1)
			for _, node := range f.cluster.ListNodes() {
				node.IsSilent.Store(true)
			}
			client := f.service.config.Router
			client.Submit(f.cluster.FindShard(benchmarkKey), &command.Command{Kind: command.Get, Key: []byte(benchmarkKey)}, time.Now().Add(time.Hour), func(*command.Result) {})
			socket, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
			requireNoError(b, err)
			defer socket.Close()
			sendBatch := connect(b, socket)
			var before, after syscall.Rusage
			requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
			b.ReportAllocs()
			b.ResetTimer()
			for sentCount := 0; sentCount < b.N; sentCount += batchOperations {
				sendBatch()
			}
			requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
			b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(b.N), "cpu-µs/op")
		})
	}
}

func encodeEnvelope(b *testing.B, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	requireNoError(b, err)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

// frameClient is an HTTP/2 client that ignores the server's flow control.
type frameClient struct {
	*http2.Framer
	b       *testing.B
	output  *bufio.Writer
	block   bytes.Buffer
	encoder *hpack.Encoder
}

func newFrameClient(b *testing.B, socket net.Conn) *frameClient {
	c := &frameClient{b: b, output: bufio.NewWriterSize(socket, 64<<10)}
	c.Framer, c.encoder = http2.NewFramer(c.output, bufio.NewReaderSize(socket, 64<<10)), hpack.NewEncoder(&c.block)
	_, _ = c.output.WriteString(http2.ClientPreface) // Flush reports an error.
	requireNoError(b, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1<<31 - 1}))
	requireNoError(b, c.WriteWindowUpdate(0, 1<<31-1<<16))
	return c
}

func (c *frameClient) encodeHeaders(path string) []byte {
	c.block.Reset()
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", path}, {"content-type", "application/grpc"}, {"te", "trailers"}} {
		requireNoError(c.b, c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	return bytes.Clone(c.block.Bytes())
}

// receiveBatch flushes, and reads until countResults has counted a batch.
func (c *frameClient) receiveBatch(countResults func(http2.Frame) int) {
	requireNoError(c.b, c.output.Flush())
	for count := 0; count < batchOperations; {
		frame, err := c.ReadFrame()
		if err != nil {
			c.b.Fatal(err)
		}
		count += countResults(frame)
	}
}

func connectStream(b *testing.B, socket net.Conn) func() {
	c := newFrameClient(b, socket)
	var request wqkvv1.StreamRequest
	for id := range uint64(batchOperations) {
		request.Operations = append(request.Operations, buildAddOperation(id, benchmarkKey))
	}
	message := encodeEnvelope(b, &request)
	requireNoError(b, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: c.encodeHeaders(wqkvv1connect.KVStreamExecuteProcedure), EndHeaders: true}))
	return func() {
		requireNoError(b, c.WriteData(1, false, message))
		c.receiveBatch(func(frame http2.Frame) int {
			if data, isData := frame.(*http2.DataFrame); isData {
				return bytes.Count(data.Data(), []byte("CLIENT_LIMIT"))
			}
			return 0
		})
	}
}

func connectUnary(b *testing.B, socket net.Conn) func() {
	c, message := newFrameClient(b, socket), encodeEnvelope(b, buildAddOperation(0, benchmarkKey).GetAdd())
	block, indexedBlock, streamID := c.encodeHeaders(wqkvv1connect.KVAddProcedure), c.encodeHeaders(wqkvv1connect.KVAddProcedure), uint32(1)
	return func() {
		for range batchOperations {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block, EndHeaders: true}) // Flush reports an error.
			_ = c.WriteData(streamID, true, message)
			block, streamID = indexedBlock, streamID+2
		}
		c.receiveBatch(func(frame http2.Frame) int {
			if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders && headers.StreamEnded() {
				return 1
			}
			return 0
		})
	}
}

func connectJSON(b *testing.B, socket net.Conn) func() {
	body := fmt.Sprintf(`{"key":%q,"delta":1,"request_id":%q}`, benchmarkKey, command.NewRequestID())
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", wqkvv1connect.KVAddProcedure, len(body), body)
	input := bufio.NewReader(socket)
	return func() {
		for range batchOperations {
			_, err := socket.Write(request)
			requireNoError(b, err)
			response, err := http.ReadResponse(input, nil)
			requireNoError(b, err)
			if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != http.StatusTooManyRequests {
				b.Fatalf("the response has status %d and error %v, expected a refusal", response.StatusCode, err)
			}
		}
	}
}
