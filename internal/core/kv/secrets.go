package kv

// From protocol version 4, identities, fingerprints and tombstones are hashed with a secret, so that nobody can choose keys or
// arguments that collide. Each shard's leader logs one. A restore can merge and split shards, so a secret belongs to a range of key hashes.
//
// Invariants:
//   - The ranges are sorted and disjoint. A key's secret never changes, except at the start of a restore.
//   - The slice of ranges is replaced and never modified, so a view shares it.
//
// The first secret also switches on the store's other rules of version 4.

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/dchest/siphash"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// Secret is a SipHash key.
type Secret [16]byte

func (s *Secret) hashBytes(data []byte) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(s[:]), binary.LittleEndian.Uint64(s[8:]), data)
}

// SecretRange is the secret of the keys whose hashes are from FirstHash through LastHash.
type SecretRange struct {
	FirstHash, LastHash uint64
	Secret              Secret
}

// BuildCommand returns the command that gives the secret to each key of r that has none.
func (r SecretRange) BuildCommand() command.Command {
	return command.Command{Kind: command.SetSecret, Value: r.appendTo(nil)}
}

func (r SecretRange) appendTo(dst []byte) []byte {
	return append(codec.AppendUint64(codec.AppendUint64(dst, r.FirstHash), r.LastHash), r.Secret[:]...)
}

func readSecretRange(reader *codec.Reader) SecretRange {
	decoded := SecretRange{FirstHash: reader.Uint64(), LastHash: reader.Uint64()}
	if copy(decoded.Secret[:], reader.Take(len(decoded.Secret))); decoded.FirstHash > decoded.LastHash {
		reader.Fail()
	}
	return decoded
}

type secretRanges []SecretRange

// findIndex returns that of the first range that does not end below keyHash.
func (r secretRanges) findIndex(keyHash uint64) int {
	return sort.Search(len(r), func(index int) bool { return r[index].LastHash >= keyHash })
}

// findSecret returns nil for a key without one.
func (r secretRanges) findSecret(keyHash uint64) *Secret {
	if index := r.findIndex(keyHash); index < len(r) && r[index].FirstHash <= keyHash {
		return &r[index].Secret
	}
	return nil
}

// listGaps returns the parts of added that r does not cover.
func (r secretRanges) listGaps(added SecretRange) (gaps []SecretRange) {
	for _, existing := range r[r.findIndex(added.FirstHash):] {
		if existing.FirstHash > added.FirstHash {
			gaps = append(gaps, SecretRange{added.FirstHash, min(existing.FirstHash-1, added.LastHash), added.Secret})
		}
		if existing.LastHash >= added.LastHash {
			return gaps
		}
		added.FirstHash = existing.LastHash + 1
	}
	return append(gaps, added)
}

// NeedsSecret reports whether a key of candidate has no secret.
func (s *Store) NeedsSecret(candidate SecretRange) bool {
	return len(s.secrets.listGaps(candidate)) > 0
}

func (s *Store) hasSecrets() bool { return len(s.secrets) > 0 }

// HasSecrets reports that the view's records need protocol version 4.
func (s *View) HasSecrets() bool { return len(s.secrets) > 0 }

func (s *Store) addSecret(added SecretRange) {
	for _, gap := range s.secrets.listGaps(added) {
		s.secrets = slices.Insert(slices.Clip(s.secrets), s.secrets.findIndex(gap.FirstHash), gap)
	}
	s.idempotency.transit = &s.transit
}

func (s *Store) clearSecrets() { s.secrets, s.idempotency.transit = nil, nil }

// readSecret adds a range from an entry or a section, unless it is malformed.
func (s *Store) readSecret(fields *codec.Reader) {
	if added := readSecretRange(fields); fields.Err() == nil {
		s.addSecret(added)
	}
}
