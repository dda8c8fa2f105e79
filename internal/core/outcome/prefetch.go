package outcome

import (
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/secret"
)

// IdentityHash saves DigestHashedRequest the computation of an Identity.Hash. The zero value saves nothing.
type IdentityHash struct {
	// secret is the one that hash was computed with. An entry in between may replace it, and never modifies it.
	secret *secret.Secret
	hash   uint64
}

// PrefetchIdentity starts loading the first cache lines that the lookup of a write's identity reads.
func (s *State) PrefetchIdentity(request *command.Command, keyHash uint64) IdentityHash {
	keySecret := s.secrets.FindSecret(keyHash)
	if keySecret == nil {
		return IdentityHash{}
	}
	hash := s.hashIdentity(request, keySecret)
	s.openWrites.PrefetchTransfer(hash)
	if request.HasIdempotencyKey() {
		s.tail.prefetchSlot(hash)
		if s.frozen != nil {
			s.frozen.records.prefetchSlot(hash)
		}
	} else {
		prefetch.Value(s.requests.findSegment(request.RequestID.UnixMilli(), hash))
	}
	return IdentityHash{keySecret, hash}
}

// PrefetchRecords follows PrefetchIdentity, and starts loading what those cache lines point to.
func (s *State) PrefetchRecords(request *command.Command, identity IdentityHash) {
	if identity.secret != nil && !request.HasIdempotencyKey() {
		s.requests.findSegment(request.RequestID.UnixMilli(), identity.hash).prefetchAppend(identity.hash)
	}
}

// PrefetchOutcome prepares the RecordOutcome of digest.
func (s *State) PrefetchOutcome(digest *Digest) {
	if digest.RequestMs == Retained {
		s.tail.prefetchSlot(digest.Hash)
	} else {
		s.requests.findSegment(digest.RequestMs, digest.Hash).prefetchAppend(digest.Hash)
	}
}

func (t *tail) prefetchSlot(hash uint64) {
	if len(t.slots) > 0 {
		prefetch.Value(&t.slots[t.findFirstSlot(hash)])
	}
}

// prefetchAppend accepts a nil segment.
func (s *segment) prefetchAppend(hash uint64) {
	if s == nil || s.filter == nil {
		return
	}
	word, _ := s.filter.locateBits(hash)
	prefetch.Value(word)
	prefetch.Append(s.data, outcomeHeaderBytes+MaxFieldBytes)
}
