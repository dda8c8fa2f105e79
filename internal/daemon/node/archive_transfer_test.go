package node

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
)

// faultyDisk calls afterStart before each read but the first of a file.
type faultyDisk struct {
	archive.Disk
	afterStart func() error
}

type readerAtFunc func([]byte, int64) (int, error)

func (f readerAtFunc) ReadAt(dst []byte, offset int64) (int, error) { return f(dst, offset) }

func (d faultyDisk) GetData(key archive.Key) io.ReaderAt {
	return readerAtFunc(func(dst []byte, offset int64) (int, error) {
		if offset > 0 && d.afterStart != nil {
			if err := d.afterStart(); err != nil {
				return 0, err
			}
		}
		return d.Disk.GetData(key).ReadAt(dst, offset)
	})
}

// archivePair is a source that has one file of several chunks, and a receiver without it.
type archivePair struct {
	source, receiver *Node
	fetch            *filesync.Fetch
	firstHash        uint64
}

func startArchivePair(t *testing.T, afterStart func() error) archivePair {
	var builder archive.Builder
	builder.Reset(archive.Extent{Tails: archive.Range{First: 1, Last: 1}, Hashes: archive.AllHashes})
	random := rand.New(rand.NewPCG(1, 1))
	pair := archivePair{firstHash: random.Uint64()}
	builder.AddRecord(archive.Record{Hash: pair.firstHash})
	for range 10_000 {
		builder.AddRecord(archive.Record{Hash: random.Uint64(), Body: make([]byte, 30)})
	}
	descriptor, content, err := builder.Build()
	requireNoError(t, err)
	openNode := func(name string) *Node {
		running := startNode(t, name)
		opened := &Node{config: running.config, logger: running.logger, store: running.store, ctx: t.Context()}
		requireNoError(t, opened.openArchive())
		return opened
	}
	pair.source = openNode("n1")
	pair.receiver = openNode("n2")
	requireNoError(t, pair.source.archive.disk.SaveFile(3, &descriptor, bytes.NewReader(content)))
	pair.source.archive.disk = faultyDisk{Disk: pair.source.archive.disk, afterStart: afterStart}
	server := httptest.NewServer(http.HandlerFunc(pair.source.serveArchiveFile))
	t.Cleanup(server.Close)
	nodes := []placement.Node{{ID: 0, Name: "n2"}, {ID: 1, Name: "n1", Address: server.Listener.Addr().String()}}
	pair.receiver.maps.current.Store(&encodedMap{decoded: &placement.Map{Nodes: nodes}})
	pair.fetch = &filesync.Fetch{From: 1, Shard: 3, File: &descriptor}
	return pair
}

func TestFetchCopiesArchiveFileOrItsFilter(t *testing.T) {
	pair := startArchivePair(t, nil)
	pair.fetch.IsFilterOnly = true
	requireNoError(t, pair.receiver.fetchArchiveFile(pair.fetch))
	if !pair.fetch.Filter.MayContain(pair.firstHash) || len(pair.receiver.archive.disk.ListKeys()) > 0 {
		t.Errorf("the filter lacks a hash of the file, or its fetch has saved %v", pair.receiver.archive.disk.ListKeys())
	}
	pair.fetch.IsFilterOnly = false
	requireNoError(t, pair.receiver.fetchArchiveFile(pair.fetch))
	requireNoError(t, archive.File{Descriptor: pair.fetch.File, Data: pair.receiver.GetArchiveData(3, pair.fetch.File.Name)}.VerifyRecords())
}

// The engine reports a file as having no good copy once every peer has answered with damage.
func TestFetchTellsBadCopyFromFailedPeer(t *testing.T) {
	for name, test := range map[string]struct {
		readErr        error
		isDeleted      bool
		expectedDamage bool
	}{
		"no file":           {isDeleted: true, expectedDamage: true},
		"truncated file":    {readErr: io.EOF, expectedDamage: true},
		"unreadable sector": {readErr: &archive.DamageError{Cause: syscall.EIO}, expectedDamage: true},
		"no permission":     {readErr: syscall.EACCES, expectedDamage: true},
		"no descriptor":     {readErr: syscall.EMFILE},
	} {
		t.Run(name, func(t *testing.T) {
			pair := startArchivePair(t, func() error { return test.readErr })
			if test.isDeleted {
				requireNoError(t, pair.source.archive.disk.DeleteFile(pair.fetch.GetKey()))
			}
			err := pair.receiver.fetchArchiveFile(pair.fetch)
			_, isDamage := errors.AsType[*archive.DamageError](err)
			if err == nil || isDamage != test.expectedDamage || len(pair.receiver.archive.disk.ListKeys()) > 0 {
				t.Errorf("the fetch returned %v and saved %v, expected damage: %t", err, pair.receiver.archive.disk.ListKeys(), test.expectedDamage)
			}
		})
	}
}

func TestFileThatItsSourceDeletesDuringTheFetchIsNoWarning(t *testing.T) {
	var pair archivePair
	pair = startArchivePair(t, func() error { return pair.source.archive.files.DeleteFile(pair.fetch.GetKey()) })
	var log bytes.Buffer
	pair.receiver.logger = slog.New(slog.NewTextHandler(&log, nil))
	err := pair.receiver.fetchArchiveFile(pair.fetch)
	if err == nil || !strings.Contains(log.String(), "was deleted meanwhile") || strings.Contains(log.String(), "level=WARN") {
		t.Errorf("the fetch returned %v and logged %q, expected its cause and no warning", err, log.String())
	}
}

func TestCancellationEndsFetchFromStalledPeer(t *testing.T) {
	cancellation := make(chan struct{})
	pair := startArchivePair(t, func() error {
		close(cancellation)
		<-t.Context().Done()
		return t.Context().Err()
	})
	pair.receiver.archive.progressTimeout = time.Hour
	pair.fetch.Cancellation = cancellation
	if err := pair.receiver.fetchArchiveFile(pair.fetch); !errors.Is(err, errArchiveFetchCanceled) {
		t.Errorf("the fetch returned %v, expected errArchiveFetchCanceled", err)
	}
}

func TestFetchFromStalledPeerTimesOut(t *testing.T) {
	pair := startArchivePair(t, func() error {
		<-t.Context().Done()
		return t.Context().Err()
	})
	pair.receiver.archive.progressTimeout = 200 * time.Millisecond
	if err := pair.receiver.fetchArchiveFile(pair.fetch); !errors.Is(err, errArchiveFetchStalled) {
		t.Errorf("the fetch returned %v, expected errArchiveFetchStalled", err)
	}
}

func TestArchiveFileLeavesMinFreeDiskToTheLog(t *testing.T) {
	pair := startArchivePair(t, nil)
	freeBytes := pair.receiver.GetFreeDiskBytes()
	pair.receiver.config.MinFreeDiskBytes = freeBytes - pair.fetch.File.GetFileBytes()/2
	if err := pair.receiver.fetchArchiveFile(pair.fetch); !errors.Is(err, storage.ErrDiskFull) {
		t.Errorf("the fetch returned %v, expected ErrDiskFull", err)
	}
	pair.receiver.config.MinFreeDiskBytes = freeBytes - pair.fetch.File.GetFileBytes()*3/2
	var concurrentErr error
	_ = pair.receiver.archive.disk.SaveFile(4, pair.fetch.File, readerFunc(func([]byte) (int, error) {
		concurrentErr = pair.receiver.fetchArchiveFile(pair.fetch)
		return 0, io.EOF
	})) // This save only occupies the space.
	if !errors.Is(concurrentErr, storage.ErrDiskFull) {
		t.Errorf("the fetch during another save returned %v, expected ErrDiskFull", concurrentErr)
	}
	requireNoError(t, pair.receiver.fetchArchiveFile(pair.fetch))
	if keys := pair.receiver.archive.disk.ListKeys(); !slices.Equal(keys, []archive.Key{pair.fetch.GetKey()}) {
		t.Errorf("the receiver has the files %v, expected one", keys)
	}
}
