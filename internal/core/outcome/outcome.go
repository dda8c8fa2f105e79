package outcome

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
	"cmp"
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

const outcomeHeaderBytes = 12

type storedOutcome []byte

// Identity names a write, or the closing of a hold, among all keys. The outcome table uses only hash.
type Identity struct {
	// Hash covers the key and Command.RequestID. keyHash is the routing hash, by which a restore finds the shard.
	Hash, KeyHash uint64
	// check is 29 further bits of Command.RequestID, and the three marks.
	check uint32
}

const (
	idempotencyKeyMark = 1 << iota
	// closingMark turns the identity of a hold into that of its Capture, Void or expiry.
	closingMark
	// refundMark names a deferred refund. Its hash is the version of the entry that deferred it.
	refundMark

	// IdentityBytes is the size of an encoded Identity.
	IdentityBytes = 20
)

// BuildRefundIdentity returns the identity of the refund to the key with keyHash that the entry with version has deferred.
func BuildRefundIdentity(version, keyHash uint64) Identity {
	return Identity{version, keyHash, refundMark}
}

// IsRefund reports whether i names a deferred refund.
func (i Identity) IsRefund() bool { return i.check&refundMark != 0 }

// CompareIdentities orders identities alike on every replica.
func CompareIdentities(a, b Identity) int {
	return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.KeyHash, b.KeyHash), cmp.Compare(a.check, b.check))
}

// DeriveClosing returns the identity of the Capture, Void or expiry of the hold with the identity i.
func (i Identity) DeriveClosing() Identity {
	i.check |= closingMark
	return i
}

// IsClosing reports whether i comes from DeriveClosing.
func (i Identity) IsClosing() bool { return i.check&closingMark != 0 }

// AppendTo appends the encoding of i, which has IdentityBytes.
func (i Identity) AppendTo(dst []byte) []byte {
	return binary.LittleEndian.AppendUint32(codec.AppendUint64(codec.AppendUint64(dst, i.Hash), i.KeyHash), i.check)
}

// ReadIdentity reads what Identity.AppendTo wrote.
func ReadIdentity(reader *codec.Reader) Identity {
	return Identity{Hash: reader.Uint64(), KeyHash: reader.Uint64(), check: readUint32(reader)}
}

// Digest stands for a write request in the tables of outcomes.
type Digest struct {
	Identity
	Fingerprint uint64
	// RequestMs is the timestamp of a request ID, or retained.
	RequestMs int64
	// FirstSentMs is the first_sent_at of an idempotency key, or 0.
	FirstSentMs int64
	// isFenced marks a request's UUIDv7 that an old backup may have applied. It is not stored.
	isFenced bool
	// IsUnkeyedMatch marks, from protocol version 5, a request whose only record is from before its key had a secret. It is not stored.
	IsUnkeyedMatch bool
}

// getIdentityMs returns the timestamp of the identity, or 0 if it has none.
func (d *Digest) getIdentityMs() int64 { return max(d.RequestMs, d.FirstSentMs) }

// isUndated reports whether d is that of an idempotency key without first_sent_at. A closing has the time of its hold.
func (d *Digest) isUndated() bool {
	return d.check&(idempotencyKeyMark|closingMark) == idempotencyKeyMark && d.FirstSentMs == 0
}

// AppendTimestamp appends RequestMs and FirstSentMs as one number, since a digest has at most one of them.
func (d *Digest) AppendTimestamp(dst []byte) []byte {
	return binary.AppendVarint(dst, d.RequestMs-d.FirstSentMs)
}

// ReadTimestamp reads what AppendTimestamp wrote.
func (d *Digest) ReadTimestamp(reader *codec.Reader) {
	number := reader.Varint()
	d.RequestMs = max(number, Retained)
	d.FirstSentMs = d.RequestMs - number
}

// Retained is the RequestMs of a digest whose outcome is retained: it belongs in the archive.
const Retained = -1

// First is what both tables keep of a result.
type First struct {
	Fingerprint uint64
	Reason      command.Reason
	FailedLeg   command.FailedLeg
	// IsHold marks the outcome of an applied Hold, which says nothing of the money without that of its closing. It needs protocol version 6.
	IsHold  bool
	Version uint64
	Balance int64
}

// FillResult overwrites result with the answer that o stands for.
func (o First) FillResult(result *command.Result) {
	*result = command.Result{Reason: o.Reason, Version: o.Version, Balance: o.Balance}
	if o.Reason == command.ReasonExpired {
		result.SetError(command.StatusExpired, "the outcome of the transfer was lost in a rollback; it may have been applied")
	} else if o.Reason != command.ReasonNone {
		result.Status = command.StatusRejected
		result.SetFailedLeg(o.FailedLeg)
	}
}

const (
	// wideFingerprintBit, in the byte of the reason, announces the high half of the fingerprint. It needs protocol version 4.
	wideFingerprintBit = 0x80
	// failedLegMark, in place of the reason, announces the reason and FailedLeg after the fingerprint. It needs protocol version 6.
	failedLegMark = 121
	// holdMark, in place of the reason, stands for no reason and IsHold.
	holdMark = 122
	// MaxFieldBytes bounds what First.AppendFields appends.
	MaxFieldBytes = 3 + 4 + 2*binary.MaxVarintLen64
)

// AppendTo appends the encoding of o.
func (o First) AppendTo(dst []byte) []byte {
	return o.AppendFields(binary.LittleEndian.AppendUint32(dst, uint32(o.Fingerprint)))
}

// ReadFirst reads what First.AppendTo wrote.
func ReadFirst(reader *codec.Reader) First { return ReadFields(readUint32(reader), reader) }

// AppendFields appends all but the low half of the fingerprint.
func (o First) AppendFields(dst []byte) []byte {
	reason := byte(o.Reason)
	if o.FailedLeg != 0 {
		reason = failedLegMark
	} else if o.IsHold {
		reason = holdMark
	}
	if highHalf := uint32(o.Fingerprint >> 32); highHalf == 0 {
		dst = append(dst, reason)
	} else {
		dst = binary.LittleEndian.AppendUint32(append(dst, reason|wideFingerprintBit), highHalf)
	}
	if o.FailedLeg != 0 {
		dst = append(dst, byte(o.Reason), byte(o.FailedLeg))
	}
	return binary.AppendVarint(binary.AppendUvarint(dst, o.Version), o.Balance)
}

// ReadFields reads what First.AppendFields wrote.
func ReadFields(lowHalf uint32, reader *codec.Reader) First {
	fingerprint, reason := uint64(lowHalf), reader.Byte()
	if reason&wideFingerprintBit != 0 {
		fingerprint |= uint64(readUint32(reader)) << 32
	}
	first := First{Fingerprint: fingerprint, Reason: command.Reason(reason &^ wideFingerprintBit)}
	switch first.Reason {
	case failedLegMark:
		first.Reason = command.Reason(reader.Byte())
		first.FailedLeg = command.FailedLeg(reader.Count(command.MaxLegs))
	case holdMark:
		first.Reason = command.ReasonNone
		first.IsHold = true
	}
	first.Version = reader.Uvarint()
	first.Balance = reader.Varint()
	return first
}

// appendOutcomePrefix appends all of an outcome except its value of valueBytes, which must follow.
func appendOutcomePrefix(dst []byte, hash uint64, first First, valueBytes int) []byte {
	var buffer [MaxFieldBytes]byte
	fields := first.AppendFields(buffer[:0])
	dst = binary.LittleEndian.AppendUint32(codec.AppendUint64(dst, hash), uint32(first.Fingerprint))
	return append(binary.AppendUvarint(dst, uint64(len(fields)+valueBytes)), fields...)
}

// getFirstOutcome returns the outcome that data starts with, or nil if data is
// empty or truncated.
func getFirstOutcome(data []byte) storedOutcome {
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
func iterateOutcomes(data []byte) func(yield func(storedOutcome) bool) {
	return func(yield func(storedOutcome) bool) {
		for current := getFirstOutcome(data); current != nil && yield(current); current = getFirstOutcome(data) {
			data = data[len(current):]
		}
	}
}

func (o storedOutcome) identity() uint64 { return binary.LittleEndian.Uint64(o) }

func (o storedOutcome) decode() First {
	reader := codec.NewReader(o[outcomeHeaderBytes:])
	reader.Uvarint()
	return ReadFields(binary.LittleEndian.Uint32(o[8:]), &reader)
}

// readUint32 reads four bytes in little-endian order.
func readUint32(reader *codec.Reader) uint32 {
	var word [4]byte
	copy(word[:], reader.Take(len(word)))
	return binary.LittleEndian.Uint32(word[:])
}
