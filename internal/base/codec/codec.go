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
	data   []byte
	failed bool
}

// NewReader returns a Reader over data. Returned slices alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish is like Err, and also rejects unread bytes.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if len(r.data) == 0 {
		r.failed = true
		return 0
	}
	value := r.data[0]
	r.data = r.data[1:]
	return value
}

// Bool reads a value written by AppendBool.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint64 reads a little-endian fixed-width integer.
func (r *Reader) Uint64() uint64 {
	if len(r.data) < 8 {
		r.Fail()
		return 0
	}
	value := binary.LittleEndian.Uint64(r.data)
	r.data = r.data[8:]
	return value
}

// Uvarint reads an unsigned variable-length integer.
func (r *Reader) Uvarint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		return uint64(r.Byte()) // most fields are small
	}
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[size:]
	return value
}

// Varint reads a signed variable-length integer.
func (r *Reader) Varint() int64 {
	zigzag := r.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count reads a Uvarint and fails if it exceeds limit.
func (r *Reader) Count(limit int) int {
	value := r.Uvarint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// Take reads the next size bytes.
func (r *Reader) Take(size int) []byte {
	if size > len(r.data) {
		r.Fail()
		return nil
	}
	value := r.data[:size:size]
	r.data = r.data[size:]
	return value
}

// Bytes reads a slice written by AppendBytes.
func (r *Reader) Bytes() []byte { return r.Take(r.Count(len(r.data))) }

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
