package h2server

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

// recordingSocket keeps what the server writes.
type recordingSocket struct {
	net.Conn
	output bytes.Buffer
}

func (s *recordingSocket) Write(data []byte) (int, error) { return s.output.Write(data) }

// failingWriter fails the test on any log entry, since the server logs only panics.
type failingWriter struct{ t *testing.T }

func (w failingWriter) Write(entry []byte) (int, error) {
	w.t.Errorf("%s", entry)
	return len(entry), nil
}

// serveInput runs one connection on frames, and checks its output and that it releases everything.
func serveInput(t *testing.T, frames []byte) {
	budget := bufferlimit.NewBudget(1 << 20)
	var replies sync.WaitGroup
	reply := func(call *Call, message []byte) {
		response := wrapperspb.Bytes(bytes.Repeat(message, 8))
		replies.Go(func() { call.Reply(response) })
	}
	server := &Server{
		intake:     newIntakeGate(),
		httpServer: &http.Server{ReadHeaderTimeout: time.Hour, ReadTimeout: time.Hour, IdleTimeout: time.Hour, MaxHeaderBytes: 8 << 10},
		options: Options{
			SelectUnary: func(request *http.Request) UnaryHandler {
				return map[string]UnaryHandler{"/unary": reply}[request.RequestURI]
			},
			SelectBudget: func(*tls.ConnectionState) *bufferlimit.Budget { return budget },
			Logger:       slog.New(slog.NewTextHandler(failingWriter{t}, nil)),
		},
	}
	pipe, _ := net.Pipe()
	defer pipe.Close()
	socket := &recordingSocket{Conn: pipe}
	c := newConnection(server, socket, nil, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/close" {
			writer.Header().Set("Connection", "close")
		}
		if request.URL.Path != "/panic" {
			echoBody(writer, request)
		}
	}))
	const emptySettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	c.serve(io.MultiReader(strings.NewReader(emptySettings), bytes.NewReader(frames)), "")
	replies.Wait()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Microsecond) {
		c.mutex.Lock()
		handlerCount, streamCount, bufferedBytes := c.handlerCount, len(c.streams), c.streamMeter.GetBytes()
		c.mutex.Unlock()
		if handlerCount == 0 && streamCount == 0 && bufferedBytes == 0 && budget.GetStats().UsedBytes == 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%d handlers, %d streams, %d bytes and %+v remain", handlerCount, streamCount, bufferedBytes, budget.GetStats())
		}
	}
	framer := http2.NewFramer(nil, &socket.output)
	framer.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableBytes, nil)
	for socket.output.Len() > 0 {
		_, err := framer.ReadFrame()
		requireNoError(t, err)
	}
}

// buildFrames turns each three bytes of script into a well-formed frame, so that fuzzing reaches the stream states.
func buildFrames(t testing.TB, script []byte) []byte {
	var frames bytes.Buffer
	c := &frameClient{Framer: http2.NewFramer(&frames, nil), t: t}
	c.AllowIllegalWrites, c.encoder = true, hpack.NewEncoder(&c.block)
	paths := []string{"/unary", "/echo", "/refuse", "/wait", "/large", "/close", "/stream", "invalid"}
	for ; len(script) >= 3; script = script[3:] {
		id, isLast, argument := uint32(script[1]%32)*2+1, script[0]&0x80 != 0, uint32(script[2])
		var err error
		switch script[0] % 8 {
		case 0:
			block := c.encodeHeaders(paths[argument%8])
			err = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, EndStream: isLast})
		case 1:
			err = c.WriteData(id, isLast, append([]byte{0, 0, 0, byte(argument % 64), 0}, make([]byte, argument%64<<8)...))
		case 2:
			err = c.WriteDataPadded(id, isLast, make([]byte, argument<<5), make([]byte, argument))
		case 3:
			err = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, EndStream: isLast})
		case 4:
			err = c.WriteRSTStream(id, http2.ErrCodeCancel)
		case 5:
			err = c.WriteWindowUpdate(id*(argument%2), 1<<(argument%31))
		case 6:
			err = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1<<(argument%32) - 1})
		case 7:
			err = c.WritePing(isLast, drainPingData)
		}
		requireNoError(t, err)
	}
	return frames.Bytes()
}

var seedScripts = []string{
	"\x00\x00\x00\x81\x00\x01",
	"\x06\x00\x00\x00\x00\x00\x81\x00\x3f\x05\x00\x0b\x04\x00\x00",
	"\x00\x00\x01\x02\x00\xff\x83\x00\x00\x80\x01\x05\x87\x00\x00\x80\x02\x04",
	"\x00\x00\x02\x02\x00\x10\x82\x00\x10\x00\x01\x03\x01\x01\x3f\x04\x01\x00",
}

func FuzzFrameSequences(f *testing.F) {
	for _, script := range seedScripts {
		f.Add([]byte(script))
	}
	f.Fuzz(func(t *testing.T, script []byte) { serveInput(t, buildFrames(t, script)) })
}

func FuzzConnectionBytes(f *testing.F) {
	for _, script := range seedScripts {
		f.Add(buildFrames(f, []byte(script)))
	}
	f.Fuzz(serveInput)
}
