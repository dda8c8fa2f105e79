package h2server

import (
	"errors"
	"io"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// measureHeap returns the live heap once the server has processed all frames sent so far.
func (c *frameClient) measureHeap() int64 {
	requireNoError(c.t, c.WritePing(false, [8]byte{}))
	readNext[*http2.PingFrame](c)
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestStalledStreamsUseAtMostHalfOfTheBudget(t *testing.T) {
	fragment := make([]byte, initialMaxFrameBytes)
	sendBody := func(c *frameClient, id uint32, path string) {
		c.sendHeaders(id, path)
		for range 6 {
			requireNoError(c.t, c.WriteData(id, false, fragment))
		}
	}
	for name, stall := range map[string]func(server *testServer, c *frameClient, id uint32){
		"body after the response": func(_ *testServer, c *frameClient, id uint32) { sendBody(c, id, "/refuse") },
		"unread body":             func(_ *testServer, c *frameClient, id uint32) { sendBody(c, id, "/wait") },
		"incomplete message":      func(_ *testServer, c *frameClient, id uint32) { sendBody(c, id, "/unary/Echo") },
		"large headers": func(_ *testServer, c *frameClient, id uint32) {
			c.sendHeaders(id, "/wait", hpack.HeaderField{Name: "padding", Value: strings.Repeat("x", 7<<10)})
		},
		"unsent response": func(server *testServer, c *frameClient, id uint32) {
			c.sendCall(id, "/unary/Defer")
			select {
			case call := <-server.pendingCalls:
				call.Reply(wrapperspb.Bytes(make([]byte, 64<<10)))
			case <-time.After(time.Second): // The stream was refused.
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, time.Minute)
			c := server.dialFrames(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
			initialBytes := c.measureHeap()
			for index := range uint32(stalledStreamCount) {
				stall(server, c, 2*index+1)
			}
			const maxGrowthBytes = testBudgetBytes/2 + 8<<20
			if grownBytes := c.measureHeap() - initialBytes; grownBytes > maxGrowthBytes {
				t.Errorf("the streams keep %d MiB, expected at most %d", grownBytes>>20, maxGrowthBytes>>20)
			}
			requireNoError(t, server.dialGRPC(t).Invoke(t.Context(), "/unary/Echo", wrapperspb.Bytes(make([]byte, 64<<10)), new(wrapperspb.BytesValue)))
		})
	}
}

func TestResetHandlersStayCharged(t *testing.T) {
	server := startServer(t, time.Minute)
	c := server.dialFrames(t)
	for index := range uint32(maxStreams / 4) {
		c.sendHeaders(2*index+1, "/slow")
		requireNoError(t, c.WriteRSTStream(2*index+1, http2.ErrCodeCancel))
	}
	if code := readNext[*http2.RSTStreamFrame](c).ErrCode; code != http2.ErrCodeEnhanceYourCalm {
		t.Errorf("a stream was reset with %v, expected a refusal for memory", code)
	}
}

func TestConnectionWithAStreamIsClosedIfItsOutputIsNotRead(t *testing.T) {
	c, pings := startServerWithTimeouts(t, time.Hour, 100*time.Millisecond).dialFrames(t), buildPings(t)
	c.sendHeaders(1, "/stream")
	var err error
	for err == nil {
		_, err = c.socket.Write(pings)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the server kept the connection open")
	}
}

func TestEvictionClosesTheConnection(t *testing.T) {
	server := startServer(t, time.Minute)
	c := server.dialFrames(t)
	for index := range uint32(stalledStreamCount) {
		c.sendHeaders(2*index+1, "/wait")
	}
	c.measureHeap()
	for range 4 {
		account := server.budget.NewAccount(func() { t.Error("a smaller account was evicted") })
		account.Charge(testBudgetBytes / 5)
		defer account.Release(testBudgetBytes / 5)
	}
	_, err := io.Copy(io.Discard, c.socket)
	requireNoError(t, err)
}
