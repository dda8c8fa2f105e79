//go:build !linux

package port

import (
	"syscall"
	"time"
)

// setWatchSocketOptions leaves a dead consumer to the system's retransmission limit.
func setWatchSocketOptions(syscall.Conn, time.Duration) {}
