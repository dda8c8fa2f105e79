package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/daemon/storage"
)

// createNodeWithFullDisk returns a stopped node whose only room for state is its reserve.
func createNodeWithFullDisk(t *testing.T) (n *Node, state *kv.Store) {
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=32m"); err != nil && os.Getenv("CI") == "" {
		t.Skipf("cannot mount a tmpfs: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	store, err := storage.Open(storage.Options{Directory: directory})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(store.Close(), syscall.Unmount(directory, syscall.MNT_DETACH))) })
	n = &Node{config: Config{DataDirectory: directory, MinFreeDiskBytes: 2 << 20, MemoryLimitBytes: 1 << 40}, store: store, logger: slog.New(slog.DiscardHandler)}
	state = kv.NewStore()
	for index := range 160 {
		put := command.Command{
			Kind: command.Put, Key: buildKey(index), Value: make([]byte, command.MaxValueBytes), RequestID: command.NewRequestID(),
			Condition: command.Condition{Overwrite: true},
		}
		state.Apply(uint64(index+1), put.AppendTo(nil), command.HashKey(put.Key), new(command.Result))
	}
	n.reserve.largestShardBytes.Store(state.CountDataBytes())
	n.resizeDiskReserve()
	freeBytes, err := store.FreeBytes()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, freeBytes-n.config.MinFreeDiskBytes*3/4), 0o600)))
	return n, state
}

func TestStateCopyMayUseTheDiskReserve(t *testing.T) {
	n, state := createNodeWithFullDisk(t)
	running := startNode(t, "n1")
	n.ctx, n.inbox, n.loop, n.stateCopies.receives = running.ctx, running.inbox, running.loop, running.stateCopies.receives
	var body bytes.Buffer
	requireNoError(t, binary.Write(&body, binary.LittleEndian, stateCopyPrefix{HeaderChecksum: xxh3.Hash(nil)}))
	_, err := state.OpenView().WriteTo(&body)
	requireNoError(t, err)
	// The engine refuses the empty header, which it sees only once the copy is saved.
	if err := n.receiveStateCopy(2, &body, func(time.Duration) {}); err == nil || !strings.Contains(err.Error(), "header") {
		t.Errorf("receiveStateCopy returned %v, expected the engine's refusal of the header", err)
	}
}

func TestCheckpointOfLargestShardFitsAfterAnotherFileFillsTheDisk(t *testing.T) {
	n, state := createNodeWithFullDisk(t)
	_, err := n.saveCheckpointWithReserve(1, state.OpenView())
	requireNoError(t, err)
	if _, err = n.saveCheckpointWithReserve(3, state.OpenView()); !errors.Is(err, storage.ErrDiskFull) || errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a checkpoint that cannot fit returned %v, expected a refusal before any write", err)
	}
}
