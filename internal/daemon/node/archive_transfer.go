package node

// A peer fetches a range of an archive file with one GET, on a connection of its own, so no frame waits behind it.
// The receiver verifies what it gets, and so the sender needs no descriptor and never asks its engine.
// A response that is complete but too short means that the sender's copy is missing or damaged. Any other failure
// of the sender aborts the response.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	// maxArchiveSends exceeds what several stalled peers can occupy. Each send has one buffer of archiveChunkBytes.
	maxArchiveSends   = 128
	archiveChunkBytes = 128 << 10
	// archiveProgressTimeout includes the handshake.
	archiveProgressTimeout = handshakeTimeout
)

var (
	errArchiveFetchStalled  = errors.New("the peer has stopped sending the archive file")
	errArchiveFetchCanceled = errors.New("the peer is down, or this node has built the archive file itself")

	archiveChunks = sync.Pool{New: func() any { return new([archiveChunkBytes]byte) }}
)

// FetchArchiveFile implements engine.Host.
func (l *eventLoop) FetchArchiveFile(fetch *filesync.Fetch) {
	n := l.node
	n.startTask(func() {
		isRepair := !fetch.IsFilterOnly && n.archive.files.HasFile(fetch.GetKey())
		err := n.fetchArchiveFile(fetch)
		if isRepair && err == nil {
			n.noteArchiveRepair(fetch.GetKey())
		}
		n.inbox.pushCall(func(e *engine.Engine) { e.CompleteArchiveFetch(fetch, err) })
	})
}

func (n *Node) fetchArchiveFile(fetch *filesync.Fetch) error {
	peer, err := n.findPeer(fetch.From)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(n.ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-fetch.Cancellation:
			cancel(errArchiveFetchCanceled)
		case <-ctx.Done():
		}
	}()
	watchdog := time.AfterFunc(n.archive.progressTimeout, func() { cancel(errArchiveFetchStalled) })
	defer watchdog.Stop()
	offset, sizeBytes := fetch.GetRange()
	request := transport.Request{
		Path:   fmt.Sprintf("%s?file=%s&offset=%d&size=%d", peerArchivePath, storage.FormatArchiveKey(fetch.GetKey()), offset, sizeBytes),
		Header: n.buildPeerHeader(peer),
	}
	err = n.getDialer(peer.ID).Download(ctx, peer.Address, request, func(body io.Reader) error {
		// The watchdog runs only during a read, since the local disk is no fault of the peer.
		watchdog.Stop()
		return fetch.Receive(n.archive.disk, readerFunc(func(dst []byte) (int, error) {
			watchdog.Reset(n.archive.progressTimeout)
			defer watchdog.Stop()
			count, err := body.Read(dst)
			fetch.NoteReceivedBytes(count)
			if errors.Is(err, io.ErrUnexpectedEOF) {
				// Receive would take that error for a short file.
				err = fmt.Errorf("node %s has aborted its response", peer.Name)
			}
			return count, err
		}))
	})
	refusal, isRefusal := errors.AsType[*transport.RefusalError](err)
	if isRefusal && refusal.StatusCode == http.StatusGone {
		return &archive.DamageError{Name: fetch.File.Name, Cause: refusal}
	}
	return err
}

func (n *Node) serveArchiveFile(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	key, isKeyValid := storage.ParseArchiveKey(query.Get("file"))
	offset, offsetErr := strconv.ParseUint(query.Get("offset"), 10, 32)
	sizeBytes, sizeErr := strconv.ParseUint(query.Get("size"), 10, 32)
	switch {
	case !isKeyValid || offsetErr != nil || sizeErr != nil || offset+sizeBytes > archive.MaxFileBytes:
		http.Error(writer, "expected the parameters file, offset and size of an archive file", http.StatusBadRequest)
		return
	case !n.archive.files.HasFile(key):
		http.Error(writer, fmt.Sprintf("node %s has no such file", n.config.Name), http.StatusGone)
		return
	case !n.archive.sends.TryAcquire(1):
		http.Error(writer, fmt.Sprintf("node %s is sending %d files already", n.config.Name, maxArchiveSends), http.StatusServiceUnavailable)
		return
	}
	defer n.archive.sends.Release(1)
	controller := http.NewResponseController(writer)
	defer context.AfterFunc(n.ctx, func() { _ = controller.SetWriteDeadline(time.Now()) })()
	content := io.NewSectionReader(n.archive.disk.GetData(key), int64(offset), int64(sizeBytes))
	buffer := archiveChunks.Get().(*[archiveChunkBytes]byte)
	defer archiveChunks.Put(buffer)
	_, err := io.CopyBuffer(struct{ io.Writer }{writer}, readerFunc(func(dst []byte) (int, error) {
		if err := n.ctx.Err(); err != nil {
			return 0, err
		}
		return content.Read(dst)
	}), buffer[:])
	_, isDamage := errors.AsType[*archive.DamageError](err)
	// A short response tells the peer that this copy is bad. Unlike a shortage, a missing permission lasts, and the peer's readiness waits for that answer.
	if err != nil && !isDamage && !errors.Is(err, fs.ErrPermission) {
		panic(http.ErrAbortHandler)
	}
}
