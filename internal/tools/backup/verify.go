package backup

import (
	"context"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/bulk"
)

// Backup is a backup whose checksums have been verified.
type Backup struct {
	Manifest  *Manifest
	directory string
	progress  bulk.Progress
}

// Open reads the whole backup in directory and verifies every checksum.
func Open(ctx context.Context, directory string, progress bulk.Progress) (*Backup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	b := &Backup{Manifest: manifest, directory: directory, progress: progress}
	if err := b.visitParts(ctx, "verifying", func(*wqkvv1.ShardPart) error { return nil }); err != nil {
		return nil, err
	}
	return b, nil
}

// readParallelism spreads a restore over the new cluster's leaders: a shard file covers
// one range of the key hash, and therefore only one or two of the new shards.
const readParallelism = 32

// visitParts calls visit concurrently with every part of every file.
func (b *Backup) visitParts(ctx context.Context, phase string, visit partVisitor) error {
	var finishedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readParallelism)
	b.progress(phase, 0)
	if description := b.Manifest.Transfers; description != nil {
		group.Go(func() error { return readShardFile(filepath.Join(b.directory, transfersName), *description, visit) })
	}
	for index, description := range b.Manifest.Shards {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			err := readShardFile(buildShardPath(b.directory, index), description, visit)
			if err == nil {
				b.progress(phase, float64(finishedCount.Add(1))/float64(len(b.Manifest.Shards)))
			}
			return err
		})
	}
	return group.Wait()
}
