package port

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasEndedInput reports that the caller has closed its sending side, or that conn is closed or broken.
func hasEndedInput(conn net.Conn) bool {
	socket, ok := findSystemSocket(conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	var readyCount int
	err = raw.Control(func(descriptor uintptr) {
		// An interrupted poll counts as an open connection.
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || readyCount > 0
}
