package node

// A state copy goes to its checkpoint file as it arrives, so a slow disk slows the sender, and is loaded from there.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	progressReportsPerTimeout = 15
	// receivedBytesInterval is how often the engine learns how much of a state copy has arrived.
	receivedBytesInterval = 100 * time.Millisecond
	// minSyncBytesPerSecond bounds the final flush of a checkpoint, which writes all of it where direct I/O is unsupported.
	minSyncBytesPerSecond = 4 << 20
	// A store takes less than maxStoreExpansion times the size of its checkpoint.
	maxStoreExpansion = 3
	// A state copy of up to this part of the memory limit fits between maxLiveHeapPercent and maxStateCopyHeapPercent.
	smallStateCopyDivisor = 32
)

// writerToFunc adapts a function to io.WriterTo. The store counts the bytes itself.
type writerToFunc func(io.Writer) error

func (f writerToFunc) WriteTo(output io.Writer) (int64, error) { return 0, f(output) }

func (n *Node) serveStateCopy(writer http.ResponseWriter, request *http.Request, from quorum.NodeID) {
	controller := http.NewResponseController(writer)
	defer context.AfterFunc(n.ctx, func() { _ = controller.SetReadDeadline(time.Now()) })()
	reporter := transport.StartProgressReporter(writer, request, n.stateCopies.progressTimeout/progressReportsPerTimeout)
	body := readerFunc(func(dst []byte) (int, error) {
		reporter.NoteProgress(0)
		// The context is checked after the deadline is set, which may have replaced that of Close.
		if err := cmp.Or(controller.SetReadDeadline(time.Now().Add(n.stateCopies.progressTimeout)), n.ctx.Err()); err != nil {
			return 0, err
		}
		return request.Body.Read(dst[:min(len(dst), stateCopyChunkBytes)])
	})
	err := n.receiveStateCopy(from, body, reporter.NoteProgress)
	if reporter.Stop(); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

// receiveStateCopy makes the state copy durable before the engine sees it, so that the
// engine can refer to the checkpoint in its next batch.
func (n *Node) receiveStateCopy(from quorum.NodeID, body io.Reader, noteProgress func(allowance time.Duration)) error {
	ctx, cancel := context.WithTimeout(n.ctx, stateCopyProgressTimeout)
	defer cancel()
	if err := n.stateCopies.receives.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for one of %d state copy receivers: %w", maxStateCopyReceives, err)
	}
	defer n.stateCopies.receives.Release(1)
	header, err := readStateCopyHeader(body)
	if err != nil {
		return fmt.Errorf("read state copy header: %w", err)
	}
	if err := n.checkStateCopyMemory(); err != nil {
		return err
	}
	n.inbox.pushCall(func(e *engine.Engine) { e.NoteStateCopyTransfer(from, header, true) })
	defer n.inbox.pushCall(func(e *engine.Engine) { e.NoteStateCopyTransfer(from, header, false) })
	checkpointID, receivedBytes, reportedAt := drawNonzeroID(), int64(0), time.Now()
	sizeBytes, err := n.saveStreamWithReserve(checkpointID, readerFunc(func(dst []byte) (int, error) {
		count, err := body.Read(dst)
		if receivedBytes += int64(count); errors.Is(err, io.EOF) {
			noteProgress(time.Duration(receivedBytes/minSyncBytesPerSecond) * time.Second)
		} else if err == nil && time.Since(reportedAt) >= receivedBytesInterval {
			reportedBytes := receivedBytes
			_, err = queryLoop(n.ctx, n, func(e *engine.Engine) (struct{}, error) {
				return struct{}{}, e.NoteStateCopyProgress(from, header, reportedBytes)
			})
			reportedAt = time.Now()
		}
		return count, err
	}))
	if err != nil {
		return fmt.Errorf("read state copy into a checkpoint: %w", err)
	}
	var store *kv.Store
	replacedBytes, err := queryLoop(n.ctx, n, func(e *engine.Engine) (int64, error) { return e.MeasureReplacedState(from, header) })
	if err == nil && !shouldFreeOldState(measureLiveHeap(), n.config.MemoryLimitBytes, replacedBytes, sizeBytes) {
		store, err = n.loadCheckpoint(checkpointID, func() error {
			noteProgress(0)
			return n.checkStateCopyMemory()
		})
	}
	if err != nil {
		n.loop.DeleteCheckpoint(checkpointID)
		return err
	}
	_, err = queryLoop(n.ctx, n, func(e *engine.Engine) (struct{}, error) {
		return struct{}{}, e.ReceiveStateCopy(from, header, store, checkpointID, sizeBytes)
	})
	if err == nil && store == nil {
		n.startTask(func() { n.loadInstalledState(checkpointID) })
	}
	return err
}

func readStateCopyHeader(body io.Reader) ([]byte, error) {
	var prefix stateCopyPrefix
	if err := binary.Read(body, binary.LittleEndian, &prefix); err != nil {
		return nil, err
	}
	header := make([]byte, prefix.HeaderBytes)
	if _, err := io.ReadFull(body, header); err != nil {
		return nil, err
	}
	if xxh3.Hash(header) != prefix.HeaderChecksum {
		return nil, errors.New("checksum mismatch")
	}
	return header, nil
}

// shouldFreeOldState reports that a state copy of sizeBytes may not fit beside the replacedBytes of the old state, but fits in their place.
func shouldFreeOldState(liveBytes, limitBytes, replacedBytes, sizeBytes int64) bool {
	return replacedBytes > limitBytes/smallStateCopyDivisor && liveBytes+maxStoreExpansion*sizeBytes > limitBytes/100*maxLiveHeapPercent &&
		liveBytes+(sizeBytes-replacedBytes)/4*5 <= limitBytes/100*maxStateCopyHeapPercent
}

func measureLiveHeap() (sizeBytes int64) {
	samples := []metrics.Sample{{Name: liveHeapMetric}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// checkStateCopyMemory is needed because each leader checks only that its own state copies fit, and several can send at once.
func (n *Node) checkStateCopyMemory() error {
	if measureLiveHeap() > n.config.MemoryLimitBytes/100*maxStateCopyHeapPercent {
		return fmt.Errorf("node %s has reached its memory limit of %d MiB", n.config.Name, n.config.MemoryLimitBytes>>20)
	}
	return nil
}

// loadCheckpoint fails if beforeRead does.
func (n *Node) loadCheckpoint(id uint64, beforeRead func() error) (*kv.Store, error) {
	var store *kv.Store
	_, err := n.store.ReadCheckpoint(id, func(input io.Reader) (err error) {
		store, err = kv.ReadStore(readerFunc(func(dst []byte) (int, error) {
			if err := cmp.Or(n.ctx.Err(), beforeRead()); err != nil {
				return 0, err
			}
			return input.Read(dst)
		}))
		return err
	})
	if err != nil {
		return nil, err
	}
	return store, nil
}

// loadInstalledState follows a ReceiveStateCopy without a store. A failure costs the replica its state, so it waits out those that can pass.
func (n *Node) loadInstalledState(checkpointID uint64) {
	var isAwaited bool
	err := n.waitUntil(n.ctx, func(e *engine.Engine) (bool, error) {
		var isOldStateRetained bool
		isAwaited, isOldStateRetained = e.GetStateLoadStatus(checkpointID)
		return !isOldStateRetained, nil
	})
	if err != nil || !isAwaited {
		return
	}
	runtime.GC()
	store, err := n.loadCheckpoint(checkpointID, n.waitForStateCopyMemory)
	for storage.IsRetryable(err) && timeutil.Sleep(n.ctx, flushRetryInterval) {
		store, err = n.loadCheckpoint(checkpointID, n.waitForStateCopyMemory)
	}
	if n.ctx.Err() != nil {
		return // the next start loads the checkpoint
	}
	if err != nil {
		n.logger.Error("cannot load a state copy; peers restore its shard", "checkpoint", checkpointID, "error", err)
	}
	n.inbox.pushCall(func(e *engine.Engine) { e.CompleteStateLoad(checkpointID, store) })
}

// waitForStateCopyMemory relies on the collections of watchResources.
func (n *Node) waitForStateCopyMemory() error {
	for startTime := time.Now(); ; {
		if err := n.checkStateCopyMemory(); err == nil || time.Since(startTime) > n.stateCopies.progressTimeout || !timeutil.Sleep(n.ctx, resourceCheckInterval) {
			return err
		}
	}
}
