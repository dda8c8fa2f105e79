package backup

// The read of a small shard takes a round trip and little else, so thousands of them must overlap. The reads of large
// shards must not: they would take the cluster from its clients, and exceed each other's idle timeout on a slow link.

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

const (
	// fullPartBytes is the size at which a node ends a part.
	fullPartBytes = 256 << 10
	// smallReadsPerDownload allows for a busy node, which paces its reads, and for a prefix, which hides the size of a shard of one part.
	smallReadsPerDownload = 8
)

// shardWindow limits the reads in flight by the size of the shards that were read last. Keys are hashed, so the next ones are similar.
type shardWindow struct {
	// Each read has one stream and at most one decoded part.
	minReadCount, maxReadCount int
	// budgetBytes bounds the estimated size of the reads in flight, if they are more than minReadCount.
	budgetBytes int
	// estimatedBytes is a decaying maximum of the shards' sizes, and positive.
	estimatedBytes int
}

// newShardWindow starts at minReadCount. Its budget is one part for each download.
func (s *Source) newShardWindow(minReadCount int) *shardWindow {
	budgetBytes := s.getDownloadLimit() * fullPartBytes
	return &shardWindow{
		minReadCount: minReadCount, maxReadCount: min(s.getDownloadLimit()*smallReadsPerDownload, MaxDownloadCount),
		budgetBytes: budgetBytes, estimatedBytes: budgetBytes / minReadCount,
	}
}

func (w *shardWindow) getReadLimit() int {
	return min(max(w.budgetBytes/w.estimatedBytes, w.minReadCount), w.maxReadCount)
}

func (w *shardWindow) recordShardSize(sizeBytes int) {
	w.estimatedBytes = max(sizeBytes, w.estimatedBytes*3/4, 1)
}

// runReads calls read concurrently for each index below shardCount, and starts the calls in ascending order. The first error cancels the others.
func (w *shardWindow) runReads(ctx context.Context, shardCount int, read func(ctx context.Context, index int) (sizeBytes int, err error)) error {
	group, groupContext := errgroup.WithContext(ctx)
	finishedSizes := make(chan int, w.maxReadCount)
	finishedCount := 0
	for index := range shardCount {
		for index-finishedCount >= w.getReadLimit() {
			select {
			case sizeBytes := <-finishedSizes:
				w.recordShardSize(sizeBytes)
				finishedCount++
			case <-groupContext.Done():
				return cmp.Or(group.Wait(), context.Cause(ctx))
			}
		}
		group.Go(func() error {
			sizeBytes, err := read(groupContext, index)
			if err == nil {
				finishedSizes <- sizeBytes
			}
			return err
		})
	}
	return group.Wait()
}
