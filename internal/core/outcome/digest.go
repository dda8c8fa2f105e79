package outcome

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/secret"
)

// DigestRequest returns the keyed digest of request, unless its key has no secret, or its only record is from before that secret.
func (s *State) DigestRequest(request *command.Command, keyHash uint64) Digest {
	return s.DigestHashedRequest(request, keyHash, IdentityHash{})
}

// DigestHashedRequest is DigestRequest with the result of an earlier PrefetchIdentity of request.
func (s *State) DigestHashedRequest(request *command.Command, keyHash uint64, earlier IdentityHash) Digest {
	digest := Digest{
		Identity:  Identity{KeyHash: keyHash, check: binary.BigEndian.Uint32(request.RequestID[12:]) << 3},
		RequestMs: request.RequestID.UnixMilli(),
	}
	if request.HasIdempotencyKey() {
		digest.check |= idempotencyKeyMark
		digest.RequestMs = Retained
		digest.FirstSentMs = request.GetIdentityMs()
	} else {
		digest.isFenced = s.isFencedVersion7(request.RequestID)
	}
	keySecret := s.secrets.FindSecret(keyHash)
	if keySecret == nil {
		return s.unkeyed.DigestRequest(*request, digest)
	}
	digest.Hash = earlier.hash
	if earlier.secret != keySecret {
		digest.Hash = s.hashIdentity(request, keySecret)
	}
	if s.mayHaveUnkeyedRecords {
		if unkeyed, ok := s.unkeyed.FindDigest(*request, digest); ok {
			unkeyed.IsUnkeyedMatch = s.legacy == nil
			return unkeyed
		}
	}
	keptFlags := command.FlagDefaultMinimum
	if request.Kind == command.Transfer {
		keptFlags = 0 // the bit is FlagPresumedMinimum, in which two attempts can differ
	}
	s.scratch = AppendArguments(s.scratch[:0], request, keptFlags, keySecret.HashBytes(request.Value))
	digest.Fingerprint = keySecret.HashBytes(s.scratch)
	return digest
}

// HasOtherArguments reports whether first, the record of digest, is that of a write with other arguments than request.
// A hold from before protocol version 4 keeps its unkeyed fingerprint when a closing gives it a keyed identity.
func (s *State) HasOtherArguments(request *command.Command, digest *Digest, first *First) bool {
	if first.Fingerprint == digest.Fingerprint || matchesMinimumMark(request, first.Fingerprint^digest.Fingerprint) {
		return false
	}
	mayBeEarlierHold := request.Transfer.HoldTimeoutMs > 0 && first.Fingerprint <= math.MaxUint32
	return !mayBeEarlierHold || first.Fingerprint != s.unkeyed.DigestRequest(*request, *digest).Fingerprint
}

// HashKeyedIdentity returns the Identity.Hash that request has under its key's secret, which must exist.
func (s *State) HashKeyedIdentity(request *command.Command, keyHash uint64) uint64 {
	return s.hashIdentity(request, s.secrets.FindSecret(keyHash))
}

func (s *State) hashIdentity(request *command.Command, keySecret *secret.Secret) uint64 {
	s.scratch = AppendIdentityInput(s.scratch[:0], request)
	return keySecret.HashBytes(s.scratch)
}

// AppendIdentityInput appends what Identity.Hash covers.
func AppendIdentityInput(dst []byte, request *command.Command) []byte {
	return appendIdentityFields(dst, request.RequestID, request.Key)
}

func appendIdentityFields(dst []byte, id command.RequestID, key []byte) []byte {
	return append(append(dst, id[:]...), key...)
}

// AppendArguments appends what Digest.Fingerprint covers.
// It encodes the decoded fields again, because a varint has several encodings. It omits those in which two
// attempts of a write can differ: the flags outside keptFlags, the shard count across a restore, the times, the text
// of the idempotency key, and the metadata and the scope of a closing.
func AppendArguments(dst []byte, request *command.Command, keptFlags command.Flags, valueHash uint64) []byte {
	arguments := *request
	arguments.Value, arguments.Flags, arguments.ShardCount, arguments.FirstSentMs, arguments.Transfer.ClockMs = nil, request.Flags&keptFlags, 0, 0, 0
	arguments.IdempotencyKey = nil
	arguments.Votes = nil
	if request.Kind.IsClosing() {
		arguments.Metadata = nil
		arguments.Scope = nil
		arguments.Capture.ExpiresAtMs = 0
	}
	return codec.AppendUint64(arguments.AppendTo(dst), valueHash)
}
