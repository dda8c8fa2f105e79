package replica

import (
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/quorum"
)

// Log is a replica's entries and its progress through them. Only its own methods change the indexes, and they
// keep base.Index <= appliedIndex <= commitIndex <= last.Index. Its exported methods change nothing.
type Log struct {
	entryLog
	commitIndex, appliedIndex uint64
	// shard is for the messages of assertions.
	shard quorum.ShardID
	// isRetaining is true while the log counts in Env.retainingCount.
	isRetaining bool
}

// GetLog returns the replica's log, which is valid as long as the replica.
func (r *Replica) GetLog() *Log { return &r.log }

// GetAppliedIndex returns the last index that the application has taken.
func (l *Log) GetAppliedIndex() uint64 { return l.appliedIndex }

// GetCommitIndex returns the last index that is known to be committed.
func (l *Log) GetCommitIndex() uint64 { return l.commitIndex }

// GetLastIndex returns the index of the log's last entry.
func (l *Log) GetLastIndex() uint64 { return l.last.Index }

// GetCommand returns the payload of the unapplied entry at index, unless that is a no-op or a configuration. It is borrowed.
func (l *Log) GetCommand(index uint64) (payload []byte, isCommand bool) {
	found := l.getEntry(index)
	return found.payload, found.kind == commandEntry
}

func (l *Log) advanceApplied(index uint64) {
	if index < l.appliedIndex || index > l.commitIndex {
		invariant.Failf("shard %d: applying index %d, with applied index %d and commit index %d", l.shard, index, l.appliedIndex, l.commitIndex)
	}
	l.appliedIndex = index
}

// commitThrough raises the commit index.
func (l *Log) commitThrough(index uint64) {
	if index > l.last.Index {
		invariant.Failf("shard %d: committing index %d, after the last index %d", l.shard, index, l.last.Index)
	}
	l.commitIndex = max(l.commitIndex, index)
}

// findIndexRetaining returns the first index after which the entries take at most sizeBytes.
func (l *Log) findIndexRetaining(sizeBytes int) uint64 {
	if len(l.data) <= sizeBytes {
		return 0
	}
	return l.findIndexAtOffset(len(l.data) - sizeBytes)
}

func (l *Log) setRetaining(env *Env, isRetaining bool) {
	if isRetaining && !l.isRetaining {
		env.retainingCount++
	} else if !isRetaining && l.isRetaining {
		env.retainingCount--
	}
	l.isRetaining = isRetaining
}

// reset discards all entries, and continues after base.
func (l *Log) reset(env *Env, base Position) {
	l.setRetaining(env, false)
	*l = Log{entryLog: entryLog{base: base, last: base}, commitIndex: base.Index, appliedIndex: base.Index, shard: l.shard}
}

func (l *Log) truncateAfter(index uint64) {
	if index < l.commitIndex {
		invariant.Failf("shard %d: truncating after index %d, with commit index %d", l.shard, index, l.commitIndex)
	}
	l.entryLog.truncateAfter(index)
}
