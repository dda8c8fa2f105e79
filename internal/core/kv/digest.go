package kv

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// digestRequest returns the keyed digest of request, unless its key has no secret, or its only record is from before that secret.
func (s *Store) digestRequest(request *command.Command, keyHash uint64) requestDigest {
	digest, secret := s.identifyRequest(request, keyHash, nil), s.secrets.findSecret(keyHash)
	if secret != nil {
		if keyed := s.identifyRequest(request, keyHash, secret); !s.hasAnyRecord(request, digest) || s.hasAnyRecord(request, keyed) {
			keyed.fingerprint = secret.hashBytes(s.encodeArguments(request, command.FlagDefaultMinimum, secret.hashBytes(request.Value)))
			return keyed
		}
	}
	digest.fingerprint = uint64(uint32(xxh3.Hash(s.encodeArguments(request, 0, xxh3.Hash(request.Value)))))
	return digest
}

// identifyRequest returns a digest without its fingerprint. A nil secret gives the identity of protocol versions 1 to 3.
func (s *Store) identifyRequest(request *command.Command, keyHash uint64, secret *Secret) requestDigest {
	digest := requestDigest{
		identity:  identity{keyHash: keyHash, check: binary.BigEndian.Uint32(request.RequestID[12:]) << 3},
		requestMs: request.RequestID.UnixMilli(),
	}
	if request.HasIdempotencyKey() {
		digest.check, digest.requestMs = digest.check|idempotencyKeyMark, retained
	}
	if s.scratch = append(append(s.scratch[:0], request.RequestID[:]...), request.Key...); secret == nil {
		digest.hash = xxh3.Hash(s.scratch)
	} else {
		digest.hash = secret.hashBytes(s.scratch)
	}
	return digest
}

// encodeArguments encodes the decoded fields again, because a varint has several encodings. It omits those in which two
// attempts of a write can differ: the flags outside keptFlags, the shard count across a restore, and the times.
func (s *Store) encodeArguments(request *command.Command, keptFlags command.Flags, valueHash uint64) []byte {
	arguments := *request
	arguments.Value, arguments.Flags, arguments.ShardCount, arguments.FirstSentMs, arguments.Transfer.ClockMs = nil, request.Flags&keptFlags, 0, 0, 0
	s.scratch = codec.AppendUint64(arguments.AppendTo(s.scratch[:0]), valueHash)
	return s.scratch
}

// hasAnyRecord reports whether digest has a record, or that of a closing, that can decide the answer to request.
func (s *Store) hasAnyRecord(request *command.Command, digest requestDigest) bool {
	if request.Kind != command.Transfer && !request.Kind.NamesEarlierWrite() {
		_, _, found := s.findFirstOutcome(&digest)
		return found
	}
	_, _, found, _ := s.findEarlierWrite(digest, 0)
	return found || s.hasClosing(digest.identity)
}
