package h2server

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// frameClient sends frames that a library client would not.
type frameClient struct {
	*http2.Framer
	t       testing.TB
	socket  net.Conn
	block   bytes.Buffer
	encoder *hpack.Encoder
}

func (s *testServer) dialFrames(t testing.TB, settings ...http2.Setting) *frameClient {
	socket, err := net.Dial("tcp", s.address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(socket, http2.ClientPreface)
	requireNoError(t, err)
	c := &frameClient{Framer: http2.NewFramer(socket, socket), t: t, socket: socket}
	c.encoder = hpack.NewEncoder(&c.block)
	requireNoError(t, c.WriteSettings(settings...))
	return c
}

func (c *frameClient) encodeHeaders(path string, extraFields ...hpack.HeaderField) []byte {
	c.block.Reset()
	for _, field := range append([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path},
		{Name: ":authority", Value: "localhost"}, grpcHeaders[1],
	}, extraFields...) {
		requireNoError(c.t, c.encoder.WriteField(field))
	}
	return c.block.Bytes()
}

func (c *frameClient) sendHeaders(id uint32, path string, extraFields ...hpack.HeaderField) {
	requireNoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.encodeHeaders(path, extraFields...), EndHeaders: true}))
}

func (c *frameClient) sendCall(id uint32, path string, extraFields ...hpack.HeaderField) {
	c.sendHeaders(id, path, extraFields...)
	requireNoError(c.t, c.WriteData(id, true, make([]byte, envelopeBytes)))
}

// readNext skips frames of other types.
func readNext[Frame http2.Frame](c *frameClient) Frame {
	for {
		frame, err := c.ReadFrame()
		requireNoError(c.t, err)
		if expected, isExpected := frame.(Frame); isExpected {
			return expected
		}
	}
}

func (c *frameClient) expectReset(id uint32, code http2.ErrCode) {
	c.t.Helper()
	if reset := readNext[*http2.RSTStreamFrame](c); reset.StreamID != id || reset.ErrCode != code {
		c.t.Errorf("stream %d was reset with %v, expected stream %d and %v", reset.StreamID, reset.ErrCode, id, code)
	}
}

func TestInvalidRequestsResetOnlyTheirStream(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t)
	c.sendCall(1, "no-slash")
	c.expectReset(1, http2.ErrCodeProtocol)
	c.sendCall(3, "/unary/Echo", hpack.HeaderField{Name: "content-length", Value: "6"})
	c.expectReset(3, http2.ErrCodeProtocol)
	c.sendCall(5, "/unary/Echo", hpack.HeaderField{Name: "Upper-Case", Value: "1"})
	c.expectReset(5, http2.ErrCodeProtocol)
	c.sendCall(7, "/panic")
	c.expectReset(7, http2.ErrCodeInternal)
	c.sendCall(9, "/unary/Echo")
	if data := readNext[*http2.DataFrame](c); data.StreamID != 9 {
		t.Errorf("stream %d has a response, expected stream 9", data.StreamID)
	}
}

func TestResetOfAnIdleStreamFailsNoOtherCall(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t)
	requireNoError(t, c.WriteRSTStream(3, http2.ErrCodeCancel))
	for _, id := range []uint32{1, 5} {
		c.sendCall(id, "/unary/Echo")
		if data := readNext[*http2.DataFrame](c); data.StreamID != id {
			t.Errorf("stream %d has a response, expected stream %d", data.StreamID, id)
		}
	}
}

func TestEarlyResponseEndsAfterItsRequestOrATimeout(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t)
	c.sendHeaders(1, "/refuse")
	readNext[*http2.HeadersFrame](c)
	requireNoError(t, c.WriteData(1, true, []byte("late")))
	if !readNext[*http2.DataFrame](c).StreamEnded() {
		t.Error("the response did not end with its request")
	}
	c.sendHeaders(3, "/refuse")
	c.expectReset(3, http2.ErrCodeNo)
}

func TestExpectContinueIsAnsweredBeforeTheBody(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t)
	c.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableBytes, nil)
	c.sendHeaders(1, "/echo", hpack.HeaderField{Name: "expect", Value: "100-continue"})
	interim := readNext[*http2.MetaHeadersFrame](c).PseudoValue("status")
	requireNoError(t, c.WriteData(1, true, []byte("body")))
	if final := readNext[*http2.MetaHeadersFrame](c).PseudoValue("status"); interim != "100" || final != "200" {
		t.Errorf("the statuses are %s and %s, expected 100 and 200", interim, final)
	}
}

func TestInvalidFramesEndTheConnection(t *testing.T) {
	server := startServer(t, time.Minute)
	for code, send := range map[http2.ErrCode]func(*frameClient) error{
		http2.ErrCodeProtocol:    func(c *frameClient) error { return c.WriteData(1, true, nil) },
		http2.ErrCodeFlowControl: func(c *frameClient) error { return c.WriteWindowUpdate(0, maxWindowBytes) },
		http2.ErrCodeFrameSize:   func(c *frameClient) error { return c.WriteData(1, true, make([]byte, initialMaxFrameBytes+1)) },
	} {
		c := server.dialFrames(t)
		requireNoError(t, send(c))
		if actual := readNext[*http2.GoAwayFrame](c).ErrCode; actual != code {
			t.Errorf("GOAWAY has code %v, expected %v", actual, code)
		}
	}
}

func TestStreamsAndResetCallsAreBounded(t *testing.T) {
	for limit, isReset := range map[uint32]bool{maxStreams: false, maxHandlers: true} {
		server := startServer(t, time.Minute)
		c := server.dialFrames(t)
		// One system call for each frame can exceed the socket's deadline on a loaded machine.
		socketFramer, output := c.Framer, bufio.NewWriter(c.socket)
		c.Framer = http2.NewFramer(output, nil)
		for index := range limit + 1 {
			if c.sendCall(2*index+1, "/unary/Defer"); isReset {
				requireNoError(t, c.WriteRSTStream(2*index+1, http2.ErrCodeCancel))
			}
		}
		requireNoError(t, output.Flush())
		c.Framer = socketFramer
		c.expectReset(2*limit+1, http2.ErrCodeRefusedStream)
		(<-server.pendingCalls).Reply(wrapperspb.Bytes(nil))
		c.sendCall(2*limit+3, "/unary/Echo")
		for readNext[*http2.DataFrame](c).StreamID != 2*limit+3 {
			continue
		}
	}
}

func TestResponseRespectsTheStreamWindow(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	c.sendCall(1, "/unary/Echo")
	sizes := [3]uint32{readNext[*http2.DataFrame](c).Length}
	requireNoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}))
	sizes[1] = readNext[*http2.DataFrame](c).Length
	requireNoError(t, c.WriteWindowUpdate(1, 100))
	sizes[2] = readNext[*http2.DataFrame](c).Length
	if sizes != [3]uint32{1, 2, 2} || !readNext[*http2.HeadersFrame](c).StreamEnded() {
		t.Errorf("DATA frames have sizes %v, expected 1, 2 and 2 and then trailers", sizes)
	}
}

// buildPings returns 1 MiB of PING frames.
func buildPings(t *testing.T) []byte {
	var pings bytes.Buffer
	for framer := http2.NewFramer(&pings, nil); pings.Len() < 1<<20; {
		requireNoError(t, framer.WritePing(false, [8]byte{}))
	}
	return pings.Bytes()
}

func TestInputStopsWhileOutputIsNotRead(t *testing.T) {
	c, pings := startServer(t, time.Minute).dialFrames(t), buildPings(t)
	for range 128 {
		requireNoError(t, c.socket.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
		if _, err := c.socket.Write(pings); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Error("the server accepted 128 MiB of PING frames whose answers were not read")
}

func TestIdleConnectionIsClosed(t *testing.T) {
	c := startServer(t, 10*time.Millisecond).dialFrames(t)
	if code := readNext[*http2.GoAwayFrame](c).ErrCode; code != http2.ErrCodeNo {
		t.Errorf("GOAWAY has code %v, expected NO_ERROR", code)
	}
	_, err := io.Copy(io.Discard, c.socket)
	requireNoError(t, err)
}

func TestStreamsThatWaitForThePeerAreReset(t *testing.T) {
	server := startServerWithTimeouts(t, time.Minute, 250*time.Millisecond)
	c := server.dialFrames(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	c.sendCall(1, "/unary/Defer")
	c.sendCall(3, "/unary/Echo") // Its response waits for a window.
	c.expectReset(3, http2.ErrCodeInternal)
	c.sendHeaders(5, "/unary/Echo") // Its request never ends.
	c.expectReset(5, http2.ErrCodeInternal)
	c.sendHeaders(7, "/stream") // It is exempt.
	c.sendCall(9, "/large")     // Its handler waits for a window.
	c.expectReset(9, http2.ErrCodeInternal)
	c.sendCall(11, "/echo") // Its handler has returned.
	c.expectReset(11, http2.ErrCodeInternal)
	c.sendHeaders(13, "/echo") // Its handler waits for the request.
	c.expectReset(13, http2.ErrCodeInternal)

	requireNoError(t, c.WriteWindowUpdate(1, 100))
	(<-server.pendingCalls).Reply(wrapperspb.Bytes(nil))
	if data := readNext[*http2.DataFrame](c); data.StreamID != 1 {
		t.Errorf("stream %d has a response, expected stream 1, which waited only for its handler", data.StreamID)
	}
}

func TestIdleConnectionIsClosedAlthoughItsOutputIsNotRead(t *testing.T) {
	c := startServer(t, 100*time.Millisecond).dialFrames(t)
	pings := buildPings(t)
	var err error
	for err == nil {
		_, err = c.socket.Write(pings)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the server kept the connection open")
	}
}

func TestDeclaredMessageSizeReservesBoundedMemory(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t)
	initialBytes := c.measureHeap()
	for index := range uint32(stalledStreamCount) {
		c.sendHeaders(2*index+1, "/unary/Echo")
		requireNoError(t, c.WriteData(2*index+1, false, []byte{0, 0xff, 0xff, 0xff, 0xff}))
	}
	if grownBytes := c.measureHeap() - initialBytes; grownBytes > 16<<20 {
		t.Errorf("%d requests of %d bytes retain %d MiB, expected at most 16", stalledStreamCount, envelopeBytes, grownBytes>>20)
	}
}

func TestHeaderBlocksAreJoinedAndBounded(t *testing.T) {
	c := startServer(t, time.Minute).dialFrames(t)
	sendSplitCall := func(id uint32, paddingBytes int) {
		block := c.encodeHeaders("/unary/Echo", hpack.HeaderField{Name: "padding", Value: strings.Repeat("\t", paddingBytes)})
		requireNoError(t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:1]}))
		requireNoError(t, c.WriteContinuation(id, false, block[1:2]))
		requireNoError(t, c.WriteContinuation(id, true, block[2:]))
		requireNoError(t, c.WriteData(id, true, make([]byte, envelopeBytes)))
	}
	sendSplitCall(1, 4<<10)
	readNext[*http2.DataFrame](c)
	sendSplitCall(3, 8<<10-50)
	c.expectReset(3, http2.ErrCodeProtocol)
	sendSplitCall(5, 12<<10)
	if code := readNext[*http2.GoAwayFrame](c).ErrCode; code == http2.ErrCodeNo {
		t.Errorf("GOAWAY has code %v, expected an error", code)
	}
}

func TestDrainRunsStreamsUntilThePeerHasSeenItsStart(t *testing.T) {
	server := startServer(t, time.Minute)
	c := server.dialFrames(t)
	c.sendCall(1, "/unary/Defer")
	call := <-server.pendingCalls
	server.connections.Stop((*connection).beginDrain)
	if lastStreamID := readNext[*http2.GoAwayFrame](c).LastStreamID; lastStreamID != maxStreamID {
		t.Errorf("the first GOAWAY names stream %d, expected the highest ID", lastStreamID)
	}
	pingData := readNext[*http2.PingFrame](c).Data
	c.sendCall(3, "/unary/Defer")
	<-server.pendingCalls
	requireNoError(t, c.WritePing(true, pingData))
	lastStreamID := readNext[*http2.GoAwayFrame](c).LastStreamID
	c.sendCall(5, "/unary/Defer")
	requireNoError(t, c.WritePing(false, [8]byte{}))
	readNext[*http2.PingFrame](c)
	call.Reply(wrapperspb.Bytes(nil))
	if data := readNext[*http2.DataFrame](c); lastStreamID != 3 || data.StreamID != 1 || len(server.pendingCalls) > 0 {
		t.Errorf("GOAWAY names stream %d, stream %d has a response and %d later calls ran; expected 3, 1 and 0", lastStreamID, data.StreamID, len(server.pendingCalls))
	}
}
