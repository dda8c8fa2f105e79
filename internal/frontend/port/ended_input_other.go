//go:build !linux

package port

import "net"

// hasEndedInput leaves an abandoned handshake to its timeout.
func hasEndedInput(net.Conn) bool { return false }
