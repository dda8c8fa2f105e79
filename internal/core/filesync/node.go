package filesync

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// Host is what the package needs from its engine.
type Host interface {
	// StartArchiveJob and FetchArchiveFile are those of engine.Host.
	StartArchiveJob(job *Job)
	FetchArchiveFile(fetch *Fetch)
	// GetBootID returns the boot ID in a peer's latest frame, or 0. Shard.NotePeerRestart follows each change.
	GetBootID(node quorum.NodeID) uint64
	// OfferFilter passes the filter of a file that an AddFile is about to list.
	OfferFilter(name archive.Name, filter archive.Filter)
	// WakeShard makes the next tick visit a shard, which it attaches if the node has none.
	// It returns nil if the shard cannot exist.
	WakeShard(id quorum.ShardID) *Shard
}

// budgetInterval paces the choice of the tails to freeze while the node is over its budget.
const budgetInterval = 100 * time.Millisecond

// Node is the state that the shards of a node share. The zero value does nothing.
type Node struct {
	env     *replica.Env
	host    Host
	options Options
	shards  []*Shard

	// The shards do nothing until isListed, which means that their inventories have the files on the disk.
	isListingStarted, isListed bool
	// These are sums over shards. outcomeBytes is the part of listedBytes that has filters, and archivingCount counts
	// the shards that list such a file.
	tailBytes, listedBytes, outcomeBytes int64
	archivingCount                       int
	budgetAt                             time.Duration
	// frozenBytes is the sum of the frozen tails, which tailBytes omits.
	frozenBytes int64
	// freeDiskBytes is the latest argument of SetFreeDiskBytes.
	freeDiskBytes int64

	pacing   [laneCount]taskPacer
	building [laneCount]int
	fetches  fetchLimiter
	// isDeleting, isVerifying and isCheckingMerge are true while such a job runs.
	isDeleting, isVerifying, isCheckingMerge bool
	// deleteAt delays the next deletion after a failed one.
	deleteAt time.Duration
}

// Init precedes the first Shard.Attach.
func (n *Node) Init(env *replica.Env, host Host, options Options) {
	n.env = env
	n.host = host
	n.options = options
	n.freeDiskBytes = math.MaxInt64
}

// SetFreeDiskBytes reports the data that the node can add to its disk before it refuses new data.
func (n *Node) SetFreeDiskBytes(freeBytes int64) { n.freeDiskBytes = freeBytes }

// MeasureRoomBytes returns the size of the further files that the node can fetch, after those that it already awaits.
// The files of a former member count as room: they are deleted, or else spare the fetches at its return.
func (n *Node) MeasureRoomBytes() int64 {
	// The limit leaves room for the sums.
	roomBytes := min(n.freeDiskBytes, math.MaxInt64/2) - n.listedBytes/diskReserveDivisor
	for _, attached := range n.shards {
		switch {
		case !attached.hasState():
			roomBytes += attached.inventory.storedBytes
		case attached.needsOldFiles():
			roomBytes -= attached.inventory.missingBytes
		}
	}
	return max(roomBytes, 0)
}

// GetListedBytes returns the size of the catalogs of all replicas.
func (n *Node) GetListedBytes() int64 { return n.listedBytes }

// GetTailBytes returns the size of the tails of all replicas, without the frozen ones.
func (n *Node) GetTailBytes() int64 { return n.tailBytes }

// GetUnarchivedBytes returns the size of the tails of all replicas, with the frozen ones.
func (n *Node) GetUnarchivedBytes() int64 { return n.tailBytes + n.frozenBytes }

// Tick does the periodic work that concerns no single shard.
func (n *Node) Tick() {
	if !n.isListingStarted && n.env.ProtocolVersion >= protocol.Version5 {
		n.listFiles()
	}
	if n.tailBytes > n.options.TailBudgetBytes && n.env.Now >= n.budgetAt {
		n.budgetAt = n.env.Now + budgetInterval
		n.requestFreezes()
	}
}

// requestFreezes asks the leaders to freeze the largest tails, until the rest fit the budget. Any margin would
// freeze many at once, and their files would delay the log's flushes on every member.
// A tail that cannot be frozen counts as gone, so it does not turn the other shards' tails into tiny files.
func (n *Node) requestFreezes() {
	type candidate struct {
		shard     *Shard
		kind      archive.Kind
		tailBytes int64
	}
	// A busy node does this at every budgetInterval. The tails up to an even share fit the budget together.
	shareBytes := n.options.TailBudgetBytes / int64(len(n.shards)*int(archive.KindCount))
	largestFirst := make([]candidate, 0, len(n.shards))
	for _, attached := range n.shards {
		for kind := range archive.KindCount {
			tailBytes := attached.state.getTails(kind).tailBytes
			if tailBytes > shareBytes {
				largestFirst = append(largestFirst, candidate{attached, kind, tailBytes})
			}
		}
	}
	slices.SortFunc(largestFirst, func(left, right candidate) int { return cmp.Compare(right.tailBytes, left.tailBytes) })
	remainingBytes := n.tailBytes
	for _, large := range largestFirst {
		if remainingBytes <= n.options.TailBudgetBytes {
			break
		}
		remainingBytes -= large.tailBytes
		large.shard.freezeTails[large.kind] = large.shard.state.getTails(large.kind).nextNumber
		n.host.WakeShard(large.shard.replica.GetShard())
	}
}

// countInventory adds a replica's listed files to the node's sums, or with the sign -1 subtracts them.
func (n *Node) countInventory(counted *inventory, sign int) {
	n.listedBytes += int64(sign) * counted.listedBytes
	n.outcomeBytes += int64(sign) * counted.kindBytes[archive.OutcomeKind]
	if counted.kindBytes[archive.OutcomeKind] > 0 {
		n.archivingCount += sign
	}
}

// GetFilterShareBytes returns the shard's part of Options.FilterBytes. Half of that memory is divided evenly, and half
// by the size of the catalogs. The merges keep the filters of the young runs within it.
func (s *Shard) GetFilterShareBytes() int64 {
	n := s.node
	outcomeBytes := s.inventory.kindBytes[archive.OutcomeKind]
	if outcomeBytes == 0 {
		return 0
	}
	share := (1/float64(n.archivingCount) + float64(outcomeBytes)/float64(n.outcomeBytes)) / 2
	return int64(share * float64(n.options.FilterBytes))
}
