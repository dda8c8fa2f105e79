package replica

import (
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// Image is a replica's durable state, rebuilt from its log records.
type Image struct {
	// CheckpointID names the checkpoint to pass to Restore; 0 if there is none.
	CheckpointID uint64
	// CheckpointIndex is the applied index of that checkpoint.
	CheckpointIndex uint64
	baseBatch       uint64
	base            Base
	state           hardState
	log             entryLog
	commitIndex     uint64
	// oldCommitIndex is commitIndex at the last ApplyOldEntries.
	oldCommitIndex uint64
	shutdown       shutdown
	intent         shutdownIntent
}

// ReplayRecords applies the records of one batch to images. Records that precede
// a shard's base record are obsolete, and are skipped.
func ReplayRecords(images map[quorum.ShardID]*Image, sequence uint64, reader *codec.Reader) error {
	for reader.Len() > 0 {
		kind, shard := recordKind(reader.Byte()), readShardID(reader)
		image := images[shard]
		switch kind {
		case baseRecord:
			image = &Image{baseBatch: sequence, CheckpointID: reader.Uint64(), base: readBase(reader), state: readHardState(reader)}
			image.log = entryLog{base: image.base.Position, last: image.base.Position}
			image.CheckpointIndex = image.base.Position.Index
			images[shard] = image
		case stateRecord:
			if state := readHardState(reader); image != nil {
				image.state = state
			}
		case entriesRecord:
			after, commitIndex, entries := reader.Uvarint(), reader.Uvarint(), reader.Bytes()
			if image != nil && !image.replayEntries(after, commitIndex, entries) {
				reader.Fail()
			}
		case incarnationsRecord:
			if incarnations := readIncarnationList(reader); image != nil {
				image.base.incarnations = incarnations
			}
		case shutdownRecord:
			decoded := readShutdown(reader)
			if image != nil {
				image.shutdown = decoded
			}
		case shutdownIntentRecord:
			witnesses := readWitnesses(reader)
			if image != nil {
				image.intent.witnesses = witnesses
			}
		default:
			reader.Fail()
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("log batch %d: %w", sequence, err)
	}
	return nil
}

func (i *Image) replayEntries(after, commitIndex uint64, entries []byte) bool {
	if after < max(i.log.base.Index, i.commitIndex, i.oldCommitIndex) || after > i.log.last.Index || !checkEntries(entries) {
		return false
	}
	i.log.truncateAfter(after)
	for reader := codec.NewReader(entries); reader.Len() > 0; {
		i.log.append(readEntry(&reader))
	}
	i.commitIndex = commitIndex
	return commitIndex <= i.log.last.Index
}

// Restore returns the replica with its committed entries unapplied. If its checkpoint could not be read,
// only the term and the tombstone remain. It uses no node until Attach, so calls for different shards may run in parallel.
func (i *Image) Restore(application Application, shard quorum.ShardID, hasCheckpoint bool) *Replica {
	r := &Replica{env: &Env{}, application: application, shard: shard, log: Log{shard: shard}, state: i.state}
	r.disk.shutdown, r.disk.intent = i.shutdown, i.intent
	if !hasCheckpoint {
		r.state.Lost = true
		r.loadBase(Base{})
		return r
	}
	r.loadBase(i.base)
	r.disk.baseBatch, r.log.entryLog = i.baseBatch, i.log
	for index := r.log.base.Index + 1; index <= r.log.last.Index; index++ {
		r.trackConfig(r.log.getEntry(index), index)
		r.trackIncarnation(r.log.getEntry(index), index)
	}
	r.log.commitThrough(i.commitIndex)
	r.disk.savedIndex, r.disk.savedCommit = r.log.last.Index, r.log.commitIndex
	return r
}

// Attach makes a restored replica, recovering, part of the node that owns env.
func (r *Replica) Attach(env *Env) {
	r.env = env
	env.addReplica(r)
	r.beginRecovery()
	r.activateConfig()
	if r.disk.baseBatch == 0 {
		r.saveState() // replaces the base whose checkpoint is unreadable
	}
}
