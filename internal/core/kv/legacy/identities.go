package legacy

import (
	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// Identities implements outcome.UnkeyedIdentities. Unlike Rules, it outlasts the SetVersion of a shard with records.
type Identities struct {
	Outcomes *outcome.State
	scratch  []byte
}

// DigestRequest implements outcome.UnkeyedIdentities.
func (i *Identities) DigestRequest(request command.Command, partial outcome.Digest) outcome.Digest {
	partial.Hash = i.hashIdentity(&request)
	partial.Fingerprint = i.computeFingerprint(&request)
	return partial
}

// FindDigest implements outcome.UnkeyedIdentities.
func (i *Identities) FindDigest(request command.Command, keyed outcome.Digest) (digest outcome.Digest, found bool) {
	digest = keyed
	digest.Hash = i.hashIdentity(&request)
	if !i.hasAnyRecord(request.Kind, digest) || i.hasAnyRecord(request.Kind, keyed) {
		return outcome.Digest{}, false
	}
	digest.Fingerprint = i.computeFingerprint(&request)
	return digest, true
}

func (i *Identities) hashIdentity(request *command.Command) uint64 {
	i.scratch = outcome.AppendIdentityInput(i.scratch[:0], request)
	return i.HashIdentity(i.scratch)
}

// HashIdentity implements outcome.UnkeyedIdentities.
func (*Identities) HashIdentity(input []byte) uint64 { return xxh3.Hash(input) }

func (i *Identities) computeFingerprint(request *command.Command) uint64 {
	i.scratch = outcome.AppendArguments(i.scratch[:0], request, 0, xxh3.Hash(request.Value))
	return uint64(uint32(xxh3.Hash(i.scratch)))
}

// hasAnyRecord reports whether digest has a record, or that of a closing, that can decide the answer to a command of kind.
func (i *Identities) hasAnyRecord(kind command.Kind, digest outcome.Digest) bool {
	if kind != command.Transfer && !kind.NamesEarlierWrite() {
		_, _, found := i.Outcomes.FindFirstOutcome(&digest)
		return found
	}
	_, _, found, _ := i.Outcomes.FindEarlierWrite(digest, 0)
	return found || i.Outcomes.HasClosing(digest.Identity)
}
