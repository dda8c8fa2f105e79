package lookup

// All shards of a node share one limit. Each has a share of it, which its merges keep the young runs within. What a
// shard does not need of its share goes to the others, in proportion to theirs. Each shard keeps the filters of its
// newest files: they are the smallest runs, and every run without a filter costs a check one read.
// The filter of a file that may be lost comes before them. It cannot be loaded again, and without it no check passes.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// filterCache decides which filters are in memory.
//
// Invariant: the chosenBytes of all shards together are at most limitBytes.
type filterCache struct {
	limitBytes int64
	// shardsByID is sparse. shardList has its elements that are not nil.
	shardsByID, shardList []*shardFilters
	// hasChanged means that some catalog has changed since the last rebalance.
	hasChanged bool
	offered    offeredFilters
}

// shardFilters is one shard's part of the cache.
type shardFilters struct {
	id      quorum.ShardID
	catalog archive.Catalog
	// totalBytes is the size of the filters of all files of catalog.
	totalBytes int64
	// shareBytes is positive, and as of the last rebalance.
	shareBytes int64
	// filters and missing together are the chosen files. missing is in the order of loading.
	// Catalogs share their descriptors until a state copy, and a pointer is a much faster key than a name.
	filters map[*archive.Descriptor]archive.Filter
	missing []*archive.Descriptor
	// The choice is the same for any allowance from chosenBytes to below nextBytes, which is 0 after a change of catalog.
	chosenBytes, nextBytes int64
	// failureCount counts the failed loads since the last success. No load starts before retryAt.
	failureCount int
	retryAt      time.Duration
}

// findShard returns nil for a shard that has never had a file on this node.
func (c *filterCache) findShard(id quorum.ShardID) *shardFilters {
	if int(id) < len(c.shardsByID) {
		return c.shardsByID[id]
	}
	return nil
}

// findFilter reports false unless the filter of file, a descriptor of the shard's catalog, is in memory. s may be nil.
func (s *shardFilters) findFilter(file *archive.Descriptor) (filter archive.Filter, ok bool) {
	if s != nil {
		filter, ok = s.filters[file]
	}
	return filter, ok
}

// isExcluded reports that a filter in memory shows that the file with name has no record with hash. s may be nil.
func (s *shardFilters) isExcluded(name archive.Name, hash uint64) bool {
	if s == nil {
		return false
	}
	for file := range s.catalog.ListFiles(archive.Range{First: hash, Last: hash}) {
		if filter, ok := s.findFilter(file); ok && file.Name == name {
			return !filter.MayContain(hash)
		}
	}
	return false
}

func (c *filterCache) setCatalog(id quorum.ShardID, catalog *archive.Catalog) {
	shard := c.findShard(id)
	if shard == nil && catalog.GetLastTail() == 0 || shard != nil && shard.catalog.IsSame(catalog) {
		return
	}
	if shard == nil {
		shard = &shardFilters{id: id}
		c.shardsByID = append(c.shardsByID, make([]*shardFilters, max(int(id)+1-len(c.shardsByID), 0))...)
		c.shardsByID[id] = shard
		c.shardList = append(c.shardList, shard)
	}
	shard.catalog = *catalog
	shard.totalBytes = 0
	for file := range catalog.ListFiles(archive.AllHashes) {
		shard.totalBytes += file.BoundFilterBytes()
	}
	shard.nextBytes = 0
	shard.retryAt = 0
	c.hasChanged = true
}

// rebalance chooses the filters again. The shares count only relative to each other.
func (c *filterCache) rebalance(host Host) {
	c.hasChanged = false
	remainingBytes := c.limitBytes
	var remainingShares int64
	for _, shard := range c.shardList {
		shard.shareBytes = max(host.GetFilterShareBytes(shard.id), 1)
		remainingShares += shard.shareBytes
	}
	// The shards that leave a part of their share unused come first.
	byDemand := slices.SortedFunc(slices.Values(c.shardList), func(left, right *shardFilters) int {
		return cmp.Compare(left.getDemand(), right.getDemand())
	})
	for _, shard := range byDemand {
		allowanceBytes := int64(float64(remainingBytes) * (float64(shard.shareBytes) / float64(remainingShares)))
		if allowanceBytes < shard.chosenBytes || allowanceBytes >= shard.nextBytes {
			shard.chooseFilters(allowanceBytes, &c.offered, host)
		}
		if shard.chosenBytes > max(allowanceBytes, 0) {
			invariant.Failf("shard %d has chosen %d bytes of filters, and its allowance is %d", shard.id, shard.chosenBytes, allowanceBytes)
		}
		remainingBytes -= min(shard.totalBytes, allowanceBytes)
		remainingShares -= shard.shareBytes
	}
}

func (s *shardFilters) getDemand() float64 { return float64(s.totalBytes) / float64(s.shareBytes) }

// chooseFilters takes each file that still fits, and frees the filters of the others.
func (s *shardFilters) chooseFilters(allowanceBytes int64, offered *offeredFilters, host Host) {
	previous := s.filters
	s.filters = make(map[*archive.Descriptor]archive.Filter, len(previous))
	s.missing = nil
	s.chosenBytes = 0
	s.nextBytes = math.MaxInt64
	for _, file := range s.rankFiles(previous, allowanceBytes, host) {
		neededBytes := s.chosenBytes + file.BoundFilterBytes()
		if neededBytes > allowanceBytes {
			s.nextBytes = min(s.nextBytes, neededBytes)
			continue
		}
		s.chosenBytes = neededBytes
		if filter, ok := previous[file]; ok {
			s.filters[file] = filter
		} else if filter, ok := offered.takeFilter(file.Name); ok {
			s.filters[file] = filter
		} else {
			s.missing = append(s.missing, file)
		}
	}
}

// rankFiles returns the files of the catalog, newest first. Unless all fit allowanceBytes, the files that have
// a filter in loaded and may be lost precede the others.
func (s *shardFilters) rankFiles(loaded map[*archive.Descriptor]archive.Filter, allowanceBytes int64, host Host) []*archive.Descriptor {
	var lost, others []*archive.Descriptor
	for file := range s.catalog.ListFiles(archive.AllHashes) {
		_, isLoaded := loaded[file]
		if isLoaded && s.totalBytes > allowanceBytes && host.MayBeLost(archive.Key{Shard: s.id, Name: file.Name}) {
			lost = append(lost, file)
		} else {
			others = append(others, file)
		}
	}
	return slices.Insert(others, 0, lost...)
}

// takeMissing removes a file from missing. It reports false if the file is no longer chosen, or has its filter.
func (s *shardFilters) takeMissing(file *archive.Descriptor) bool {
	index := slices.Index(s.missing, file)
	if index >= 0 {
		s.missing = slices.Delete(s.missing, index, index+1)
	}
	return index >= 0
}
