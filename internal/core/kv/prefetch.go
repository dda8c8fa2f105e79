package kv

// An entry reads about ten cache lines that no recent entry has used, in chains of up to four: its key, the records of
// its identity, and its link. So entries are decoded in batches, and each step of every chain is prefetched for a whole
// batch before the next step needs it. Prefetching changes no state. journal/apply-cost.md has the gain.

import (
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
)

// entry is a log entry with what has been derived from it so far.
type entry struct {
	encoded      []byte
	keyHash      uint64
	request      command.Command
	isWellFormed bool
	// identityHash is zero unless the entry was prefetched.
	identityHash outcome.IdentityHash
}

func (e *entry) decode(encoded []byte, keyHash uint64) {
	e.encoded = encoded
	e.keyHash = keyHash
	e.isWellFormed = e.request.Decode(encoded) == nil && !e.request.Kind.IsRead()
}

type queuedEntry struct {
	entry
	store       *Store
	link        payment.LinkEnd
	postingHash uint64
	// index is used only by an Applier.
	index uint64
}

// Prefetcher loads what upcoming calls of Read and Apply need, in any mix of stores. It must run on the goroutine that
// owns them. The zero value is ready for use.
type Prefetcher struct {
	keys keys.Prefetcher
	// entries[count:] are zero.
	entries [keys.PrefetchBatchSize]queuedEntry
	count   int
}

// AddKey queues the key of a read.
func (p *Prefetcher) AddKey(store *Store, keyHash uint64) { p.keys.AddKey(store.keys, keyHash) }

// AddEntry queues the arguments of an Apply, and calls Flush if the batch is full.
func (p *Prefetcher) AddEntry(store *Store, encoded []byte, keyHash uint64) {
	p.queueEntry(store, encoded, keyHash)
	if p.count == len(p.entries) {
		p.Flush()
	}
}

// queueEntry prefetches the first step of each chain.
func (p *Prefetcher) queueEntry(store *Store, encoded []byte, keyHash uint64) *queuedEntry {
	queued := &p.entries[p.count]
	p.count++
	queued.store = store
	queued.decode(encoded, keyHash)
	request := &queued.request
	if !queued.isWellFormed || len(request.Key) == 0 {
		return queued
	}
	queued.link = payment.FindLinkEnd(request)
	store.payments.PrefetchLinkEnd(queued.link)
	queued.postingHash = store.payments.GetLedger().PrefetchPostingIndex(request, keyHash)
	if request.Kind.HasOwnIdentity() {
		queued.identityHash = store.outcomes.PrefetchIdentity(request, keyHash)
	}
	p.keys.AddKey(store.keys, keyHash)
	return queued
}

// Flush prefetches the remaining steps, and empties the batch.
func (p *Prefetcher) Flush() {
	p.finishChains()
	p.clearEntries()
}

func (p *Prefetcher) finishChains() {
	for index := range p.count {
		queued := &p.entries[index]
		queued.store.payments.PrefetchLinkArray(queued.link)
		queued.store.payments.GetLedger().PrefetchPosting(queued.postingHash)
		queued.store.outcomes.PrefetchRecords(&queued.request, queued.identityHash)
	}
	p.keys.Flush()
}

func (p *Prefetcher) clearEntries() {
	clear(p.entries[:p.count])
	p.count = 0
}

// Applier applies entries whose results nobody needs, and decodes each only once. The zero value is ready for use.
type Applier struct {
	prefetcher Prefetcher
	result     command.Result
}

// AddEntry calls store.Apply with the other arguments, at the next Flush or before.
func (a *Applier) AddEntry(store *Store, index uint64, encoded []byte, keyHash uint64) {
	a.prefetcher.queueEntry(store, encoded, keyHash).index = index
	if a.prefetcher.count == len(a.prefetcher.entries) {
		a.Flush()
	}
}

// Flush applies the queued entries in their order.
func (a *Applier) Flush() {
	a.prefetcher.finishChains()
	for index := range a.prefetcher.count {
		queued := &a.prefetcher.entries[index]
		queued.store.applyEntry(queued.index, &queued.entry, &a.result)
	}
	a.prefetcher.clearEntries()
}

// PrefetchStates prefetches the fields that an entry reads whatever its key is.
func (s *Store) PrefetchStates() {
	prefetch.Value(s.keys)
	prefetch.Value(s.outcomes)
	prefetch.Value(s.payments)
}
