package storage

import (
	"encoding/binary"
	"hash/crc32"

	"bunting.example/wqkv/internal/base/codec"
)

const (
	// The clock record lies in the marker's page, so a write needs no new space. Earlier releases ignore it.
	clockRecordOffset   = 1024
	maxClockRecordBytes = 3072
)

// WriteClocks leaves readings for the next process. It ignores errors, after which that process finds older readings or none.
func (f *MarkerFile) WriteClocks(readings []byte) {
	record := binary.LittleEndian.AppendUint32(codec.AppendBytes(nil, readings), crc32.ChecksumIEEE(readings))
	if len(record) <= maxClockRecordBytes {
		_, _ = f.file.WriteAt(record, clockRecordOffset)
	}
}

// ReadClocks returns the argument of the last WriteClocks, or nil.
func (f *MarkerFile) ReadClocks() []byte {
	record := make([]byte, maxClockRecordBytes)
	size, _ := f.file.ReadAt(record, clockRecordOffset) // the file ends with the record
	reader := codec.NewReader(record[:size])
	readings := reader.Bytes()
	if reader.Err() != nil || reader.Len() < crc32.Size || binary.LittleEndian.Uint32(record[size-reader.Len():]) != crc32.ChecksumIEEE(readings) {
		return nil
	}
	return readings
}
