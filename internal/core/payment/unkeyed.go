package payment

// An identity from before protocol version 4 is a hash without a secret, so another key can be constructed to match
// it. Only an open hold or a transfer in transit names its key. From version 5, no other such record gives an answer.

import (
	"bytes"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// IsAmbiguous reports whether digest has matched an unkeyed record that may be that of another key than key.
func (s *State) IsAmbiguous(digest *outcome.Digest, key []byte) bool {
	return digest.IsUnkeyedMatch && !bytes.Equal(s.findOpenSource(digest.Identity), key)
}

// findOpenSource returns the debited key of the hold, the transfer or the capture in transit with the identity id, or nil.
func (s *State) findOpenSource(id outcome.Identity) []byte {
	open := s.holds.byIdentity[id]
	if open != nil {
		return open.From
	}
	for _, candidate := range [...]outcome.Identity{id, id.DeriveClosing()} {
		pending := s.transit.findByIdentity(candidate)
		if pending != nil {
			return pending.From
		}
	}
	return nil
}

// digestClosing returns the digest of a Capture or a Void. If that names an open hold by an unkeyed identity, the hold
// gets the keyed one first, so that a repeat of closing is not ambiguous.
func (s *State) digestClosing(closing *command.Command, keyHash uint64) outcome.Digest {
	digest := s.outcomes.DigestRequest(closing, keyHash)
	if !digest.IsUnkeyedMatch {
		return digest
	}
	open := s.holds.byIdentity[digest.Identity]
	if open == nil || !bytes.Equal(open.From, closing.Key) {
		return digest
	}
	s.holds.removeHold(open)
	keyed := *open // views share the hold
	keyed.Hash = s.outcomes.HashKeyedIdentity(closing, keyHash)
	s.holds.addHold(&keyed)
	return s.outcomes.DigestRequest(closing, keyHash)
}
