package outcome

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// DigestRequest returns the keyed digest of request, unless its key has no secret, or its only record is from before that secret.
func (s *State) DigestRequest(request *command.Command, keyHash uint64) Digest {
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
	s.scratch = AppendIdentityInput(s.scratch[:0], request)
	digest.Hash = keySecret.HashBytes(s.scratch)
	if s.mayHaveUnkeyedRecords {
		if unkeyed, ok := s.unkeyed.FindDigest(*request, digest); ok {
			unkeyed.IsUnkeyedMatch = s.legacy == nil
			return unkeyed
		}
	}
	s.scratch = AppendArguments(s.scratch[:0], request, command.FlagDefaultMinimum, keySecret.HashBytes(request.Value))
	digest.Fingerprint = keySecret.HashBytes(s.scratch)
	return digest
}

// HashKeyedIdentity returns the Identity.Hash that request has under its key's secret, which must exist.
func (s *State) HashKeyedIdentity(request *command.Command, keyHash uint64) uint64 {
	s.scratch = AppendIdentityInput(s.scratch[:0], request)
	return s.secrets.FindSecret(keyHash).HashBytes(s.scratch)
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
// of the idempotency key, and the metadata of a closing.
func AppendArguments(dst []byte, request *command.Command, keptFlags command.Flags, valueHash uint64) []byte {
	arguments := *request
	arguments.Value, arguments.Flags, arguments.ShardCount, arguments.FirstSentMs, arguments.Transfer.ClockMs = nil, request.Flags&keptFlags, 0, 0, 0
	arguments.IdempotencyKey = nil
	if request.Kind.IsClosing() {
		arguments.Metadata = nil
	}
	return codec.AppendUint64(arguments.AppendTo(dst), valueHash)
}
