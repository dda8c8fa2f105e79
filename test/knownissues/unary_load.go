//go:build ignore

// Command unary_load sends unary Adds at a fixed rate, and prints the outcomes as JSON. A call without a response within its timeout counts as "timeout".
//
// It writes HTTP/2 frames itself, because a gRPC library needs more CPU time for a call than the server needs to refuse it.
package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"flag"
	"log"
	"math"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	pb "bunting.example/wqkv/api/wqkv/v1"
)

const keyCount, initialWindowBytes, callsPerWrite = 1000, 65535, 100

var (
	address         = flag.String("address", "", "host:port of the server")
	connectionCount = flag.Int("connections", 1, "number of connections")
	rate            = flag.Float64("rate", 1000, "calls per second, over all connections")
	timeout         = flag.Duration("timeout", time.Second, "timeout of a call, from its due time")
	duration        = flag.Duration("duration", 10*time.Second, "length of the run")

	mutex  sync.Mutex
	report = struct {
		Outcomes map[string]int `json:"outcomes"`
		// AppliedBySecond counts the timely successes by their due time.
		AppliedBySecond []int `json:"applied_by_second"`
		// UnsentCount is the part of the timeouts that flow control kept from being sent.
		UnsentCount int `json:"unsent_count"`
	}{Outcomes: map[string]int{}}
	startTime = time.Now()
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getDueOffset(index int) time.Duration {
	return time.Duration(float64(index**connectionCount) / *rate * float64(time.Second))
}

type connection struct {
	socket                          net.Conn
	sendWindow, maxCalls, openCalls atomic.Int64
	// controlFrames has the acknowledgements and window updates that the sender must write.
	controlFrames chan func(*http2.Framer) error
}

func (c *connection) receiveResponses() {
	framer, status := http2.NewFramer(nil, bufio.NewReaderSize(c.socket, 1<<20)), ""
	decoder := hpack.NewDecoder(4096, func(field hpack.HeaderField) {
		if field.Name == "grpc-status" {
			status = field.Value
		}
	})
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if value, found := frame.Value(http2.SettingMaxConcurrentStreams); found {
				c.maxCalls.Store(int64(value))
			}
			if !frame.IsAck() {
				c.controlFrames <- (*http2.Framer).WriteSettingsAck
			}
		case *http2.PingFrame:
			data := frame.Data
			c.controlFrames <- func(framer *http2.Framer) error { return framer.WritePing(true, data) }
		case *http2.WindowUpdateFrame:
			if frame.StreamID == 0 {
				c.sendWindow.Add(int64(frame.Increment))
			}
		case *http2.GoAwayFrame:
			log.Fatalf("the server sent GOAWAY with %v", frame.ErrCode)
		case *http2.RSTStreamFrame:
			if frame.ErrCode != http2.ErrCodeNo {
				c.recordOutcome(frame.StreamID, frame.ErrCode.String())
			}
		case *http2.HeadersFrame:
			_, err := decoder.Write(frame.HeaderBlockFragment())
			if requireNoError(err); frame.StreamEnded() {
				code, err := strconv.Atoi(status)
				requireNoError(err)
				c.recordOutcome(frame.StreamID, codes.Code(code).String())
			}
		}
	}
}

func (c *connection) recordOutcome(streamID uint32, outcome string) {
	c.openCalls.Add(-1)
	if dueOffset := getDueOffset(int(streamID / 2)); time.Since(startTime) <= dueOffset+*timeout {
		mutex.Lock()
		defer mutex.Unlock()
		report.Outcomes["timeout"]--
		if report.Outcomes[outcome]++; outcome == codes.OK.String() {
			report.AppliedBySecond[dueOffset/time.Second]++
		}
	}
}

func runConnection(connectionIndex int) {
	socket, err := net.Dial("tcp", *address)
	requireNoError(err)
	defer socket.Close()
	c := &connection{socket: socket, controlFrames: make(chan func(*http2.Framer) error, 1000)}
	c.sendWindow.Store(initialWindowBytes)
	go c.receiveResponses()
	var output, headers bytes.Buffer
	output.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&output, nil), hpack.NewEncoder(&headers)
	requireNoError(framer.WriteSettings())
	requireNoError(framer.WriteWindowUpdate(0, math.MaxInt32-initialWindowBytes))
	fields := []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: *address}, {Name: ":path", Value: "/wqkv.v1.KV/Add"},
		{Name: "content-type", Value: "application/grpc"}, {Name: "grpc-timeout", Value: strconv.FormatInt(timeout.Milliseconds(), 10) + "m"},
	}
	prefix := strconv.FormatInt(startTime.UnixNano(), 36) + "/" + strconv.Itoa(connectionIndex) + "/"
	request, message := &pb.AddRequest{Delta: new(int64(1)), Create: true}, make([]byte, 5)
	index, encodedCount, unsentCount := 0, 0, 0
	for elapsed := time.Duration(0); elapsed < *duration+*timeout; elapsed = time.Since(startTime) {
		for len(c.controlFrames) > 0 {
			requireNoError((<-c.controlFrames)(framer))
		}
		for ; getDueOffset(index) < min(elapsed-*timeout, *duration); index++ {
			unsentCount++
		}
		for end := index + callsPerWrite; index < end && getDueOffset(index) < min(elapsed, *duration); index++ {
			if c.openCalls.Load() >= c.maxCalls.Load() || c.sendWindow.Load() < 256 {
				break
			}
			// From the second call on, all fields are in HPACK's table, so the block no longer changes.
			if encodedCount++; encodedCount <= 2 {
				headers.Reset()
				for _, field := range fields {
					requireNoError(encoder.WriteField(field))
				}
			}
			request.Key, request.IdempotencyKey = prefix+strconv.Itoa(index%keyCount), strconv.Itoa(index)
			message, err = proto.MarshalOptions{}.MarshalAppend(message[:5], request)
			requireNoError(err)
			binary.BigEndian.PutUint32(message[1:], uint32(len(message)-5))
			c.openCalls.Add(1)
			c.sendWindow.Add(-int64(len(message)))
			requireNoError(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: headers.Bytes(), EndHeaders: true}))
			requireNoError(framer.WriteData(uint32(2*index+1), true, message))
		}
		if output.Len() == 0 {
			time.Sleep(time.Millisecond)
		}
		_, err = output.WriteTo(socket)
		requireNoError(err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	for ; getDueOffset(index) < *duration; index++ {
		unsentCount++
	}
	report.Outcomes["timeout"] += index
	report.UnsentCount += unsentCount
}

func main() {
	flag.Parse()
	report.AppliedBySecond = make([]int, int(math.Ceil(duration.Seconds())))
	var connections sync.WaitGroup
	for index := range *connectionCount {
		connections.Go(func() { runConnection(index) })
	}
	connections.Wait()
	mutex.Lock()
	defer mutex.Unlock()
	requireNoError(json.NewEncoder(os.Stdout).Encode(report))
}
