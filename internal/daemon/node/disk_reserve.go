package node

// A checkpoint is written beside the one that it replaces, so deletes free a shard's disk space only if its
// remaining data fits. MinFreeDiskBytes leaves that room for small shards. For a larger one the node
// allocates it in advance, where no other file can take it, and the free space then excludes it.

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/daemon/storage"
)

type diskReserve struct {
	// largestShardBytes is set by the event loop.
	largestShardBytes atomic.Int64

	// mutex is held while a checkpoint uses the space.
	mutex sync.Mutex
	space storage.ReservedSpace
}

// resizeDiskReserve never takes the last half of MinFreeDiskBytes, which is for the log.
func (n *Node) resizeDiskReserve() {
	if !n.reserve.mutex.TryLock() {
		return
	}
	defer n.reserve.mutex.Unlock()
	freeBytes, err := n.store.FreeBytes()
	if err == nil {
		sizeBytes := min(n.reserve.largestShardBytes.Load()/8*9, n.reserve.space.GetSizeBytes()+freeBytes) - n.config.MinFreeDiskBytes/2
		err = n.reserve.space.Resize(n.config.DataDirectory, max(sizeBytes, 0))
	}
	if err != nil && n.diskErrors.allowEntry() {
		n.logger.Warn("cannot reserve disk space for the checkpoint of the largest shard", "error", err)
	}
}

// releaseSpareSegments lets a node resume whose own log has taken it below MinFreeDiskBytes.
func (n *Node) releaseSpareSegments() {
	if n.getFreeBytes() == 0 {
		if err := n.store.ReleaseSpareSegments(); err != nil && n.diskErrors.allowEntry() {
			n.logger.Warn("cannot delete spare log segments", "error", err)
		}
	}
}

// releaseDiskReserve requires the reserve's mutex, unless all tasks have ended.
func (n *Node) releaseDiskReserve() error { return n.reserve.space.Resize(n.config.DataDirectory, 0) }

// saveCheckpointWithReserve is saveCheckpoint that may use the reserve, and fails without filling the disk if view cannot fit.
func (n *Node) saveCheckpointWithReserve(id uint64, view *kv.View) (sizeBytes int64, err error) {
	freeBytes, err := n.store.FreeBytes()
	if err != nil || freeBytes > 2*n.reserve.largestShardBytes.Load()+n.config.MinFreeDiskBytes {
		return n.saveCheckpoint(id, view)
	}
	neededBytes, err := view.WriteTo(io.Discard)
	if err != nil || neededBytes <= freeBytes-n.config.MinFreeDiskBytes/4 {
		return n.saveCheckpoint(id, view)
	}
	n.reserve.mutex.Lock()
	defer n.reserve.mutex.Unlock()
	if availableBytes := freeBytes + n.reserve.space.GetSizeBytes(); neededBytes > availableBytes {
		err = fmt.Errorf("%w: a checkpoint needs %d bytes, and %d are available", storage.ErrDiskFull, neededBytes, availableBytes)
	} else {
		err = n.releaseDiskReserve()
	}
	if err != nil {
		view.Release()
		n.logCheckpointError(id, err)
		return 0, err
	}
	return n.saveCheckpoint(id, view)
}

// saveStreamWithReserve is saveCheckpointWithReserve for a view stream of unknown size, which it verifies.
func (n *Node) saveStreamWithReserve(id uint64, stream io.Reader) (sizeBytes int64, err error) {
	isReserveUsed, hasStreamFailed := false, false
	defer func() {
		if isReserveUsed {
			n.reserve.mutex.Unlock()
		}
	}()
	guarded := readerFunc(func(dst []byte) (int, error) {
		switch freeBytes, err := n.store.FreeBytes(); {
		case err != nil || freeBytes > n.config.MinFreeDiskBytes/4:
		case !isReserveUsed:
			n.reserve.mutex.Lock()
			isReserveUsed = true
			if err := n.releaseDiskReserve(); err != nil {
				return 0, err
			}
		case freeBytes <= n.config.MinFreeDiskBytes/8:
			return 0, fmt.Errorf("%w: the last %d bytes are kept for the log", storage.ErrDiskFull, freeBytes)
		}
		count, err := stream.Read(dst)
		hasStreamFailed = err != nil && !errors.Is(err, io.EOF)
		return count, err
	})
	sizeBytes, err = n.store.WriteCheckpoint(id, writerToFunc(func(file io.Writer) error { return kv.VerifyStream(io.TeeReader(guarded, file)) }))
	if !hasStreamFailed {
		n.logCheckpointError(id, err)
	}
	return sizeBytes, err
}
