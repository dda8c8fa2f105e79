package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/quorum"
)

// ArchiveFileCopy is what a node has of one archive file.
type ArchiveFileCopy struct {
	// Descriptor is nil unless the catalog of the replica of Shard lists the file.
	Descriptor *archive.Descriptor
	Shard      quorum.ShardID
	// Dropped describes the records that a drop of the listed file gives up. For outcomes, MaxTime is the last second that the drop refuses.
	Dropped archive.Summary
	// IsIntact is independent of Descriptor, because a replica that has lost its state keeps its files.
	IsIntact bool
}

// SearchArchiveFile looks for the file called name in every replica and on the disk, and reads it. An error means that a good copy may exist.
func (n *Node) SearchArchiveFile(ctx context.Context, name archive.Name) (ArchiveFileCopy, error) {
	status, err := n.GetStatus(ctx)
	if err != nil {
		return ArchiveFileCopy{}, err
	}
	var found ArchiveFileCopy
	for _, replica := range status.Shards {
		found.Shard = replica.Shard
		found.Descriptor, found.Dropped, err = n.findDescriptor(ctx, replica.Shard, name)
		if err != nil {
			return found, err
		}
		if found.Descriptor != nil {
			break
		}
	}
	if found.Descriptor == nil {
		keys := n.archive.files.ListKeys()
		index := slices.IndexFunc(keys, func(key archive.Key) bool { return key.Name == name })
		if index < 0 {
			return ArchiveFileCopy{}, nil
		}
		found.Shard = keys[index].Shard
	}
	digest := sha256.New()
	_, err = io.Copy(digest, io.NewSectionReader(n.GetArchiveData(found.Shard, name), 0, archive.MaxFileBytes))
	if _, isDamage := errors.AsType[*archive.DamageError](err); err != nil && !isDamage {
		return found, err
	}
	found.IsIntact = archive.Name(digest.Sum(nil)) == name
	return found, nil
}

// findDescriptor returns nil if the replica has no state, or does not list the file.
func (n *Node) findDescriptor(ctx context.Context, shard quorum.ShardID, name archive.Name) (file *archive.Descriptor, dropped archive.Summary, err error) {
	_, view, err := n.OpenView(ctx, shard)
	if errors.Is(err, engine.ErrNoReplica) {
		return nil, dropped, nil
	}
	if err != nil {
		return nil, dropped, err
	}
	defer view.Release()
	now, err := n.ReadTimeBounds(ctx)
	if err != nil {
		return nil, dropped, err
	}
	for file := range view.Outcomes.GetCatalog().ListFiles(archive.AllHashes) {
		if file.Name == name {
			dropped = file.Summary
			dropped.MaxTime = archive.ConvertTime(view.Outcomes.ComputeDropHorizonMs(file.MaxTime, now.LatestMs)) - 1
			return file, dropped, nil
		}
	}
	files := view.History.GetCatalog().GetFiles()
	index := slices.IndexFunc(files, func(file *archive.Descriptor) bool { return file.Name == name })
	if index < 0 {
		return nil, dropped, nil
	}
	return files[index], historyfile.SumFiles(files[:index+1]), nil
}
