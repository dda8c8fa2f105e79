package node

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// inodeLimitedFS has free bytes, and the given number of free inodes.
type inodeLimitedFS struct {
	*memfs.FS
	freeInodeCount atomic.Uint64
}

func (f *inodeLimitedFS) CountFreeInodes(string) (uint64, error) { return f.freeInodeCount.Load(), nil }

func TestNodeWithoutFreeInodesIsLimited(t *testing.T) {
	disk := &inodeLimitedFS{FS: memfs.New()}
	n, err := Open(Config{Name: "n1", DataDirectory: "/data", FS: disk, Engine: engine.DefaultOptions(), Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	defer n.Close()
	getLimit := func() string {
		status, err := n.GetStatus(t.Context())
		requireNoError(t, err)
		return status.ResourceLimit
	}
	waitUntil(t, "the node is limited", func() bool { return strings.Contains(getLimit(), "0 free inodes") })
	disk.freeInodeCount.Store(minFreeInodes + inodeHysteresis)
	waitUntil(t, "the limit ends", func() bool { return getLimit() == "" })
}
