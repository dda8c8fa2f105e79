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

// describeHeaders omits what processHeaders ignores: the cause of an error, and the fields of a frame that it rejects.
func describeHeaders(frame http2.Frame, err error) string {
	if streamError, ok := errors.AsType[http2.StreamError](err); ok {
		return fmt.Sprint(streamError.StreamID, streamError.Code)
	}
	if err != nil {
		return err.Error()
	}
	headers := frame.(*http2.MetaHeadersFrame)
	isRejectedLater := func(field hpack.HeaderField) bool { return field.Name == ":status" || field.Name == ":protocol" }
	if headers.Truncated || slices.ContainsFunc(headers.Fields, isRejectedLater) {
		return fmt.Sprint(headers.StreamID, http2.ErrCodeProtocol)
	}
	return fmt.Sprint(headers.StreamID, headers.StreamEnded(), headers.Fields)
}

func openHeaderFramer(input io.Reader, maxHeaderBytes uint32) *http2.Framer {
	framer := http2.NewFramer(nil, input)
	framer.MaxHeaderListSize, framer.ReadMetaHeaders = maxHeaderBytes, hpack.NewDecoder(initialHeaderTableBytes, nil)
	return framer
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
	input := bufio.NewReader(bytes.NewReader(frames.Bytes()))
	reference, framer := openHeaderFramer(&frames, maxHeaderBytes), openHeaderFramer(input, maxHeaderBytes)
	shortHeaders := newShortHeaderReader(framer.ReadMetaHeaders, maxHeaderBytes)
	for index := range frameCount {
		actual, expected := describeHeaders(new(connection).readFrame(input, framer, shortHeaders)), describeHeaders(reference.ReadFrame())
		if actual != expected {
			t.Fatalf("frame %d is read as %s, expected %s", index, actual, expected)
		}
	}
}

// appendHeaderFrames sends block as the low bits of layout select: plain, padded, with a priority, or with a CONTINUATION.
func appendHeaderFrames(t *testing.T, writer *http2.Framer, streamID uint32, layout byte, block []byte) {
	headers := http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block, EndHeaders: true}
	switch layout % 8 {
	case 1:
		headers.PadLength = layout
	case 2:
		headers.Priority.Weight = layout
	case 3:
		headers.BlockFragment, headers.EndHeaders = block[:len(block)/2], false
	}
	requireNoError(t, writer.WriteHeaders(headers))
	if !headers.EndHeaders {
		requireNoError(t, writer.WriteContinuation(streamID, true, block[len(block)/2:]))
	}
}

// FuzzHeaderBlocks takes a sequence of a layout, a length and an HPACK block of that length. Both readers share one table.
func FuzzHeaderBlocks(f *testing.F) {
	// An insertion, a reference to it, a smaller table, an invalid name that is inserted, an empty table, and a stale reference.
	f.Add([]byte("\x00\x06\x83\x40\x01a\x01b\x03\x02\x83\xbe\x00\x03\x3f\x30\xbe\x00\x05\x40\x01A\x01b\x01\x01\xbf\x02\x01\x20\x00\x01\xbe"))
	f.Fuzz(func(t *testing.T, script []byte) {
		const maxHeaderBytes = 300
		var frames bytes.Buffer
		writer, blockCount := http2.NewFramer(&frames, nil), uint32(0)
		for ; len(script) >= 2; blockCount++ {
			end := min(2+int(script[1]), len(script))
			appendHeaderFrames(t, writer, 2*blockCount+1, script[0], script[2:end])
			script = script[end:]
		}
		input := bufio.NewReader(bytes.NewReader(frames.Bytes()))
		reference, framer := openHeaderFramer(&frames, maxHeaderBytes), openHeaderFramer(input, maxHeaderBytes)
		shortHeaders := newShortHeaderReader(framer.ReadMetaHeaders, maxHeaderBytes)
		for index := range blockCount {
			frame, err := reference.ReadFrame()
			actual, expected := describeHeaders(new(connection).readFrame(input, framer, shortHeaders)), describeHeaders(frame, err)
			if actual != expected {
				t.Fatalf("block %d is read as %s, expected %s", index, actual, expected)
			}
			if _, ok := errors.AsType[http2.ConnectionError](err); ok {
				return
			}
		}
	})
}

func buildTableSizeSettings(t *testing.T, sizeBytes uint32) *http2.SettingsFrame {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, &frames)
	requireNoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: sizeBytes}))
	frame, err := framer.ReadFrame()
	requireNoError(t, err)
	return frame.(*http2.SettingsFrame)
}

func TestCachedHeaderBlocksFollowTheTable(t *testing.T) {
	c, decoder, random := buildUnconnectedPeer(), hpack.NewDecoder(initialHeaderTableBytes, nil), rand.New(rand.NewPCG(1, 2))
	lists := [][]hpack.HeaderField{grpcHeaders, successTrailers, BuildStatus(8, "first").fields, BuildStatus(8, "second").fields}
	for index := range 2000 {
		fields := lists[random.IntN(len(lists))]
		if index%20 == 0 {
			fields = BuildStatus(2, fmt.Sprint("unique ", index)).fields
		}
		if index%50 == 25 {
			requireNoError(t, c.processSettings(buildTableSizeSettings(t, uint32(random.IntN(3))*initialHeaderTableBytes/2)))
		}
		c.encodeFields(fields)
		decoded, err := decoder.DecodeFull(c.headerBlock.Next(c.headerBlock.Len()))
		if err != nil || !slices.Equal(decoded, fields) {
			t.Fatalf("block %d is decoded as %v, %v; expected %v", index, decoded, err, fields)
		}
	}
}
