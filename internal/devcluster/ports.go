package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
)

// Random base ports lie below the ephemeral range, where outgoing connections cannot take them.
const (
	minRandomPort   = 10_000
	randomPortCount = 10_000
	maxPortAttempts = 100
)

// FindFreeBasePort returns the first of nodeCount consecutive loopback ports that are free now.
func FindFreeBasePort(nodeCount int) (basePort int, err error) {
	for range maxPortAttempts {
		basePort, err = minRandomPort+rand.IntN(randomPortCount), nil
		for index := 0; index < nodeCount && err == nil; index++ {
			err = checkAddress(formatAddress(basePort + index))
		}
		if err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports: %w", nodeCount, err)
}

func checkAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("address %s is already in use; stop the process that listens there, or choose another base port", address)
	} else if err != nil {
		return err
	}
	return listener.Close()
}
