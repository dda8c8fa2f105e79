package shard

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/replica"
)

// ApplyOldEntries moves the old entries of image into the store of its checkpoint, during the replay and before Restore.
// If checkpoint is nil, because it could not be read, the entries are useless and only dropped.
func ApplyOldEntries(image *replica.Image, checkpoint *Checkpoint) {
	if checkpoint == nil {
		image.ApplyOldEntries(func(uint64, []byte) bool { return true })
		return
	}
	if checkpoint.Store == nil {
		checkpoint.Store = kv.NewStore()
	}
	var decoded command.Command
	var result command.Result
	store := checkpoint.Store
	initialBytes := store.CountDataBytes()
	image.ApplyOldEntries(func(index uint64, payload []byte) bool {
		if decoded.Decode(payload) != nil {
			return false // countApplicable halts the replica at this entry
		}
		store.Apply(index, payload, command.HashKey(decoded.Key), &result)
		return true
	})
	store.ReleaseSavepoints() // they would keep a copy of every page that changes
	checkpoint.addedDataBytes += store.CountDataBytes() - initialBytes
}
