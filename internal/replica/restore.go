package replica

import (
	"fmt"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/quorum"
)

// Image is a replica's durable state, rebuilt from its log records.
type Image struct {
	// CheckpointID names the checkpoint to pass to Restore; 0 if there is none.
	CheckpointID uint64
	baseBatch    uint64
	base         Base
	state        hardState
	log          entryLog
	commitIndex  uint64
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
	if after < max(i.log.base.Index, i.commitIndex) || after > i.log.last.Index || !checkEntries(entries) {
		return false
	}
	i.log.truncateAfter(after)
	for reader := codec.NewReader(entries); reader.Len() > 0; {
		i.log.append(readEntry(&reader))
	}
	i.commitIndex = commitIndex
	return commitIndex <= i.log.last.Index
}

// Restored is a replica that is not yet attached to a node.
type Restored struct {
	replica *Replica
	// discarded is true if the checkpoint was unreadable, so that only the term and tombstone remain.
	discarded bool
}

// Restore applies the image's committed entries to checkpoint, which is nil if it
// could not be read. Calls for different shards may run in parallel.
func (i *Image) Restore(shard quorum.ShardID, checkpoint *Checkpoint) Restored {
	r := &Replica{env: &Env{}, shard: shard, state: i.state}
	r.baseBatch = i.baseBatch
	if checkpoint == nil {
		r.state.Lost = true
		r.loadBase(Base{}, Checkpoint{})
		return Restored{replica: r, discarded: true}
	}
	r.loadBase(i.base, *checkpoint)
	r.checkpointID, r.checkpointIndex, r.checkpointBytes = checkpoint.ID, i.base.Position.Index, checkpoint.SizeBytes
	r.log = i.log
	for index := r.log.base.Index + 1; index <= r.log.last.Index; index++ {
		r.trackConfig(r.log.getEntry(index), index)
	}
	r.commitIndex = max(r.commitIndex, i.commitIndex)
	r.savedIndex, r.savedCommit = r.log.last.Index, r.commitIndex
	r.applyEntries()
	return Restored{replica: r}
}

// Attach returns the replica, recovering, as part of the node that owns env.
func (restored Restored) Attach(env *Env) *Replica {
	r := restored.replica
	r.env = env
	r.beginRecovery()
	r.activateConfig()
	if restored.discarded {
		r.saveBase(Base{}, Checkpoint{})
	}
	return r
}
