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

// A state copy is the body of one POST: a stateCopyPrefix, the engine's header, then the kv stream.
type stateCopyPrefix struct {
	HeaderBytes    uint16
	HeaderChecksum uint64
}

const (
	// stateCopyBytesPerSecond throttles all outgoing state copies together.
	stateCopyBytesPerSecond = 128 << 20
	stateCopyChunkBytes     = 32 << 10
	// The engine bounds the outgoing state copies.
	maxStateCopyReceives     = 8
	stateCopyProgressTimeout = 15 * time.Second
)

var errStateCopyStalled = fmt.Errorf("state copy send made no progress for %s", stateCopyProgressTimeout)

type stateCopyLimits struct {
	bandwidth *rate.Limiter
	receives  *semaphore.Weighted
	// freeBytes is what the node can add before it refuses new data.
	freeBytes atomic.Int64
	// isOutOfMemory is true while a state copy that is being received could exceed the memory limit.
	isOutOfMemory atomic.Bool
}

func newStateCopyLimits() stateCopyLimits {
	return stateCopyLimits{
		bandwidth: rate.NewLimiter(stateCopyBytesPerSecond, 16*stateCopyChunkBytes),
		receives:  semaphore.NewWeighted(maxStateCopyReceives),
	}
}

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(dst []byte) (int, error) { return f(dst) }

// SendStateCopy implements engine.Host.
func (l *eventLoop) SendStateCopy(transferID uint64, to quorum.NodeID, header []byte, view *kv.View) {
	n := l.node
	n.startTask(func() {
		err := n.sendStateCopy(to, header, view)
		view.Release()
		if err != nil {
			n.logPeerError("cannot send a state copy", n.getNodeName(to), err)
		}
		n.inbox.pushCall(func(e *engine.Engine) { e.CompleteStateCopySend(transferID, err) })
	})
}

func (n *Node) sendStateCopy(to quorum.NodeID, header []byte, view io.WriterTo) error {
	peer, err := n.findPeer(to)
	if err != nil {
		return err
	}
	prefix, err := binary.Append(nil, binary.LittleEndian, stateCopyPrefix{uint16(len(header)), xxh3.Hash(header)})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(n.ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stateCopyProgressTimeout, func() { cancel(errStateCopyStalled) })
	defer watchdog.Stop()
	stream, streamWriter := io.Pipe()
	var encoder errgroup.Group
	encoder.Go(func() error {
		_, err := view.WriteTo(streamWriter)
		return streamWriter.CloseWithError(err)
	})
	throttled := readerFunc(func(dst []byte) (int, error) {
		count, err := stream.Read(dst[:min(len(dst), stateCopyChunkBytes)])
		watchdog.Reset(stateCopyProgressTimeout)
		return count, cmp.Or(n.stateCopies.bandwidth.WaitN(ctx, count), err)
	})
	_, err = n.getDialer(to).Fetch(ctx, peer.Address, transport.Request{
		Path:   peerStateCopyPath,
		Header: n.buildPeerHeader(peer.Name),
		Body:   io.MultiReader(bytes.NewReader(append(prefix, header...)), throttled),
	}, 0)
	stream.Close()
	return errors.Join(err, encoder.Wait())
}

func (n *Node) serveStateCopy(writer http.ResponseWriter, request *http.Request, from quorum.NodeID) {
	controller := http.NewResponseController(writer)
	defer context.AfterFunc(n.ctx, func() { _ = controller.SetReadDeadline(time.Now()) })()
	body := readerFunc(func(dst []byte) (int, error) {
		// Each leader checks that its own state copies fit, and several can send at once.
		if n.stateCopies.isOutOfMemory.Load() {
			return 0, fmt.Errorf("node %s has reached its memory limit of %d MiB", n.config.Name, n.config.MemoryLimitBytes>>20)
		}
		// The context is checked after the deadline is set, which may have replaced that of Close.
		if err := cmp.Or(controller.SetReadDeadline(time.Now().Add(stateCopyProgressTimeout)), n.ctx.Err()); err != nil {
			return 0, err
		}
		return request.Body.Read(dst)
	})
	if err := n.receiveStateCopy(from, body); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

// receiveStateCopy makes the state copy durable before the engine sees it, so that the
// engine can refer to the checkpoint in its next batch.
func (n *Node) receiveStateCopy(from quorum.NodeID, body io.Reader) error {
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
	store, err := kv.ReadStore(body)
	if err != nil {
		return fmt.Errorf("read state copy: %w", err)
	}
	checkpointID := drawNonzeroID()
	sizeBytes, err := n.saveCheckpointWithReserve(checkpointID, store.OpenView())
	if err != nil {
		return err
	}
	_, err = queryLoop(n.ctx, n, func(e *engine.Engine) (struct{}, error) {
		return struct{}{}, e.ReceiveStateCopy(from, header, store, checkpointID, sizeBytes)
	})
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
