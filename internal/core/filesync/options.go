package filesync

// Options are a node's limits for the archive. They may differ between nodes. Start from DefaultOptions.
type Options struct {
	// TailBytes is the size at which a leader freezes a tail of outcomes. With 0 it freezes none of either kind.
	TailBytes int64
	// HistoryTailFactor times as much freezes a tail of history. A large one saves its records a merge.
	HistoryTailFactor int64
	// TailBudgetBytes is for the tails of all replicas of the node. Beyond it, the largest are frozen early.
	TailBudgetBytes int64
	// FilterBytes is the memory for the filters of all replicas of the node.
	FilterBytes int64
	// MergedFileBytes and TierRunCount are those of archive.MergePolicy, and also set historyfile.MergePolicy.
	MergedFileBytes int
	TierRunCount    int
	// CopyBytesPerSecond bounds the rate at which the node fetches old files. New files do not count.
	CopyBytesPerSecond int64
	// MergeBytesPerSecond bounds the rate at which it fetches the files of merges, which wait for a write quorum of copies.
	MergeBytesPerSecond int64
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		TailBytes:           1 << 20,
		HistoryTailFactor:   8,
		TailBudgetBytes:     256 << 20,
		FilterBytes:         1 << 30,
		MergedFileBytes:     16 << 20,
		TierRunCount:        16,
		CopyBytesPerSecond:  64 << 20,
		MergeBytesPerSecond: 64 << 20,
	}
}
