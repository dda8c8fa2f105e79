package storage

// A blob (a checkpoint or the cluster map) is a series of chunks, each verified before any of its
// bytes is returned. Every chunk but the last is full, so truncation at a chunk boundary is detected.
// One direct write is in flight at a time, which paces a checkpoint and leaves no writeback burst.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/zeebo/xxh3"
)

const (
	// The chunk header is file header (16), checksum (8), tag (8), payload length (4).
	chunkTagOffset    = fileHeaderBytes + checksumBytes
	chunkLengthOffset = chunkTagOffset + 8
	chunkHeaderBytes  = chunkLengthOffset + 4
	chunkBlocks       = maxIOBytes / osBlockBytes
)

// blobCursor is the position in a blob that is being written or read.
type blobCursor struct {
	file       File
	blockBytes int
	chunk      []byte
	// tag is the chunk index plus a hash of the file name.
	tag        uint64
	fileOffset int64
	sizeBytes  int64
}

func (d *directory) newBlobCursor(name string, file File, buffer *ioBuffer) blobCursor {
	return blobCursor{file: file, blockBytes: d.blockBytes, chunk: buffer[:chunkBlocks*d.blockBytes], tag: xxh3.HashString(name)}
}

func (c *blobCursor) computeStoredBytes(payloadBytes int) int {
	return divideRoundingUp(chunkHeaderBytes+payloadBytes, c.blockBytes) * c.blockBytes
}

func (c *blobCursor) advance(payloadBytes int) {
	c.tag++
	c.fileOffset += int64(len(c.chunk))
	c.sizeBytes += int64(payloadBytes)
}

type blobWriter struct {
	blobCursor
	payloadBytes int
	err          error
}

func (w *blobWriter) Write(data []byte) (byteCount int, err error) {
	for w.err == nil && byteCount < len(data) {
		copiedBytes := copy(w.chunk[chunkHeaderBytes+w.payloadBytes:], data[byteCount:])
		byteCount += copiedBytes
		w.payloadBytes += copiedBytes
		if chunkHeaderBytes+w.payloadBytes == len(w.chunk) {
			w.err = w.writeChunk()
		}
	}
	return byteCount, w.err
}

func (w *blobWriter) writeChunk() error {
	stored := w.chunk[:w.computeStoredBytes(w.payloadBytes)]
	putFileHeader(stored, blobMagic, formatVersion)
	byteOrder.PutUint64(stored[chunkTagOffset:], w.tag)
	byteOrder.PutUint32(stored[chunkLengthOffset:], uint32(w.payloadBytes))
	clear(stored[chunkHeaderBytes+w.payloadBytes:])
	putChecksum(stored[fileHeaderBytes:])
	_, err := w.file.WriteAt(stored, w.fileOffset)
	w.advance(w.payloadBytes)
	w.payloadBytes = 0
	return err
}

func (d *directory) writeBlob(name string, source io.WriterTo) (sizeBytes int64, err error) {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	err = d.createFile(name, func(file File) error {
		writer := blobWriter{blobCursor: d.newBlobCursor(name, file, buffer)}
		if _, err := source.WriteTo(&writer); err != nil || writer.err != nil {
			return cmp.Or(writer.err, err)
		}
		err := writer.writeChunk()
		sizeBytes = writer.sizeBytes
		return err
	})
	if err == nil {
		d.requiredBlobs.setName(name, true)
	}
	return sizeBytes, err
}

type blobReader struct {
	blobCursor
	unread []byte
	// err is returned once unread is empty; it is io.EOF after the last chunk.
	err error
}

func (r *blobReader) Read(dst []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.unread, r.err = r.readChunk()
	}
	byteCount := copy(dst, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

func (r *blobReader) readChunk() (payload []byte, err error) {
	stored, err := readAvailable(r.file, r.chunk, r.fileOffset)
	if err != nil {
		return nil, err
	}
	if err := checkFileHeader(stored, blobMagic); err != nil {
		return nil, err
	}
	if len(stored) < chunkHeaderBytes || !hasValidChecksum(stored[fileHeaderBytes:]) || byteOrder.Uint64(stored[chunkTagOffset:]) != r.tag {
		return nil, fmt.Errorf("%w: invalid chunk at offset %d", ErrCorrupt, r.fileOffset)
	}
	payloadBytes := int(byteOrder.Uint32(stored[chunkLengthOffset:]))
	if r.computeStoredBytes(payloadBytes) != len(stored) {
		return nil, fmt.Errorf("%w: invalid payload length %d at offset %d", ErrCorrupt, payloadBytes, r.fileOffset)
	}
	r.advance(payloadBytes)
	if chunkHeaderBytes+payloadBytes < len(r.chunk) {
		err = io.EOF
	}
	return stored[chunkHeaderBytes:][:payloadBytes], err
}

// readBlob verifies the whole blob, even if read stops early or does not wrap the reader's error.
func (d *directory) readBlob(name string, read func(io.Reader) error) (sizeBytes int64, err error) {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	err = d.useFile(name, ModeRead, func(file File) error {
		reader := blobReader{blobCursor: d.newBlobCursor(name, file, buffer)}
		readErr := read(&reader)
		_, verifyErr := io.Copy(io.Discard, &reader)
		sizeBytes = reader.sizeBytes
		return cmp.Or(verifyErr, readErr)
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", d.joinPath(name), err)
	}
	d.requiredBlobs.noteRead(name)
	return sizeBytes, nil
}
