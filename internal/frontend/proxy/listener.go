package proxy

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"

	"bunting.example/wqkv/internal/frontend/port"
)

// ErrInvalidAddress marks an address that is malformed, or that would not keep the credential on this machine.
var ErrInvalidAddress = errors.New("invalid listen address")

// Listen listens on a loopback host:port, or on unix:PATH with the permissions socketMode.
func Listen(address string, socketMode fs.FileMode) (net.Listener, error) {
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		return listenUnix(strings.TrimPrefix(path, "//"), socketMode)
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w %q, expected HOST:PORT or unix:PATH: %w", ErrInvalidAddress, address, err)
	}
	if !port.IsLoopback(resolved) {
		return nil, fmt.Errorf("%w %q: every caller gets the proxy's credential, so use 127.0.0.1, [::1] or unix:PATH", ErrInvalidAddress, address)
	}
	return port.ListenTCP(resolved.String())
}

func listenUnix(path string, mode fs.FileMode) (net.Listener, error) {
	if path == "" || path[0] == '@' {
		return nil, fmt.Errorf("%w: socket path is %q, expected a file path: an abstract socket has no permissions", ErrInvalidAddress, path)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	// A chmod after the bind would leave a moment with wider permissions. The proxy creates no other file.
	defer syscall.Umask(syscall.Umask(int(fs.ModePerm &^ mode)))
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on unix:%s: %w", path, err)
	}
	return listener, nil
}

// removeStaleSocket removes the socket of a killed process, and leaves a live socket and any other file.
func removeStaleSocket(path string) error {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return nil // The bind reports what matters.
	}
	conn, err := net.Dial("unix", path)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return os.Remove(path)
	} else if err == nil {
		conn.Close()
	}
	return nil
}
