package kv

// An outcome is the stored result of a write:
//
//	identity (8)     hash of the request ID and the key
//	fingerprint (4)  low half of the hash of the whole command
//	size (uvarint)   of the rest: reason (1), high half (0 or 4), version (uvarint), balance (varint), value
//
// Only a rejected Put of protocol version 1 has a value. It is never read, and keeps the digest equal to that of every replica that replays the same log.
//
// A new request meets another's identity with probability n/2^64, where n is the
// outcome count of its bucket, and is then refused as reused. To be answered
// with the other's outcome it must match the fingerprint too: n/2^128. Arguments
// that differ under one request ID go unnoticed with probability 2^-64. A fingerprint from before protocol version 4
// has 32 bits. No collision can apply a request twice.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

const outcomeHeaderBytes = 12

type outcome []byte

// identity names a write, or the closing of a hold, among all keys. The outcome table uses only hash.
type identity struct {
	// hash covers the key and Command.RequestID. keyHash is the routing hash, by which a restore finds the shard.
	hash, keyHash uint64
	// check is 29 further bits of Command.RequestID, and the three marks.
	check uint32
}

const (
	idempotencyKeyMark = 1 << iota
	// closingMark turns the identity of a hold into that of its Capture, Void or expiry.
	closingMark
	// refundMark names a deferred refund. Its hash is the version of the entry that deferred it.
	refundMark

	identityBytes = 20
)

func (i identity) deriveClosing() identity {
	i.check |= closingMark
	return i
}

func (i identity) appendTo(dst []byte) []byte {
	return binary.LittleEndian.AppendUint32(codec.AppendUint64(codec.AppendUint64(dst, i.hash), i.keyHash), i.check)
}

func readIdentity(reader *codec.Reader) identity {
	return identity{hash: reader.Uint64(), keyHash: reader.Uint64(), check: readUint32(reader)}
}

func readUint32(reader *codec.Reader) uint32 {
	var word [4]byte
	copy(word[:], reader.Take(len(word)))
	return binary.LittleEndian.Uint32(word[:])
}

// requestDigest stands for a write request in the tables of outcomes.
type requestDigest struct {
	identity
	fingerprint uint64
	// requestMs is the timestamp of a request ID, or retained.
	requestMs int64
}

// retained is the requestMs of a digest whose outcome belongs in the idempotency table.
const retained = -1

// firstOutcome is what both tables keep of a result.
type firstOutcome struct {
	fingerprint uint64
	reason      command.Reason
	version     uint64
	balance     int64
}

func (o firstOutcome) fillResult(result *command.Result) {
	*result = command.Result{Reason: o.reason, Version: o.version, Balance: o.balance}
	if o.reason == command.ReasonExpired {
		setError(result, command.StatusExpired, "the outcome of the transfer was lost in a rollback; it may have been applied")
	} else if o.reason != command.ReasonNone {
		result.Status = command.StatusRejected
	}
}

const (
	// wideFingerprintBit, in the byte of the reason, announces the high half of the fingerprint. It needs protocol version 4.
	wideFingerprintBit   = 0x80
	maxOutcomeFieldBytes = 1 + 4 + 2*binary.MaxVarintLen64
)

// appendFields appends all but the low half of the fingerprint.
func (o firstOutcome) appendFields(dst []byte) []byte {
	if highHalf := uint32(o.fingerprint >> 32); highHalf == 0 {
		dst = append(dst, byte(o.reason))
	} else {
		dst = binary.LittleEndian.AppendUint32(append(dst, byte(o.reason)|wideFingerprintBit), highHalf)
	}
	return binary.AppendVarint(binary.AppendUvarint(dst, o.version), o.balance)
}

func readOutcomeFields(lowHalf uint32, reader *codec.Reader) firstOutcome {
	fingerprint, reason := uint64(lowHalf), reader.Byte()
	if reason&wideFingerprintBit != 0 {
		fingerprint |= uint64(readUint32(reader)) << 32
	}
	return firstOutcome{fingerprint, command.Reason(reason &^ wideFingerprintBit), reader.Uvarint(), reader.Varint()}
}

// appendOutcomePrefix appends all of an outcome except its value of valueBytes, which must follow.
func appendOutcomePrefix(dst []byte, hash uint64, first firstOutcome, valueBytes int) []byte {
	var buffer [maxOutcomeFieldBytes]byte
	fields := first.appendFields(buffer[:0])
	dst = binary.LittleEndian.AppendUint32(codec.AppendUint64(dst, hash), uint32(first.fingerprint))
	return append(binary.AppendUvarint(dst, uint64(len(fields)+valueBytes)), fields...)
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

func (o outcome) identity() uint64 { return binary.LittleEndian.Uint64(o) }

func (o outcome) decode() firstOutcome {
	reader := codec.NewReader(o[outcomeHeaderBytes:])
	reader.Uvarint()
	return readOutcomeFields(binary.LittleEndian.Uint32(o[8:]), &reader)
}
