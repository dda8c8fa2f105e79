package server

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"strings"
	"testing"
)

// waitUntilInputIsRead waits until the kernel buffers nothing for the open connections to node. It skips t without Linux's socket table.
func waitUntilInputIsRead(t *testing.T, node *testNode) {
	t.Helper()
	const establishedState, listeningState, emptyQueue = "01", "0A", "00000000"
	portSuffix := fmt.Sprintf(":%04X", netip.MustParseAddrPort(node.address).Port())
	waitUntil(t, "the node has read its sockets", func() bool {
		table, err := os.ReadFile("/proc/net/tcp")
		if errors.Is(err, fs.ErrNotExist) {
			t.Skip(err)
		}
		requireNoError(t, err)
		for line := range strings.Lines(string(table)) {
			fields := strings.Fields(line)
			localAddress, remoteAddress, state := fields[1], fields[2], fields[3]
			// The receive queue of a listener counts the connections that await their accept.
			sendQueue, receiveQueue, _ := strings.Cut(fields[4], ":")
			isUnread := strings.HasSuffix(localAddress, portSuffix) && receiveQueue != emptyQueue
			isUnsent := strings.HasSuffix(remoteAddress, portSuffix) && sendQueue != emptyQueue
			if (state == establishedState || state == listeningState) && (isUnread || isUnsent) {
				return false
			}
		}
		return true
	})
}
