package h2server

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

// buildUnconnectedPeer returns a connection that discards its frames.
func buildUnconnectedPeer() *connection {
	c := &connection{framer: http2.NewFramer(io.Discard, nil)}
	c.streamMeter.Account, c.headerEncoder = bufferlimit.NewBudget(256<<20).NewAccount(nil), hpack.NewEncoder(&c.headerBlock)
	return c
}

// describeHeaders omits what processHeaders ignores: the cause of an error, and the fields of a truncated frame.
func describeHeaders(frame http2.Frame, err error) string {
	if streamError, ok := errors.AsType[http2.StreamError](err); ok {
		return fmt.Sprint(streamError.StreamID, streamError.Code)
	}
	if err != nil {
		return err.Error()
	}
	headers := frame.(*http2.MetaHeadersFrame)
	if headers.Truncated {
		return fmt.Sprint(headers.StreamID, http2.ErrCodeProtocol)
	}
	return fmt.Sprint(headers.StreamID, headers.StreamEnded(), headers.Fields)
}

func TestShortHeadersAreReadAsByTheFramer(t *testing.T) {
	const frameCount, maxHeaderBytes = 5000, 1000
	random := rand.New(rand.NewPCG(1, 2))
	names := []string{":method", ":scheme", ":path", ":authority", "te", "grpc-timeout", "a", "b", ":unknown", "Upper", "", "a b"}
	values := []string{"", "POST", "1S", "/", "2S", "3S", strings.Repeat("v", 300), "a\nb"}
	var frames, block bytes.Buffer
	writer, encoder := http2.NewFramer(&frames, nil), hpack.NewEncoder(&block)
	for index := range uint32(frameCount) {
		block.Reset()
		for range random.IntN(5) {
			requireNoError(t, encoder.WriteField(hpack.HeaderField{Name: names[random.IntN(len(names))], Value: values[random.IntN(len(values))]}))
		}
		if index == frameCount-1 {
			block.WriteByte(0xff) // an incomplete index
		}
		requireNoError(t, writer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: index%7 == 0}))
	}
	openFramer := func(input io.Reader) *http2.Framer {
		framer := http2.NewFramer(nil, input)
		framer.MaxHeaderListSize, framer.ReadMetaHeaders = maxHeaderBytes, hpack.NewDecoder(initialHeaderTableBytes, nil)
		return framer
	}
	input := bufio.NewReader(bytes.NewReader(frames.Bytes()))
	reference, framer := openFramer(&frames), openFramer(input)
	shortHeaders := newShortHeaderReader(framer.ReadMetaHeaders, maxHeaderBytes)
	for index := range frameCount {
		actual, expected := describeHeaders(new(connection).readFrame(input, framer, shortHeaders)), describeHeaders(reference.ReadFrame())
		if actual != expected {
			t.Fatalf("frame %d is read as %s, expected %s", index, actual, expected)
		}
	}
}

func TestCachedHeaderBlocksFollowTheTable(t *testing.T) {
	c, decoder, random := buildUnconnectedPeer(), hpack.NewDecoder(initialHeaderTableBytes, nil), rand.New(rand.NewPCG(1, 2))
	lists := [][]hpack.HeaderField{grpcHeaders, successTrailers, BuildStatus(8, "first").fields, BuildStatus(8, "second").fields}
	for index := range 2000 {
		fields := lists[random.IntN(len(lists))]
		if index%20 == 0 {
			fields = BuildStatus(2, fmt.Sprint("unique ", index)).fields
		}
		c.encodeFields(fields)
		decoded, err := decoder.DecodeFull(c.headerBlock.Next(c.headerBlock.Len()))
		if err != nil || !slices.Equal(decoded, fields) {
			t.Fatalf("block %d is decoded as %v, %v; expected %v", index, decoded, err, fields)
		}
	}
}
