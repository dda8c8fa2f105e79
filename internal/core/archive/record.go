package archive

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
)

// Time is a Unix time in seconds, until the year 2106.
type Time uint32

// MaxTime is the latest time of a record. It leaves room for a horizon above every record.
const MaxTime Time = math.MaxUint32 - 1

// ConvertTime rounds unixMs up, so that no record counts as older than it is.
func ConvertTime(unixMs int64) Time {
	return Time((min(max(unixMs, 0), int64(MaxTime)*1000) + 999) / 1000)
}

// ReadTime decodes a Time that was appended as a uvarint.
func ReadTime(reader *codec.Reader) Time {
	seconds := reader.Uvarint()
	if seconds > math.MaxUint32 {
		reader.Fail()
	}
	return Time(seconds)
}

// Record is one entry of the archive. Several can have one hash, such as a hold and its capture.
type Record struct {
	// Hash must be a keyed hash: a file's layout relies on an even spread for its speed, though not for its answers.
	Hash uint64
	// Time decides when the record may be dropped.
	Time Time
	// Body has at most MaxBodyBytes, and the archive never interprets it.
	Body []byte
}

// MaxBodyBytes is the largest body of a record.
const MaxBodyBytes = math.MaxUint8

// encodedRecord is a hash (8), a time (4), the body's size (1) and the body.
type encodedRecord []byte

const recordHeaderBytes = 13

func (r Record) appendTo(dst []byte) []byte {
	dst = codec.AppendUint64(dst, r.Hash)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Time))
	dst = append(dst, byte(len(r.Body)))
	return append(dst, r.Body...)
}

// getFirstRecord returns the record that data starts with, or nil if data is shorter than that.
func getFirstRecord(data []byte) encodedRecord {
	if len(data) < recordHeaderBytes {
		return nil
	}
	size := recordHeaderBytes + int(data[recordHeaderBytes-1])
	if size > len(data) {
		return nil
	}
	return data[:size:size]
}

func (r encodedRecord) getHash() uint64 { return binary.LittleEndian.Uint64(r) }
func (r encodedRecord) getTime() Time   { return Time(binary.LittleEndian.Uint32(r[8:])) }

func (r encodedRecord) decode() Record {
	return Record{Hash: r.getHash(), Time: r.getTime(), Body: r[recordHeaderBytes:]}
}

// Summary describes a set of records, whatever their order. A replica that has the same records compares its
// own summary with a descriptor's, so that a builder with faulty memory cannot replace them by others.
type Summary struct {
	RecordCount int
	// Sum is the wrapping sum of the records' checksums.
	Sum uint64
	// MaxTime is the time of the latest record, or 0 if there is none.
	MaxTime Time
}

// AddRecord makes s describe record too.
func (s *Summary) AddRecord(record Record) {
	var buffer [recordHeaderBytes + MaxBodyBytes]byte
	s.addRecord(record.appendTo(buffer[:0]))
}

func (s *Summary) addRecord(record encodedRecord) {
	s.RecordCount++
	s.Sum += xxh3.Hash(record)
	s.MaxTime = max(s.MaxTime, record.getTime())
}
