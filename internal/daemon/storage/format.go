package storage

import (
	"encoding/binary"
	"fmt"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/protocol"
)

const (
	// formatVersion is written to blobs and legacy segments. The manifest has the version of its Binding.
	formatVersion    = 1
	maxFormatVersion = uint32(protocol.Latest)

	manifestMagic = "wqkv-man"
	segmentMagic  = "wqkv-log"
	blobMagic     = "wqkv-blb"

	// The file header is magic (8), version (4), checksum (4). Its layout never changes, so that
	// every release can tell a newer format from corruption.
	fileHeaderBytes = 16
	checksumBytes   = 8

	osBlockBytes = 4096
	// osSectorBytes is the smallest sector of any disk. A larger one is atomic in each of these too.
	osSectorBytes = 512
	// maxIOBytes is the largest bulk read or write, and so the most that a log flush queues behind.
	maxIOBytes = 256 << 10
)

var byteOrder = binary.LittleEndian

func putFileHeader(dst []byte, magic string, version uint32) {
	copy(dst, magic)
	byteOrder.PutUint32(dst[8:], version)
	byteOrder.PutUint32(dst[12:], uint32(xxh3.Hash(dst[:12])))
}

func getFileVersion(header []byte) uint32 { return byteOrder.Uint32(header[8:]) }

func checkFileHeader(src []byte, magic string) error {
	if len(src) < fileHeaderBytes || string(src[:8]) != magic || byteOrder.Uint32(src[12:]) != uint32(xxh3.Hash(src[:12])) {
		return fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if version := getFileVersion(src); version > maxFormatVersion {
		return fmt.Errorf("%w: found version %d, this binary reads up to version %d; upgrade wqkv", ErrNewerFormat, version, maxFormatVersion)
	}
	return nil
}

// putChecksum stores the checksum of the rest of record in its first checksumBytes.
func putChecksum(record []byte) {
	byteOrder.PutUint64(record, xxh3.Hash(record[checksumBytes:]))
}

func hasValidChecksum(record []byte) bool {
	return byteOrder.Uint64(record) == xxh3.Hash(record[checksumBytes:])
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// allocateAligned returns a zeroed buffer whose address suits direct I/O. blockBytes is a power of two.
func allocateAligned(sizeBytes, blockBytes int) []byte {
	buffer := make([]byte, sizeBytes+blockBytes)
	offset := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) & uintptr(blockBytes-1))
	return buffer[offset : offset+sizeBytes : offset+sizeBytes]
}

type ioBuffer = [maxIOBytes]byte

var ioBuffers = sync.Pool{New: func() any {
	return (*ioBuffer)(allocateAligned(maxIOBytes, osBlockBytes))
}}
