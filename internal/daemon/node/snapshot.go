package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/transport"
)

// A snapshot is the body of one POST: a snapshotPrefix, the engine's header, then the kv stream.
type snapshotPrefix struct {
	HeaderBytes    uint16
	HeaderChecksum uint64
}

const (
	// snapshotBytesPerSecond throttles all outgoing snapshots together.
	snapshotBytesPerSecond = 128 << 20
	snapshotChunkBytes     = 32 << 10
	// The engine bounds the outgoing snapshots.
	maxSnapshotReceives     = 8
	snapshotProgressTimeout = 15 * time.Second
)

var errSnapshotStalled = fmt.Errorf("snapshot send made no progress for %s", snapshotProgressTimeout)

type snapshotLimits struct {
	bandwidth *rate.Limiter
	receives  *semaphore.Weighted
	// freeBytes is what the node can add before it refuses new data.
	freeBytes atomic.Int64
	// isOutOfMemory is true while a snapshot that is being received could exceed the memory limit.
	isOutOfMemory atomic.Bool
}

func newSnapshotLimits() snapshotLimits {
	return snapshotLimits{
		bandwidth: rate.NewLimiter(snapshotBytesPerSecond, 16*snapshotChunkBytes),
		receives:  semaphore.NewWeighted(maxSnapshotReceives),
	}
}

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(dst []byte) (int, error) { return f(dst) }

// SendSnapshot implements engine.Host.
func (l *eventLoop) SendSnapshot(transferID uint64, to quorum.NodeID, header []byte, snapshot *kv.Snapshot) {
	n := l.node
	n.startTask(func() {
		err := n.sendSnapshot(to, header, snapshot)
		snapshot.Release()
		if err != nil {
			n.logPeerError("cannot send a snapshot", n.getNodeName(to), err)
		}
		n.inbox.pushCall(func(e *engine.Engine) { e.CompleteSnapshotSend(transferID, err) })
	})
}

func (n *Node) sendSnapshot(to quorum.NodeID, header []byte, snapshot io.WriterTo) error {
	peer, err := n.findPeer(to)
	if err != nil {
		return err
	}
	prefix, err := binary.Append(nil, binary.LittleEndian, snapshotPrefix{uint16(len(header)), xxh3.Hash(header)})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(n.ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(snapshotProgressTimeout, func() { cancel(errSnapshotStalled) })
	defer watchdog.Stop()
	stream, streamWriter := io.Pipe()
	var encoder errgroup.Group
	encoder.Go(func() error {
		_, err := snapshot.WriteTo(streamWriter)
		return streamWriter.CloseWithError(err)
	})
	throttled := readerFunc(func(dst []byte) (int, error) {
		count, err := stream.Read(dst[:min(len(dst), snapshotChunkBytes)])
		watchdog.Reset(snapshotProgressTimeout)
		return count, cmp.Or(n.snapshots.bandwidth.WaitN(ctx, count), err)
	})
	_, err = n.getDialer(to).Fetch(ctx, peer.Address, transport.Request{
		Path:   peerSnapshotPath,
		Header: n.buildPeerHeader(peer.Name),
		Body:   io.MultiReader(bytes.NewReader(append(prefix, header...)), throttled),
	}, 0)
	stream.Close()
	return errors.Join(err, encoder.Wait())
}

func (n *Node) serveSnapshot(writer http.ResponseWriter, request *http.Request, from quorum.NodeID) {
	controller := http.NewResponseController(writer)
	defer context.AfterFunc(n.ctx, func() { _ = controller.SetReadDeadline(time.Now()) })()
	body := readerFunc(func(dst []byte) (int, error) {
		// Each leader checks that its own snapshots fit, and several can send at once.
		if n.snapshots.isOutOfMemory.Load() {
			return 0, fmt.Errorf("node %s has reached its memory limit of %d MiB", n.config.Name, n.config.MemoryLimitBytes>>20)
		}
		// The context is checked after the deadline is set, which may have replaced that of Close.
		if err := cmp.Or(controller.SetReadDeadline(time.Now().Add(snapshotProgressTimeout)), n.ctx.Err()); err != nil {
			return 0, err
		}
		return request.Body.Read(dst)
	})
	if err := n.receiveSnapshot(from, body); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

// receiveSnapshot makes the snapshot durable before the engine sees it, so that the
// engine can refer to the checkpoint in its next batch.
func (n *Node) receiveSnapshot(from quorum.NodeID, body io.Reader) error {
	ctx, cancel := context.WithTimeout(n.ctx, snapshotProgressTimeout)
	defer cancel()
	if err := n.snapshots.receives.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for one of %d snapshot receivers: %w", maxSnapshotReceives, err)
	}
	defer n.snapshots.receives.Release(1)
	header, err := readSnapshotHeader(body)
	if err != nil {
		return fmt.Errorf("read snapshot header: %w", err)
	}
	store, err := kv.ReadStore(body)
	if err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	checkpointID := drawNonzeroID()
	sizeBytes, err := n.saveCheckpoint(checkpointID, store.Snapshot())
	if err != nil {
		return err
	}
	_, err = queryLoop(n.ctx, n, func(e *engine.Engine) (struct{}, error) {
		return struct{}{}, e.ReceiveSnapshot(from, header, store, checkpointID, sizeBytes)
	})
	return err
}

func readSnapshotHeader(body io.Reader) ([]byte, error) {
	var prefix snapshotPrefix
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
