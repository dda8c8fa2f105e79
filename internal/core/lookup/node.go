// Package lookup finds the records of a write's identity in its shard's archive, so that the leader can attach them
// to the log entry as a command.Check. It does no I/O and reads no clock.
//
// A check probes the filters in memory, which for most new writes exclude every file. Each remaining file costs one
// read, which any node that has the file can do: files are immutable and named by their content, so the result of a
// read depends on no node's log or catalog.
//
// Invariant: a check is complete only once each of its reads has succeeded somewhere. A read that failed, or that
// nobody answered, never counts as one that found nothing.
package lookup

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// never is the time of a timer that is not set.
const never time.Duration = math.MaxInt64

// Host is what a Node needs from its engine. No method calls back into the Node.
type Host interface {
	// GetTime returns the monotonic time of the iteration.
	GetTime() time.Duration
	StartArchiveJob(job *filesync.Job)
	FetchArchiveFile(fetch *filesync.Fetch)
	// Send may lose message, which it borrows for the call.
	Send(to quorum.NodeID, message *replica.Message)
	GetHealth(node quorum.NodeID) shardpolicy.Health
	ListMembers(shard quorum.ShardID) []quorum.NodeID
	// GetFilterShareBytes is that of filesync.Shard.
	GetFilterShareBytes(shard quorum.ShardID) int64
	// HasFile reports that the local copy is believed to be intact. It only decides which disk is tried first.
	HasFile(key archive.Key) bool
	// MayBeLost is that of filesync.Shard.
	MayBeLost(key archive.Key) bool
	// NoteDamage reports a local copy that is damaged or missing. The catalog may no longer have the file.
	NoteDamage(key archive.Key)
	// MarkDirty follows the end of a search, which is an input to its shard.
	MarkDirty(shard quorum.ShardID)
}

// Counters count events since the node started.
type Counters struct {
	// Checks counts those of the writes to shards that have an archive, and Searches those that needed a read.
	Checks, Searches uint64
	// DiskReads counts the lookups in local files, also those for peers.
	DiskReads uint64
	// PeerChecks counts the requests to peers.
	PeerChecks uint64
	// FailedChecks counts the searches that ended without a result, or could not start.
	FailedChecks uint64
	// Rechecks counts the entries that were refused for a stale check.
	Rechecks uint64
}

// Status is a copy of a Node's state.
type Status struct {
	Counters
	PendingChecks int
	// FilterBytes are in memory, and LoadingFilterBytes will be. AllFilterBytes would suffice for every file.
	FilterBytes, LoadingFilterBytes, AllFilterBytes int64
}

// Node has the filters and the searches of all shards of one node. It is not safe for concurrent use.
type Node struct {
	self     quorum.NodeID
	host     Host
	counters Counters
	filters  filterCache
	loader   filterLoader
	disk     diskQueue
	searchSet
	// sources has an element for each node, this one included, that has been asked to read.
	sources map[quorum.NodeID]*source
	// candidates and payload are reused, so that a check without a read allocates nothing.
	candidates []candidate
	payload    []byte
}

// Init makes n keep up to filterBytes of filters. bootID separates its searches from those of an earlier process.
// Without it, n serves only shards that have no archive.
func (n *Node) Init(self quorum.NodeID, bootID uint64, filterBytes int64, host Host) {
	*n = Node{
		self:      self,
		host:      host,
		filters:   filterCache{limitBytes: filterBytes},
		searchSet: searchSet{lastID: bootID >> 1, dueAt: never, pendingCounts: map[quorum.ShardID]int{}},
		sources:   map[quorum.NodeID]*source{},
	}
}

// SetCatalog tells the node which files a replica has now. It takes constant time unless catalog has changed.
func (n *Node) SetCatalog(shard quorum.ShardID, catalog *archive.Catalog) {
	n.filters.setCatalog(shard, catalog)
}

// Flush starts the jobs and fetches that the iteration has made necessary. It returns the time at which RunTimers
// has work.
func (n *Node) Flush() (dueAt time.Duration) {
	n.startReadJobs()
	if n.filters.hasChanged {
		n.candidates = nil // they would keep evicted filters in memory
		n.filters.rebalance(n.host)
		n.loader.scanAt = 0
	}
	n.startFilterLoads()
	return n.dueAt
}

// CountRecheck counts an entry that was refused for a stale check.
func (n *Node) CountRecheck() { n.counters.Rechecks++ }

// GetStatus returns the state of the node.
func (n *Node) GetStatus() Status {
	status := Status{Counters: n.counters, PendingChecks: len(n.searches)}
	for _, shard := range n.filters.shardList {
		status.AllFilterBytes += shard.totalBytes
		for _, filter := range shard.filters {
			status.FilterBytes += int64(filter.GetMemoryBytes())
		}
		for _, file := range shard.missing {
			status.LoadingFilterBytes += file.BoundFilterBytes()
		}
	}
	return status
}
