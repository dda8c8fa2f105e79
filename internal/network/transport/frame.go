// Package transport carries checksummed frames over connections that start as an
// HTTP/1.1 Upgrade, so that TLS and authentication have one path for every interface.
//
// A frame is a little-endian uint32 payload length, a uint32 checksum and the payload.
package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"
)

const (
	// maxFrameBytes bounds a payload. It exceeds the largest system shard entry plus the rest of its frame.
	maxFrameBytes = 32 << 20

	headerBytes        = 8
	initialBufferBytes = 2 << 10
	// retainedBufferBytes is the largest buffer that is kept while traffic does not need it.
	retainedBufferBytes = 64 << 10
	// shrinkAfterUses is the number of consecutive small uses after which a larger buffer is freed.
	shrinkAfterUses = 16
)

// ErrMalformedFrame reports a frame with a wrong checksum or a length above maxFrameBytes.
var ErrMalformedFrame = errors.New("malformed frame")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum is seeded with the inverted length, so that zero bytes are not a valid frame.
func computeChecksum(payload []byte) uint32 {
	return crc32.Update(^uint32(len(payload)), castagnoliTable, payload)
}

func appendFrame(dst, payload []byte, checksum uint32) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(payload)))
	dst = binary.LittleEndian.AppendUint32(dst, checksum)
	return append(dst, payload...)
}

// Recycler decides when a reused buffer is freed: steady traffic of any size does
// not allocate, and a burst does not pin its memory.
type Recycler struct{ smallUseCount int }

// Recycle returns buffer with length zero, or nil if it has long been mostly unused.
func (r *Recycler) Recycle(buffer []byte) []byte { return r.RecycleAfter(buffer, shrinkAfterUses) }

// RecycleAfter is Recycle for a buffer whose regular bursts are up to maxSmallUses uses apart.
func (r *Recycler) RecycleAfter(buffer []byte, maxSmallUses int) []byte {
	isLarge := cap(buffer) > retainedBufferBytes
	if isLarge && len(buffer) > cap(buffer)/8 {
		r.smallUseCount = 0
	} else if r.smallUseCount++; isLarge && r.smallUseCount >= maxSmallUses {
		// The count stays, so that the other half of a double buffer is freed as well.
		return nil
	}
	return buffer[:0]
}

// frameReader decodes frames from a stream. Its buffer grows only when received
// bytes fill it, so an unverified length never causes an allocation.
type frameReader struct {
	source   io.Reader
	buffer   []byte
	offset   int // buffer[offset:] is unread
	recycler Recycler
	progress atomic.Bool
	// For a BufferWatcher: the buffer's capacity, and a count that is positive while a frame is incomplete.
	bufferBytes, incompleteAge atomic.Int64
}

func (r *frameReader) readFrame() ([]byte, error) {
	if err := r.fillBuffer(headerBytes); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(r.buffer[r.offset:])
	if length > maxFrameBytes {
		return nil, fmt.Errorf("%w: length %d exceeds the limit of %d bytes", ErrMalformedFrame, length, maxFrameBytes)
	}
	size := headerBytes + int(length)
	if err := r.fillBuffer(size); err != nil {
		return nil, err
	}
	frame := r.buffer[r.offset:][:size:size]
	r.offset += size
	r.incompleteAge.Store(0)
	if computeChecksum(frame[headerBytes:]) != binary.LittleEndian.Uint32(frame[4:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in a payload of %d bytes", ErrMalformedFrame, length)
	}
	return frame[headerBytes:], nil
}

// fillBuffer reads until size bytes are unread.
func (r *frameReader) fillBuffer(size int) error {
	for len(r.buffer)-r.offset < size {
		r.compactBuffer(size)
		if r.bufferBytes.Store(int64(cap(r.buffer))); len(r.buffer) > 0 {
			r.incompleteAge.CompareAndSwap(0, 1)
		}
		count, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
		r.buffer = r.buffer[:len(r.buffer)+count]
		if err == nil || count > 0 {
			r.progress.Store(true)
			continue
		}
		if errors.Is(err, io.EOF) && len(r.buffer) > 0 {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	return nil
}

// compactBuffer moves the unread bytes to the start of a buffer that has free capacity.
func (r *frameReader) compactBuffer(size int) {
	unread := r.buffer[r.offset:]
	switch {
	case len(r.buffer) == cap(r.buffer) && cap(r.buffer) < max(size, retainedBufferBytes):
		capacity := min(max(2*cap(r.buffer), initialBufferBytes), max(size, retainedBufferBytes))
		r.buffer = append(make([]byte, 0, capacity), unread...)
	case len(unread) == 0:
		if r.buffer = r.recycler.Recycle(r.buffer); r.buffer == nil {
			r.buffer = make([]byte, 0, initialBufferBytes)
		}
	case r.offset > 0:
		r.buffer = append(r.buffer[:0], unread...)
	}
	r.offset = 0
}
