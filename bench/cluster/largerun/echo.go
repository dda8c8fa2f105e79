package main

// The echo is the floor of a step: the same generators send 64 bytes at the same rate over
// TCP, to machines chosen by their nodes' capacity, and wait for one round trip.

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"
)

const (
	echoExtension = ".echo"
	echoBytes     = 64
	// echoDrainTimeout is the wait for the last answers.
	echoDrainTimeout = time.Second
	maxQueuedEchoes  = 1024
)

// newEchoHistogram returns an empty histogram of round trips in microseconds.
func newEchoHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Minute.Microseconds(), 2)
}

// serveEchoes returns when listener is closed.
func serveEchoes(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			// The wrappers hide splice, which no request to a node uses either.
			_, _ = io.CopyBuffer(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}, make([]byte, 16*echoBytes))
		}()
	}
}

// echoClient records round trips from their intended send times, which the messages carry as offsets from origin.
type echoClient struct {
	origin       time.Time
	measuredFrom time.Time
	mutex        sync.Mutex
	roundTrips   *hdrhistogram.Histogram
}

func (c *echoClient) sendMessages(conn net.Conn, offsets <-chan time.Duration) {
	message := make([]byte, echoBytes)
	for offset := range offsets {
		binary.LittleEndian.PutUint64(message, uint64(offset))
		_, _ = conn.Write(message) // the report shows missing answers
	}
}

func (c *echoClient) receiveMessages(conn net.Conn) {
	for message := make([]byte, echoBytes); ; {
		if _, err := io.ReadFull(conn, message); err != nil {
			return
		}
		intended := c.origin.Add(time.Duration(binary.LittleEndian.Uint64(message)))
		elapsed := time.Since(intended)
		c.mutex.Lock()
		if !intended.Before(c.measuredFrom) {
			_ = c.roundTrips.RecordValue(elapsed.Microseconds()) // fails only above a minute
		}
		c.mutex.Unlock()
	}
}

func (g *generator) runEcho(ctx context.Context, current *step) error {
	client := &echoClient{origin: time.Now(), roundTrips: newEchoHistogram()}
	var targets []chan time.Duration
	for _, index := range rand.Perm(g.storageCount) {
		conn, err := (&net.Dialer{Timeout: verifyTimeout}).DialContext(ctx, "tcp", g.getAddress(index, g.getEchoOffset()))
		if err != nil {
			return err
		}
		defer conn.Close()
		offsets := make(chan time.Duration, maxQueuedEchoes)
		defer close(offsets)
		go client.sendMessages(conn, offsets)
		go client.receiveMessages(conn)
		for range g.router.GetMap().FindNodeByName(g.getNodeName(index, 0)).Capacity {
			targets = append(targets, offsets)
		}
	}
	start, err := g.joinStep(ctx, current)
	if err != nil {
		return err
	}
	client.mutex.Lock()
	client.measuredFrom = current.getTime(start, 0)
	client.mutex.Unlock()
	interval := time.Duration(float64(time.Second) * float64(g.countGenerators()) / current.Rate / float64(g.storageCount))
	end := current.getTime(start, current.countSeconds())
	sleepUntil(ctx, start)
	for intended := time.Now(); intended.Before(end) && ctx.Err() == nil; intended = intended.Add(interval) {
		// An idle Go runtime rounds its own timers up to a millisecond. A signal ends the sleep early.
		for delay := time.Until(intended); delay > 0; delay = time.Until(intended) {
			timespec := unix.NsecToTimespec(int64(delay))
			_ = unix.Nanosleep(&timespec, nil)
		}
		targets[rand.N(len(targets))] <- intended.Sub(client.origin)
	}
	time.Sleep(echoDrainTimeout)
	client.mutex.Lock()
	defer client.mutex.Unlock()
	encoded, err := client.roundTrips.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	return errors.Join(err, os.WriteFile(filepath.Join(g.outputDirectory, current.Name+echoExtension), encoded, 0o600))
}
