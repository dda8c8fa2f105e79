package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/bulk"
)

// shardParallelism is low, so that a backup takes little from the cluster's clients.
const shardParallelism = 4

// Create writes a backup of source to directory, which must be absent or empty.
// After an error it removes the files that it wrote.
func Create(ctx context.Context, source Source, directory string, progress bulk.Progress) (_ *Manifest, err error) {
	partial, err := claimDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer partial.Close()
	manifest := &Manifest{
		FormatVersion: formatVersion, ClusterName: source.Map.ClusterName, StartedAt: time.Now().UTC(),
		Shards: make([]ShardFile, source.Map.CountDataShards()),
	}
	defer func() {
		if err != nil { // files that remain have no manifest, so a failure here is harmless
			_ = os.Remove(filepath.Join(directory, manifestName))
			for index := range manifest.Shards {
				_ = os.Remove(buildShardPath(directory, index))
			}
			_ = os.Remove(partial.Name())
		}
	}()

	var finishedCount atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(shardParallelism)
	progress("backing up", 0)
	for index := range manifest.Shards {
		group.Go(func() (err error) {
			if manifest.Shards[index], err = source.downloadShard(groupContext, index, buildShardPath(directory, index)); err == nil {
				progress("backing up", float64(finishedCount.Add(1))/float64(len(manifest.Shards)))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	manifest.FinishedAt = time.Now().UTC()
	return manifest, commitManifest(partial, manifest)
}

// claimDirectory creates the partial manifest exclusively, which keeps a concurrent backup out.
func claimDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	notEmptyError := fmt.Errorf("%s is not empty, and a backup never overwrites files; choose a new directory", directory)
	partial, err := os.OpenFile(filepath.Join(directory, partialManifestName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if errors.Is(err, os.ErrExist) {
		return nil, notEmptyError
	} else if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err == nil && len(entries) > 1 {
		err = notEmptyError
	}
	if err != nil {
		return nil, errors.Join(err, partial.Close(), os.Remove(partial.Name()))
	}
	return partial, nil
}
