// Package secret has the keys of a shard's hash functions.
//
// From protocol version 4, identities, fingerprints and tombstones are hashed with a secret, so that nobody can choose keys or
// arguments that collide. Each shard's leader logs one. A restore can merge and split shards, so a secret belongs to a range of key hashes.
//
// Invariants:
//   - The ranges are sorted and disjoint. A key's secret never changes, except at the start of a restore.
//   - The slice of ranges is replaced and never modified, so a view shares it.
package secret

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/dchest/siphash"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// Secret is a SipHash key.
type Secret [16]byte

func (s *Secret) HashBytes(data []byte) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(s[:]), binary.LittleEndian.Uint64(s[8:]), data)
}

// Range is the secret of the keys whose hashes are from FirstHash through LastHash.
type Range struct {
	FirstHash, LastHash uint64
	Secret              Secret
}

// BuildCommand returns the command that gives the secret to each key of r that has none.
func (r Range) BuildCommand() command.Command {
	return command.Command{Kind: command.SetSecret, Value: r.appendTo(nil)}
}

func (r Range) appendTo(dst []byte) []byte {
	return append(codec.AppendUint64(codec.AppendUint64(dst, r.FirstHash), r.LastHash), r.Secret[:]...)
}

func ReadRange(reader *codec.Reader) Range {
	decoded := Range{FirstHash: reader.Uint64(), LastHash: reader.Uint64()}
	if copy(decoded.Secret[:], reader.Take(len(decoded.Secret))); decoded.FirstHash > decoded.LastHash {
		reader.Fail()
	}
	return decoded
}

// Ranges has the secrets of one shard.
type Ranges []Range

// findIndex returns that of the first range that does not end below keyHash.
func (r Ranges) findIndex(keyHash uint64) int {
	return sort.Search(len(r), func(index int) bool { return r[index].LastHash >= keyHash })
}

// FindSecret returns nil for a key without one.
func (r Ranges) FindSecret(keyHash uint64) *Secret {
	if index := r.findIndex(keyHash); index < len(r) && r[index].FirstHash <= keyHash {
		return &r[index].Secret
	}
	return nil
}

// ListGaps returns the parts of added that r does not cover.
func (r Ranges) ListGaps(added Range) (gaps []Range) {
	for _, existing := range r[r.findIndex(added.FirstHash):] {
		if existing.FirstHash > added.FirstHash {
			gaps = append(gaps, Range{added.FirstHash, min(existing.FirstHash-1, added.LastHash), added.Secret})
		}
		if existing.LastHash >= added.LastHash {
			return gaps
		}
		added.FirstHash = existing.LastHash + 1
	}
	return append(gaps, added)
}

// AddRange gives the secret of added to each of its keys that has none.
func (r *Ranges) AddRange(added Range) {
	for _, gap := range r.ListGaps(added) {
		*r = slices.Insert(slices.Clip(*r), r.findIndex(gap.FirstHash), gap)
	}
}

// LoadRange adds a range from an entry, a section or a backup record, unless it is malformed.
func (r *Ranges) LoadRange(fields *codec.Reader) {
	added := ReadRange(fields)
	if fields.Err() == nil {
		r.AddRange(added)
	}
}

// IsEmpty reports that no key has a secret.
func (r Ranges) IsEmpty() bool { return len(r) == 0 }

// YieldSections yields one section for each range.
func (r Ranges) YieldSections(yield stateformat.YieldSection) bool {
	for _, current := range r {
		if !yield(stateformat.SecretSection, current.appendTo(nil)) {
			return false
		}
	}
	return true
}

// YieldRecords yields one backup record for each range, and returns false once yield has.
func (r Ranges) YieldRecords(yield func(stateformat.Record) bool) bool {
	for _, current := range r {
		if !yield(stateformat.Record{Encoded: current.appendTo([]byte{byte(stateformat.SecretRecord)}), KeyHash: current.FirstHash}) {
			return false
		}
	}
	return true
}
