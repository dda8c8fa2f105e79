package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/daemon/storage"
)

func TestCheckpointOfLargestShardFitsAfterAnotherFileFillsTheDisk(t *testing.T) {
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=32m"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	store, err := storage.Open(storage.Options{Directory: directory})
	requireNoError(t, err)
	defer func() { requireNoError(t, errors.Join(store.Close(), syscall.Unmount(directory, syscall.MNT_DETACH))) }()
	n := &Node{config: Config{DataDirectory: directory, MinFreeDiskBytes: 2 << 20}, store: store, logger: slog.New(slog.DiscardHandler)}
	state := kv.NewStore()
	for index := range 160 {
		put := command.Command{Kind: command.Put, Key: buildKey(index), Value: make([]byte, command.MaxValueBytes), Overwrite: true, RequestID: command.NewRequestID()}
		state.Apply(uint64(index+1), put.AppendTo(nil), command.HashKey(put.Key), new(command.Result))
	}
	n.reserve.largestShardBytes.Store(state.CountDataBytes())
	n.resizeDiskReserve()
	freeBytes, err := store.FreeBytes()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, freeBytes-n.config.MinFreeDiskBytes*3/4), 0o600)))

	_, err = n.saveOwnCheckpoint(1, state.OpenView())
	requireNoError(t, err)
	if _, err = n.saveOwnCheckpoint(3, state.OpenView()); !errors.Is(err, storage.ErrDiskFull) || errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a checkpoint that cannot fit returned %v, expected a refusal before any write", err)
	}
}
