package devcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

// AnyBasePort as Config.BasePort reserves free ports until Stop. Such a cluster cannot be reopened with it.
const AnyBasePort = -1

// Ports are reserved in blocks below the ephemeral range, so that no outgoing connection takes the port of a killed node.
const (
	firstReservedPort = 12_800
	portBlockSize     = 32
	portBlockCount    = 600
	// ReservedPortCount is one less than a block, whose last port is its lock.
	ReservedPortCount = portBlockSize - 1
)

// ReservePorts returns the first of ReservedPortCount free loopback ports. Other callers, in any process, skip them until the reservation is closed.
func ReservePorts() (basePort int, reservation io.Closer, err error) {
	for _, block := range rand.Perm(portBlockCount) {
		basePort = firstReservedPort + block*portBlockSize
		if reservation, err = net.Listen("tcp", formatAddress(basePort+ReservedPortCount)); err != nil {
			continue
		}
		for index := 0; index < ReservedPortCount && err == nil; index++ {
			err = checkAddress(formatAddress(basePort + index))
		}
		if err == nil {
			return basePort, reservation, nil
		}
		reservation.Close()
	}
	return 0, nil, fmt.Errorf("no block of %d ports is free: %w", portBlockSize, err)
}

func (c *Cluster) reservePorts() (err error) {
	if c.config.NodeCount > ReservedPortCount {
		return fmt.Errorf("node count is %d, expected a base port for more than %d nodes", c.config.NodeCount, ReservedPortCount)
	}
	c.config.BasePort, c.portReservation, err = ReservePorts()
	return err
}

func checkAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("address %s is already in use; stop the process that listens there, or choose another base port", address)
	} else if err != nil {
		return err
	}
	// A child that was forked meanwhile shares the socket until its exec, so Close alone would leave it listening.
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
	}
	return listener.Close()
}
