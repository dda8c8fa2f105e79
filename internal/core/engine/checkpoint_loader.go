package engine

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/core/stateformat"
	"bunting.example/wqkv/internal/daemon/storage"
)

// checkpointLoader reads the checkpoint of each image once. During the replay an image can name one that is
// already deleted; a later base record then replaces that image, so only the last one's result counts.
type checkpointLoader struct {
	store       storage.Store
	parallelism int
	loaded      map[quorum.ShardID]*loadedCheckpoint
}

// loadedCheckpoint is the result of readCheckpoint for image.
type loadedCheckpoint struct {
	image      *replica.Image
	checkpoint *shard.Checkpoint
	err        error
}

// visitImages calls visit for each image, in parallel.
func (l *checkpointLoader) visitImages(images map[quorum.ShardID]*replica.Image, visit func(quorum.ShardID, *loadedCheckpoint)) {
	maps.DeleteFunc(l.loaded, func(id quorum.ShardID, loaded *loadedCheckpoint) bool { return loaded.image != images[id] })
	var group errgroup.Group
	group.SetLimit(l.parallelism)
	for _, id := range slices.Sorted(maps.Keys(images)) {
		loaded, isLoaded := l.loaded[id]
		if !isLoaded {
			loaded = &loadedCheckpoint{image: images[id]}
			l.loaded[id] = loaded
		}
		group.Go(func() error {
			if !isLoaded {
				loaded.checkpoint, loaded.err = readCheckpoint(l.store, loaded.image.CheckpointID)
			}
			visit(id, loaded)
			return nil
		})
	}
	_ = group.Wait() // no task fails
}

// readCheckpoint returns nil, and no error, for a checkpoint that is corrupt or missing.
func readCheckpoint(store storage.Store, id uint64) (*shard.Checkpoint, error) {
	checkpoint := &shard.Checkpoint{ID: id}
	if id == 0 {
		return checkpoint, nil
	}
	var err error
	checkpoint.SizeBytes, err = store.ReadCheckpoint(id, func(input io.Reader) (err error) {
		checkpoint.Store, err = kv.ReadStore(input)
		return err
	})
	switch {
	case errors.Is(err, storage.ErrCorrupt) || errors.Is(err, stateformat.ErrCorrupt):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read checkpoint %016x: %w", id, err)
	}
	return checkpoint, nil
}
