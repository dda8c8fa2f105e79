package kv

// An outcome is the stored result of a write:
//
//	identity (8)     hash of the request ID and the key
//	fingerprint (4)  hash of the whole command
//	size (uvarint)   of the rest: reason (1), version (uvarint), balance (varint), value
//
// A new request meets another's identity with probability n/2^64, where n is the
// outcome count of its bucket, and is then refused as reused. To be answered
// with the other's outcome it must match the fingerprint too: n/2^96. Arguments
// that differ under one request ID go unnoticed with probability 2^-32. No
// collision can apply a request twice.

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/command"
)

const outcomeHeaderBytes = 12

type outcome []byte

// requestDigest stands for a write request in the outcome table.
type requestDigest struct {
	bucketNumber int64
	identity     uint64
	fingerprint  uint32
}

// digestRequest hashes the decoded fields, not the received bytes, because a
// varint has several encodings. It returns scratch for reuse.
func digestRequest(request *command.Command, scratch []byte) (requestDigest, []byte) {
	digest := requestDigest{bucketNumber: request.RequestID.UnixMilli() / bucketWidthMs}
	scratch = append(append(scratch[:0], request.RequestID[:]...), request.Key...)
	digest.identity = xxh3.Hash(scratch)
	withoutValue := *request
	withoutValue.Value = nil
	scratch = codec.AppendUint64(withoutValue.AppendTo(scratch[:0]), xxh3.Hash(request.Value))
	digest.fingerprint = uint32(xxh3.Hash(scratch))
	return digest, scratch
}

// appendOutcomePrefix appends all of an outcome except result.Value, which must follow.
func appendOutcomePrefix(dst []byte, digest requestDigest, result *command.Result) []byte {
	var buffer [1 + 2*binary.MaxVarintLen64]byte
	fields := binary.AppendUvarint(append(buffer[:0], byte(result.Reason)), result.Version)
	fields = binary.AppendVarint(fields, result.Balance)
	dst = binary.LittleEndian.AppendUint32(codec.AppendUint64(dst, digest.identity), digest.fingerprint)
	return append(binary.AppendUvarint(dst, uint64(len(fields)+len(result.Value))), fields...)
}

// getFirstOutcome returns the outcome that data starts with, or nil if data is
// empty or truncated.
func getFirstOutcome(data []byte) outcome {
	if len(data) <= outcomeHeaderBytes {
		return nil
	}
	size, prefixSize := binary.Uvarint(data[outcomeHeaderBytes:])
	if prefixSize <= 0 || size > uint64(len(data)-outcomeHeaderBytes-prefixSize) {
		return nil
	}
	return data[:outcomeHeaderBytes+prefixSize+int(size)]
}

// iterateOutcomes yields the outcomes in data, up to the first truncated one.
func iterateOutcomes(data []byte) func(yield func(outcome) bool) {
	return func(yield func(outcome) bool) {
		for current := getFirstOutcome(data); current != nil && yield(current); current = getFirstOutcome(data) {
			data = data[len(current):]
		}
	}
}

func (o outcome) identity() uint64    { return binary.LittleEndian.Uint64(o) }
func (o outcome) fingerprint() uint32 { return binary.LittleEndian.Uint32(o[8:]) }

// decodeResult fills in a zero result. Value aliases o.
func (o outcome) decodeResult(result *command.Result) {
	reader := codec.NewReader(o[outcomeHeaderBytes:])
	reader.Uvarint()
	if result.Reason = command.Reason(reader.Byte()); result.Reason != command.ReasonNone {
		result.Status = command.StatusRejected
	}
	result.Version = reader.Uvarint()
	result.Balance = reader.Varint()
	if reader.Len() > 0 {
		result.Value = reader.Take(reader.Len())
	}
}
