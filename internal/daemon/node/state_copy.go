package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	// progressTimeout ends a state copy in which neither side advances.
	progressTimeout time.Duration
}

func newStateCopyLimits() stateCopyLimits {
	return stateCopyLimits{
		bandwidth:       rate.NewLimiter(stateCopyBytesPerSecond, 16*stateCopyChunkBytes),
		receives:        semaphore.NewWeighted(maxStateCopyReceives),
		progressTimeout: stateCopyProgressTimeout,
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
	watchdog := time.AfterFunc(n.stateCopies.progressTimeout, func() { cancel(errStateCopyStalled) })
	defer watchdog.Stop()
	noteProgress := func() { watchdog.Reset(n.stateCopies.progressTimeout) }
	stream, streamWriter := io.Pipe()
	var encoder errgroup.Group
	encoder.Go(func() error {
		_, err := view.WriteTo(streamWriter)
		return streamWriter.CloseWithError(err)
	})
	throttled := readerFunc(func(dst []byte) (int, error) {
		count, err := stream.Read(dst[:min(len(dst), stateCopyChunkBytes)])
		noteProgress()
		return count, cmp.Or(n.stateCopies.bandwidth.WaitN(ctx, count), err)
	})
	_, err = n.getDialer(to).Fetch(ctx, peer.Address, transport.Request{
		Path:         peerStateCopyPath,
		Header:       n.buildPeerHeader(peer),
		Body:         io.MultiReader(bytes.NewReader(append(prefix, header...)), throttled),
		NoteProgress: noteProgress,
	}, 0)
	stream.Close()
	return errors.Join(err, encoder.Wait())
}
