package node

import (
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"testing"
)

// startTruncatingProxy returns an address that forwards to target, and closes a connection at its limit in either direction.
func startTruncatingProxy(t *testing.T, target string, inboundLimitBytes, outboundLimitBytes int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	var goroutines sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		goroutines.Wait()
	})
	forward := func(destination, source net.Conn, limitBytes int64) {
		_, _ = io.CopyN(destination, source, limitBytes) // every end closes both connections
		destination.Close()
		source.Close()
	}
	goroutines.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", target)
			if err != nil {
				caller.Close()
				continue
			}
			goroutines.Go(func() { forward(upstream, caller, inboundLimitBytes) })
			goroutines.Go(func() { forward(caller, upstream, outboundLimitBytes) })
		}
	})
	return listener.Addr().String()
}

// K344: the node's peer connections work, and only the path to its address fails for more than one packet.
func TestAddressCheckNeedsFullSizePacketsInBothDirections(t *testing.T) {
	const packetBytes, unlimited = 1500, math.MaxInt64
	checked := startCluster(t).nodes[0]
	for _, test := range []struct {
		inboundLimitBytes, outboundLimitBytes int64
		expected                              error
	}{{unlimited, unlimited, nil}, {packetBytes, unlimited, ErrUnreachable}, {unlimited, packetBytes, ErrUnreachable}} {
		address := startTruncatingProxy(t, checked.address, test.inboundLimitBytes, test.outboundLimitBytes)
		if _, err := checked.CheckAddress(t.Context(), address); !errors.Is(err, test.expected) {
			t.Errorf("%+v: got the error %v", test, err)
		}
	}
}
