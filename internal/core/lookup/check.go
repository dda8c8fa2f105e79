package lookup

import (
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/quorum"
)

// Query asks for the records with some hashes in a shard's applied state.
type Query struct {
	Shard   quorum.ShardID
	Hashes  []uint64
	Catalog *archive.Catalog
	// Frozen is nil unless a tail waits for its file. A check covers it, and so stays current when that file is added.
	Frozen *outcome.FrozenTail
	// Earlier is a check of the same write, or the zero value. The tails that it covers are not searched again.
	Earlier command.Check
}

// GetLastTail returns the newest tail that the check of q covers.
func (q *Query) GetLastTail() uint64 {
	if q.Frozen != nil {
		return q.Frozen.Number
	}
	return q.Catalog.GetLastTail()
}

// Check returns the check of query if memory suffices for it. Otherwise it returns a search for StartSearch.
// query.Earlier must not cover query.GetLastTail.
func (n *Node) Check(query *Query) (command.Check, *Search) {
	n.counters.Checks++
	check := command.Check{LastTail: query.GetLastTail()}
	var reads []read
	for _, hash := range query.Hashes {
		if query.Frozen != nil {
			query.Frozen.VisitRecords(hash, check.AddRecord)
		}
		// A probe is three cache misses. In a loop of their own, those of several filters overlap.
		for _, listed := range n.listCandidates(query, hash) {
			if !listed.hasFilter || listed.filter.MayContain(hash) {
				reads = append(reads, read{file: listed.file, hash: hash})
			}
		}
	}
	if len(reads) == 0 {
		appendRecords(&check, query.Earlier)
		return check, nil
	}
	search := &Search{shard: query.Shard, newer: check, reads: reads}
	appendRecords(&search.older, query.Earlier)
	return command.Check{}, search
}

// candidate is a file whose extent has the hash of a check.
type candidate struct {
	file      *archive.Descriptor
	filter    archive.Filter
	hasFilter bool
}

// listCandidates returns the files that query.Earlier does not cover, newest first. They are valid until the next call.
func (n *Node) listCandidates(query *Query, hash uint64) []candidate {
	shard := n.filters.findShard(query.Shard)
	n.candidates = n.candidates[:0]
	for file := range query.Catalog.ListFiles(archive.Range{First: hash, Last: hash}) {
		// A merged file can have both searched and newer tails. Its repeats of earlier records are harmless.
		if file.Tails.Last <= query.Earlier.LastTail {
			break
		}
		filter, hasFilter := shard.findFilter(file)
		n.candidates = append(n.candidates, candidate{file: file, filter: filter, hasFilter: hasFilter})
	}
	return n.candidates
}

// appendRecords copies the records of source, which must be older than those of dst.
func appendRecords(dst *command.Check, source command.Check) {
	for record := range source.IterateRecords {
		dst.AddRecord(record)
	}
}

// read is the lookup of one hash in one file.
type read struct {
	file *archive.Descriptor
	hash uint64
	// isDone means that found has all records of the file with hash. Otherwise it has none.
	isDone bool
	found  command.Check
}
