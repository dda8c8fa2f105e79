package kv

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
)

const streamBufferBytes = 32 << 10

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// blockWriter relies on the sticky error of bufio.Writer, which Flush reports.
type blockWriter struct {
	output   *bufio.Writer
	checksum uint32
	word     [4]byte
}

func (w *blockWriter) writeBlock(payload []byte) {
	w.writeChecked(binary.LittleEndian.AppendUint32(w.word[:0], uint32(len(payload))))
	w.writeChecked(payload)
}

func (w *blockWriter) writeChecked(data []byte) {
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

type blockReader struct {
	input              *bufio.Reader
	checksum           uint32
	size, checksumWord [4]byte
}

// readBlock returns a new slice of paddingBytes zeros followed by the next payload.
func (r *blockReader) readBlock(paddingBytes int) ([]byte, error) {
	if err := r.readChecked(r.size[:]); err != nil {
		return nil, err
	}
	size := paddingBytes + int(binary.LittleEndian.Uint32(r.size[:]))
	data := allocateBytes(size)[:size]
	return data, r.readChecked(data[paddingBytes:])
}

func (r *blockReader) readChecked(data []byte) error {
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
