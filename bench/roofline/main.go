//go:build linux

// Command roofline measures the machine's floor for latency: a loopback round trip
// between two threads that block in the kernel, and a durable 4 KiB overwrite.
// Both are timed back to back and at one per millisecond, when the CPUs have gone idle.
package main

import (
	"fmt"
	"log"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sampleCount = 1000
	blockBytes  = 4 << 10
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func require[T any](value T, err error) T {
	check(err)
	return value
}

func printMedians(name string, operation func()) {
	for _, gap := range []time.Duration{0, time.Millisecond} {
		samples := make([]time.Duration, sampleCount)
		for index := range samples {
			time.Sleep(gap)
			start := time.Now()
			operation()
			samples[index] = time.Since(start)
		}
		slices.Sort(samples)
		fmt.Printf("%s, gap %v: p50 %v\n", name, gap, samples[sampleCount/2].Round(time.Microsecond))
	}
}

// takeBlockingSocket bypasses the Go runtime's poller, which is not part of the floor.
func takeBlockingSocket(conn net.Conn) int {
	file := require(conn.(*net.TCPConn).File())
	defer file.Close()
	defer conn.Close()
	socket := require(unix.Dup(int(file.Fd())))
	check(unix.SetNonblock(socket, false))
	return socket
}

func measureRoundTrip() {
	listener := require(net.Listen("tcp", "127.0.0.1:0"))
	client := takeBlockingSocket(require(net.Dial("tcp", listener.Addr().String())))
	server := takeBlockingSocket(require(listener.Accept()))
	request, echo := []byte{0}, []byte{0}
	go func() {
		for {
			require(unix.Read(server, echo))
			require(unix.Write(server, echo))
		}
	}()
	printMedians("round trip", func() {
		require(unix.Write(client, request))
		require(unix.Read(client, request))
	})
}

func measureFlush() {
	file := require(os.CreateTemp("", "roofline"))
	defer os.Remove(file.Name())
	require(file.Write(make([]byte, blockBytes)))
	check(file.Sync())
	direct := require(unix.Open(file.Name(), unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0))
	alignedBlock := require(unix.Mmap(-1, 0, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	printMedians("flush", func() { require(unix.Pwrite(direct, alignedBlock, 0)) })
}

func main() {
	measureRoundTrip()
	measureFlush()
}
