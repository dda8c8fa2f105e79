package h2server

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

func startNetHTTP(b *testing.B) string {
	server := &http.Server{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams}}
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = connect.NewUnaryHandlerSimple("/unary/Echo", func(_ context.Context, request *wrapperspb.BytesValue) (*wrapperspb.BytesValue, error) {
		return request, nil
	})
	listener := listenOnLoopback(b)
	go server.Serve(listener) //nolint:errcheck // Close ends it.
	b.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func startGRPCGo(b *testing.B, options ...grpc.ServerOption) string {
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "unary", Methods: []grpc.MethodDesc{{
		MethodName: "Echo",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := new(wrapperspb.BytesValue)
			return request, decode(request)
		},
	}}}, nil)
	listener := listenOnLoopback(b)
	go server.Serve(listener) //nolint:errcheck // Stop ends it.
	b.Cleanup(server.Stop)
	return listener.Addr().String()
}

// BenchmarkEcho compares servers on an empty unary call with a deadline. cpu-µs/op includes the frame client.
func BenchmarkEcho(b *testing.B) {
	b.Run("net-http", func(b *testing.B) { measureEcho(b, startNetHTTP(b)) })
	b.Run("grpc-go", func(b *testing.B) { measureEcho(b, startGRPCGo(b)) })
	b.Run("grpc-go-tuned", func(b *testing.B) {
		measureEcho(b, startGRPCGo(b, grpc.NumStreamWorkers(256), grpc.StaticConnWindowSize(connectionWindowBytes), grpc.StaticStreamWindowSize(streamWindowBytes)))
	})
	b.Run("h2server", func(b *testing.B) { measureEcho(b, startServer(b, time.Minute).address) })
}

func measureEcho(b *testing.B, address string) {
	const batchCalls = 128
	c := (&testServer{address: address}).dialFrames(b)
	output := bufio.NewWriterSize(c.socket, 64<<10)
	c.Framer = http2.NewFramer(output, bufio.NewReader(c.socket))
	requireNoError(b, c.WriteWindowUpdate(0, 1<<30))
	readNext[*http2.SettingsFrame](c)
	requireNoError(b, c.WriteSettingsAck())
	var before, after syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	b.ReportAllocs()
	for sentCount := 0; sentCount < b.N; sentCount += batchCalls {
		for index := range batchCalls {
			c.sendCall(uint32(2*(sentCount+index)+1), "/unary/Echo", hpack.HeaderField{Name: "grpc-timeout", Value: "10S"})
		}
		requireNoError(b, output.Flush())
		for endedCount := 0; endedCount < batchCalls; {
			if readNext[*http2.HeadersFrame](c).StreamEnded() {
				endedCount++
			}
		}
	}
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(b.N), "cpu-µs/op")
}
