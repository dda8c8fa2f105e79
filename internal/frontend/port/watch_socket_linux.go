package port

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setWatchSocketOptions ignores errors, which only a closed socket or one without TCP has.
func setWatchSocketOptions(socket syscall.Conn, timeout time.Duration) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		// The cursors of a quiet feed never fill the buffer, and keepalive does not run while they are unacknowledged.
		// So only the retransmission limit, of 15 minutes, would notice a dead consumer.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		// A blocked write would otherwise continue only after the consumer has read a third of a buffer of megabytes.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*watchWriteBytes)
	})
}
