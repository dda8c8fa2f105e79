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

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func unwrapResult[T any](value T, err error) T {
	exitOnError(err)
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
	file := unwrapResult(conn.(*net.TCPConn).File())
	defer file.Close()
	defer conn.Close()
	socket := unwrapResult(unix.Dup(int(file.Fd())))
	exitOnError(unix.SetNonblock(socket, false))
	return socket
}

func measureRoundTrip() {
	listener := unwrapResult(net.Listen("tcp", "127.0.0.1:0"))
	client := takeBlockingSocket(unwrapResult(net.Dial("tcp", listener.Addr().String())))
	server := takeBlockingSocket(unwrapResult(listener.Accept()))
	request, echo := []byte{0}, []byte{0}
	go func() {
		for {
			unwrapResult(unix.Read(server, echo))
			unwrapResult(unix.Write(server, echo))
		}
	}()
	printMedians("round trip", func() {
		unwrapResult(unix.Write(client, request))
		unwrapResult(unix.Read(client, request))
	})
}

func measureFlush() {
	file := unwrapResult(os.CreateTemp("", "roofline"))
	defer os.Remove(file.Name())
	unwrapResult(file.Write(make([]byte, blockBytes)))
	exitOnError(file.Sync())
	direct := unwrapResult(unix.Open(file.Name(), unix.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0))
	alignedBlock := unwrapResult(unix.Mmap(-1, 0, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	printMedians("flush", func() { unwrapResult(unix.Pwrite(direct, alignedBlock, 0)) })
}

func main() {
	measureRoundTrip()
	measureFlush()
}
