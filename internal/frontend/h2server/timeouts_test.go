package h2server

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestIncompleteFrameEndsTheConnection(t *testing.T) {
	server := startServerWithTimeouts(t, time.Hour, 100*time.Millisecond)
	halfFrame, halfBlock := server.dialFrames(t), server.dialFrames(t)
	_, err := halfFrame.socket.Write([]byte{0})
	requireNoError(t, err)
	requireNoError(t, halfBlock.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: halfBlock.encodeHeaders("/echo")}))
	for name, c := range map[string]*frameClient{"frame": halfFrame, "header block": halfBlock} {
		if _, err := io.Copy(io.Discard, c.socket); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the connection with an incomplete %s stayed open", name)
		}
	}
}
