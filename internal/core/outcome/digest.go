package outcome

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/secret"
)

// DigestRequest returns the keyed digest of request, unless its key has no secret, or its only record is from before that secret.
func (s *State) DigestRequest(request *command.Command, keyHash uint64) Digest {
	digest, secret := s.identifyRequest(request, keyHash, nil), s.secrets.FindSecret(keyHash)
	if secret != nil {
		if keyed := s.identifyRequest(request, keyHash, secret); !s.hasAnyRecord(request, digest) || s.hasAnyRecord(request, keyed) {
			keyed.Fingerprint = secret.HashBytes(s.encodeArguments(request, command.FlagDefaultMinimum, secret.HashBytes(request.Value)))
			return keyed
		}
	}
	digest.Fingerprint = uint64(uint32(xxh3.Hash(s.encodeArguments(request, 0, xxh3.Hash(request.Value)))))
	return digest
}

// identifyRequest returns a digest without its fingerprint. A nil secret gives the identity of protocol versions 1 to 3.
func (s *State) identifyRequest(request *command.Command, keyHash uint64, secret *secret.Secret) Digest {
	digest := Digest{
		Identity:  Identity{KeyHash: keyHash, check: binary.BigEndian.Uint32(request.RequestID[12:]) << 3},
		RequestMs: request.RequestID.UnixMilli(),
	}
	if request.HasIdempotencyKey() {
		digest.check, digest.RequestMs = digest.check|idempotencyKeyMark, Retained
	}
	if s.scratch = append(append(s.scratch[:0], request.RequestID[:]...), request.Key...); secret == nil {
		digest.Hash = xxh3.Hash(s.scratch)
	} else {
		digest.Hash = secret.HashBytes(s.scratch)
	}
	return digest
}

// encodeArguments encodes the decoded fields again, because a varint has several encodings. It omits those in which two
// attempts of a write can differ: the flags outside keptFlags, the shard count across a restore, and the times.
func (s *State) encodeArguments(request *command.Command, keptFlags command.Flags, valueHash uint64) []byte {
	arguments := *request
	arguments.Value, arguments.Flags, arguments.ShardCount, arguments.FirstSentMs, arguments.Transfer.ClockMs = nil, request.Flags&keptFlags, 0, 0, 0
	s.scratch = codec.AppendUint64(arguments.AppendTo(s.scratch[:0]), valueHash)
	return s.scratch
}

// hasAnyRecord reports whether digest has a record, or that of a closing, that can decide the answer to request.
func (s *State) hasAnyRecord(request *command.Command, digest Digest) bool {
	if request.Kind != command.Transfer && !request.Kind.NamesEarlierWrite() {
		_, _, found := s.FindFirstOutcome(&digest)
		return found
	}
	_, _, found, _ := s.FindEarlierWrite(digest, 0)
	return found || s.HasClosing(digest.Identity)
}
