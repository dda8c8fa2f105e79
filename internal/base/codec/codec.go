// Package codec contains the primitives of the binary wire and disk formats.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated or contains an out-of-range field.
var ErrMalformed = errors.New("malformed encoding")

// Reader decodes fields from a byte slice. The first error is sticky and later
// reads return zero values, so a decoder checks Err once, at its end.
type Reader struct {
	// data[offset:] is unread. A read stores no pointer, which would need a write barrier.
	data   []byte
	offset int
	failed bool
}

// NewReader returns a Reader over data. Returned slices alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Fail marks the input as malformed.
func (r *Reader) Fail() {
	r.offset = len(r.data)
	r.failed = true
}

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish is like Err, and also rejects unread bytes.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.offset >= len(r.data) {
		r.failed = true
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// Bool reads a value written by AppendBool.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint64 reads a little-endian fixed-width integer.
func (r *Reader) Uint64() uint64 {
	if r.Len() < 8 {
		r.Fail()
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

// Uvarint reads an unsigned variable-length integer.
func (r *Reader) Uvarint() uint64 {
	rest := r.data[r.offset:]
	if len(rest) > 0 && rest[0] < 0x80 { // most fields are small
		r.offset++
		return uint64(rest[0])
	}
	value, size := binary.Uvarint(rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// Varint reads a signed variable-length integer.
func (r *Reader) Varint() int64 {
	zigzag := r.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count reads a Uvarint and fails if it exceeds limit.
func (r *Reader) Count(limit int) int {
	// This repeats Uvarint, whose call would double the cost.
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 || value > uint64(limit) {
		r.Fail()
		return 0
	}
	r.offset += size
	return int(value)
}

// Take reads the next size bytes.
func (r *Reader) Take(size int) []byte {
	if size > r.Len() || r.failed {
		r.Fail()
		return nil
	}
	r.offset += size
	return r.data[r.offset-size : r.offset : r.offset]
}

// Bytes reads a slice written by AppendBytes.
func (r *Reader) Bytes() []byte {
	// A short slice needs no further call.
	rest := r.data[r.offset:]
	if len(rest) > 0 && int(rest[0]) < min(len(rest), 0x80) {
		end := 1 + int(rest[0])
		r.offset += end
		return rest[1:end:end]
	}
	return r.Take(r.Count(r.Len()))
}

// AppendBytes appends value with a length prefix.
func AppendBytes[T []byte | string](dst []byte, value T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// AppendBool appends value as one byte.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendUint64 appends a little-endian fixed-width integer.
func AppendUint64(dst []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(dst, value)
}
