// Package stateformat has what the parts of a shard's state share in their encodings: the blocks and section tags of a
// view stream, and the kinds of backup records. docs/formats.md lists their fields.
package stateformat

// A view stream is a sequence of blocks:
//
//	size (4), checksum (4), payload, checksum (4)
//
// Each checksum is the CRC-32C of all sizes and payloads so far. A size is thus
// verified before it is allocated, and a missing or reordered block is detected.

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"sync"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/sliceutil"
)

const streamBufferBytes = 32 << 10

// streamWriters saves most of the cost of writing a small shard.
var streamWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, streamBufferBytes) }}

// ErrCorrupt reports a view stream that is truncated or damaged.
var ErrCorrupt = errors.New("corrupt shard state")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// BlockWriter relies on the sticky error of bufio.Writer, which Finish reports.
type BlockWriter struct {
	counter  countingWriter
	output   *bufio.Writer
	checksum uint32
	word     [4]byte
}

// NewBlockWriter starts a stream.
func NewBlockWriter(output io.Writer) *BlockWriter {
	writer := &BlockWriter{counter: countingWriter{output: output}}
	writer.output = streamWriters.Get().(*bufio.Writer)
	writer.output.Reset(&writer.counter)
	return writer
}

// Finish writes the buffered blocks, and returns the first error of any write. Only CountBytes may follow.
func (w *BlockWriter) Finish() error {
	err := w.output.Flush()
	w.output.Reset(nil)
	streamWriters.Put(w.output)
	w.output = nil
	return err
}

// CountBytes returns the number of bytes that have reached the output.
func (w *BlockWriter) CountBytes() int64 { return w.counter.byteCount }

// WriteFields writes one block of uvarints.
func (w *BlockWriter) WriteFields(fields ...uint64) {
	var payload []byte
	for _, field := range fields {
		payload = binary.AppendUvarint(payload, field)
	}
	w.WriteBlock(payload)
}

func (w *BlockWriter) WriteBlock(payload []byte) {
	w.writeChecked(binary.LittleEndian.AppendUint32(w.word[:0], uint32(len(payload))))
	w.writeChecked(payload)
}

func (w *BlockWriter) writeChecked(data []byte) {
	w.checksum = crc32.Update(w.checksum, castagnoliTable, data)
	_, _ = w.output.Write(data)
	_, _ = w.output.Write(binary.LittleEndian.AppendUint32(w.word[:0], w.checksum))
}

type countingWriter struct {
	output    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	size, err := w.output.Write(data)
	w.byteCount += int64(size)
	return size, err
}

type BlockReader struct {
	input              *bufio.Reader
	checksum           uint32
	size, checksumWord [4]byte
}

// NewBlockReader reads a stream from its start.
func NewBlockReader(input io.Reader) *BlockReader {
	return &BlockReader{input: bufio.NewReaderSize(input, streamBufferBytes)}
}

// IsAtEnd reports whether the input has no further byte.
func (r *BlockReader) IsAtEnd() (bool, error) {
	_, err := r.input.Peek(1)
	if errors.Is(err, io.EOF) {
		return true, nil
	}
	return false, err
}

// ReadFields reads a block of exactly len(fields) values, none above math.MaxInt64.
func (r *BlockReader) ReadFields(fields ...*int64) error {
	payload, err := r.ReadBlock(0)
	if err != nil {
		return err
	}
	reader := codec.NewReader(payload)
	for _, field := range fields {
		*field = int64(reader.Count(math.MaxInt))
	}
	if reader.Finish() != nil {
		return fmt.Errorf("%w: expected a block of %d fields", ErrCorrupt, len(fields))
	}
	return nil
}

// ReadBlock returns a new slice of paddingBytes zeros followed by the next payload.
func (r *BlockReader) ReadBlock(paddingBytes int) ([]byte, error) {
	if err := r.readChecked(r.size[:]); err != nil {
		return nil, err
	}
	size := paddingBytes + int(binary.LittleEndian.Uint32(r.size[:]))
	data := sliceutil.AllocateBytes(size)[:size]
	return data, r.readChecked(data[paddingBytes:])
}

func (r *BlockReader) readChecked(data []byte) error {
	_, err := io.ReadFull(r.input, data)
	if err == nil {
		_, err = io.ReadFull(r.input, r.checksumWord[:])
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", ErrCorrupt, io.ErrUnexpectedEOF)
	} else if err != nil {
		return err
	}
	r.checksum = crc32.Update(r.checksum, castagnoliTable, data)
	if r.checksum != binary.LittleEndian.Uint32(r.checksumWord[:]) {
		return fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return nil
}
