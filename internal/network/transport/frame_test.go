package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
)

func encodeFrames(payloads ...[]byte) []byte {
	var stream []byte
	for _, payload := range payloads {
		stream = appendFrame(stream, payload, computeChecksum(payload))
	}
	return stream
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var payloads [][]byte
	for index := range 200 {
		payload := make([]byte, random.Uint64()%(1<<(index%19)))
		_, _ = random.Read(payload)
		payloads = append(payloads, payload)
	}
	for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		reader := frameReader{source: wrap(bytes.NewReader(encodeFrames(payloads...)))}
		for index, expected := range payloads {
			if actual, err := reader.readFrame(); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("frame %d: %d bytes, error %v; expected %d bytes", index, len(actual), err, len(expected))
			}
		}
		if _, err := reader.readFrame(); !errors.Is(err, io.EOF) {
			t.Fatalf("error after the last frame is %v, expected EOF", err)
		}
	}
}

func TestEveryBitFlipIsDetected(t *testing.T) {
	for bit := range 8 * len(encodeFrames([]byte("payload"))) {
		stream := encodeFrames([]byte("payload"))
		stream[bit/8] ^= 1 << (bit % 8)
		reader := frameReader{source: bytes.NewReader(stream)}
		if _, err := reader.readFrame(); err == nil {
			t.Errorf("frame with bit %d flipped was accepted", bit)
		}
	}
}

func TestZeroBytesAreNotAFrame(t *testing.T) {
	reader := frameReader{source: bytes.NewReader(make([]byte, 64))}
	if _, err := reader.readFrame(); !errors.Is(err, ErrMalformedFrame) {
		t.Fatalf("error is %v, expected ErrMalformedFrame", err)
	}
}

func TestReadBufferShrinksAfterLargeFrame(t *testing.T) {
	sender, receiver := Pipe()
	payload := make([]byte, 9<<20)
	for range 2 * shrinkAfterUses {
		sender.Send(payload)
		if _, err := receiver.Receive(); err != nil {
			t.Fatal(err)
		}
		payload = payload[:10]
	}
	if retained := cap(receiver.reader.buffer) + cap(sender.queue.pending) + cap(sender.queue.batch); retained > retainedBufferBytes {
		t.Fatalf("buffers retain %d bytes, expected at most %d", retained, retainedBufferBytes)
	}
}

// FuzzFrameReader checks that accepted frames re-encode to the input, and that memory follows received bytes.
func FuzzFrameReader(f *testing.F) {
	f.Add(encodeFrames([]byte("first"), nil, []byte("second")))
	f.Add(append(binary.LittleEndian.AppendUint32(nil, maxFrameBytes), "checksum and a short payload"...))
	f.Add(append(binary.LittleEndian.AppendUint32(nil, maxFrameBytes+1), "checksum"...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frameReader{source: bytes.NewReader(stream)}
		var accepted []byte
		for payload, err := reader.readFrame(); err == nil; payload, err = reader.readFrame() {
			accepted = append(accepted, encodeFrames(payload)...)
		}
		if !bytes.HasPrefix(stream, accepted) {
			t.Fatal("accepted frames differ from the input")
		}
		if cap(reader.buffer) > 2*len(stream)+initialBufferBytes {
			t.Fatalf("buffer has %d bytes for an input of %d", cap(reader.buffer), len(stream))
		}
	})
}
