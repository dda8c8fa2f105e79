package kv

// An outcome is the stored result of a write:
//
//	identity (8)     hash of the request ID and the key
//	fingerprint (4)  hash of the whole command
//	size (uvarint)   of the rest: reason (1), version (uvarint), balance (varint), value
//
// Only a rejected Put of protocol version 1 has a value. It is never read, and keeps the digest equal to that of every replica that replays the same log.
//
// A new request meets another's identity with probability n/2^64, where n is the
// outcome count of its bucket, and is then refused as reused. To be answered
// with the other's outcome it must match the fingerprint too: n/2^96. Arguments
// that differ under one request ID go unnoticed with probability 2^-32. No
// collision can apply a request twice.

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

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
	fingerprint uint32
	// requestMs is the timestamp of a request ID, or retained.
	requestMs int64
}

// retained is the requestMs of a digest whose outcome belongs in the idempotency table.
const retained = -1

// firstOutcome is what both tables keep of a result.
type firstOutcome struct {
	fingerprint uint32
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

// appendFields appends all but the fingerprint.
func (o firstOutcome) appendFields(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendUvarint(append(dst, byte(o.reason)), o.version), o.balance)
}

func readOutcomeFields(fingerprint uint32, reader *codec.Reader) firstOutcome {
	return firstOutcome{fingerprint, command.Reason(reader.Byte()), reader.Uvarint(), reader.Varint()}
}

// digestRequest hashes the decoded fields, not the received bytes, because a
// varint has several encodings. It omits the fields in which two attempts of a write can differ:
// the flags across an upgrade, the shard count across a restore, and the times.
func (s *Store) digestRequest(request *command.Command, keyHash uint64) requestDigest {
	s.scratch = append(append(s.scratch[:0], request.RequestID[:]...), request.Key...)
	digest := requestDigest{
		identity:  identity{xxh3.Hash(s.scratch), keyHash, binary.BigEndian.Uint32(request.RequestID[12:]) << 3},
		requestMs: request.RequestID.UnixMilli(),
	}
	if request.HasIdempotencyKey() {
		digest.check, digest.requestMs = digest.check|idempotencyKeyMark, retained
	}
	arguments := *request
	arguments.Value, arguments.Flags, arguments.ShardCount, arguments.UnixMs, arguments.ClockMs = nil, 0, 0, 0, 0
	s.scratch = codec.AppendUint64(arguments.AppendTo(s.scratch[:0]), xxh3.Hash(request.Value))
	digest.fingerprint = uint32(xxh3.Hash(s.scratch))
	return digest
}

// appendOutcomePrefix appends all of an outcome except its value of valueBytes, which must follow.
func appendOutcomePrefix(dst []byte, hash uint64, first firstOutcome, valueBytes int) []byte {
	var buffer [1 + 2*binary.MaxVarintLen64]byte
	fields := first.appendFields(buffer[:0])
	dst = binary.LittleEndian.AppendUint32(codec.AppendUint64(dst, hash), first.fingerprint)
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
