package transport

import (
	"crypto/tls"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"bunting.example/wqkv/internal/network/poll"
)

// dialWithSegmentLimit returns an attached connection below TLS whose segments have at most limitBytes, or loopback's size for 0.
func dialWithSegmentLimit(t *testing.T, limitBytes int) *Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			if err := unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, limitBytes); err != nil {
				t.Errorf("set TCP_MAXSEG to %d: %v", limitBytes, err)
			}
		})
	}}
	socket, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	poller, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	stream := poll.WrapConn(socket)
	conn := &Conn{queue: newSendQueue(), stream: stream, network: tls.Client(stream, &tls.Config{})}
	conn.Attach(poller, poll.Prompt)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// K344: probes of 9 KiB delayed the heartbeats on links of 500 kbit/s enough for false verdicts.
func TestPathProbeFillsOneSegment(t *testing.T) {
	const timestampOptionBytes = 12
	for _, test := range []struct{ limitBytes, minBytes, maxBytes int }{
		{1460, 1460 - timestampOptionBytes, 1460 + headerBytes},
		{8960, 8960 - timestampOptionBytes, 8960},
		{0, PathProbeBytes, PathProbeBytes},
	} {
		sizeBytes := len(dialWithSegmentLimit(t, test.limitBytes).buildPathProbe())
		if sizeBytes < test.minBytes || sizeBytes > test.maxBytes || sizeBytes%headerBytes != 0 {
			t.Errorf("%+v: the probe has %d bytes, expected whole frames within those bounds", test, sizeBytes)
		}
	}
}
