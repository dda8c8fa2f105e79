package keys

import (
	"bunting.example/wqkv/internal/base/prefetch"
)

const (
	// PrefetchBatchSize is the number of keys whose cache misses a Prefetcher overlaps.
	PrefetchBatchSize = 32
	// typicalRecordBytes covers a balance, which may straddle two cache lines.
	typicalRecordBytes = 36
)

// Prefetcher loads the keys of upcoming Read and Apply calls into the CPU cache.
// One lookup is a chain of dependent cache misses (directory, slot, record). A
// Prefetcher runs each step for a whole batch, in any mix of stores, so that the
// misses overlap; journal/state-machine.md has the gain. It changes no state, and
// must run on the goroutine that owns the stores. The zero value is ready for use.
type Prefetcher struct {
	targets [PrefetchBatchSize]prefetchTarget
	count   int
}

type prefetchTarget struct {
	table *keyTable
	hash  uint64
	// estimate is an index of the directory.
	estimate int
	page     *page
}

// AddKey queues the key with keyHash, and calls Flush if the batch is full.
func (p *Prefetcher) AddKey(state *State, keyHash uint64) {
	p.targets[p.count] = prefetchTarget{table: &state.table, hash: keyHash, estimate: 1}
	if p.count++; p.count == len(p.targets) {
		p.Flush()
	}
}

// Flush loads the queued keys.
func (p *Prefetcher) Flush() {
	// findPage repeats these two steps from the cache; its mispredicted branches would keep their misses from overlapping.
	for range 2 {
		for index := range p.count {
			if target := &p.targets[index]; len(target.table.pages) >= 3 {
				target.estimate = target.table.interpolatePage(target.estimate, target.hash)
				prefetch.Slice(target.table.lowerBounds[target.estimate-1 : target.estimate+2])
				prefetch.Value(&target.table.pages[target.estimate])
			}
		}
	}
	targets := p.targets[:0]
	for _, target := range p.targets[:p.count] {
		if len(target.table.pages) > 0 {
			target.page = &target.table.pages[target.table.findPage(target.hash)]
			targets = append(targets, target)
		}
	}
	for index := range targets {
		prefetch.Value(&targets[index].page.data[4*(targets[index].hash%slotCount)])
	}
	for _, target := range targets {
		target.page.prefetchCandidateRecord(target.hash)
	}
	clear(p.targets[:p.count])
	p.count = 0
}

// prefetchCandidateRecord starts loading the first record with the tag of hash.
func (p *page) prefetchCandidateRecord(hash uint64) {
	for slot := hash; ; slot++ {
		content := p.getSlot(int(slot % slotCount))
		if content == 0 || content&^offsetMask == getHashTag(hash) {
			offset := int(content & offsetMask)
			prefetch.Slice(p.data[offset:min(offset+typicalRecordBytes, len(p.data))])
			return
		}
	}
}
