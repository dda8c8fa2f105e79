package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// requireDiskRefusal writes new keys until one is refused for lack of disk space, and returns that key.
func (c *testCluster) requireDiskRefusal() (key string) {
	writer := c.openClient()
	c.waitUntil(func(ctx context.Context) error {
		key = "refused/" + client.NewRequestID().String()
		_, err := writer.Put(ctx, client.PutRequest{Key: key, Value: make([]byte, client.MaxValueBytes)})
		if errors.Is(err, client.ErrResourceExhausted) && strings.Contains(err.Error(), "disk") {
			return nil
		}
		return errors.Join(errors.New("expected resource_exhausted that names the disk"), err)
	})
	return key
}

func (c *testCluster) requireRecoveryFromFullDisk(data dataSet, refusedKey string) {
	goClient := c.openClient()
	for shard := range c.Config.Settings.ShardCount {
		c.requireWriteAndRead(goClient, c.findKey("after/", shard+1))
	}
	if entry, err := goClient.Get(c.t.Context(), refusedKey); err != nil || entry.Found {
		c.t.Fatalf("the refused key has found=%v, error %v", entry.Found, err)
	}
	c.verifyData(data)
	requireNoError(c.t, errors.Join(c.WaitForRecovery(c.t.Context()), c.CompareDigests(c.t.Context())))
}

// mountSmallDisks mounts a tmpfs with options at each node's data directory, and returns those.
func mountSmallDisks(t *testing.T, config devcluster.Config, options string) (directories []string) {
	for index := range config.NodeCount {
		directory := filepath.Join(config.DataDirectory, fmt.Sprint("n", index+1))
		requireNoError(t, os.MkdirAll(directory, 0o700))
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, options); err != nil && os.Getenv("CI") == "" {
			t.Skipf("cannot mount a tmpfs (%v); TestFreeSpaceLimitRefusesAndRecovers covers the refusal", err)
		} else if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { requireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		directories = append(directories, directory)
	}
	return directories
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	c, config := prepareCluster(t, 5, 5)
	config.ServerArguments = append(config.ServerArguments, "--min-free-disk", "4MiB")
	var fillerPaths []string
	for _, directory := range mountSmallDisks(t, config, "size=32m") {
		fillerPaths = append(fillerPaths, filepath.Join(directory, "filler"))
	}
	c.startNodes(config)
	data := dataSet{"key", 100, 1000}
	c.writeData(data)
	for _, path := range fillerPaths {
		if err := os.WriteFile(path, make([]byte, 32<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk returned %v", err)
		}
	}
	refusedKey := c.requireDiskRefusal()
	c.verifyData(data)
	for _, retention := range []string{"24h", "1h"} {
		requireNoError(t, c.runCommand("settings", "set", "history_retention="+retention, "--confirm"))
	}
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(t.Context(), c.Nodes...)))
	for _, path := range fillerPaths {
		requireNoError(t, os.Remove(path))
	}
	c.requireRecoveryFromFullDisk(data, refusedKey)
}

func TestFreeSpaceLimitRefusesAndRecovers(t *testing.T) {
	c := startCluster(t, 5, 5)
	data, config := dataSet{"key", 100, 1000}, c.Config
	c.writeData(data)
	requireNoError(t, c.Close())
	limited := config
	limited.ServerArguments = append([]string{"--min-free-disk", "1000TiB"}, config.ServerArguments...)
	c.startNodes(limited)
	refusedKey := c.requireDiskRefusal()
	c.verifyData(data)
	requireNoError(t, c.Close())
	c.startNodes(config)
	c.requireRecoveryFromFullDisk(data, refusedKey)
}

func TestSlowCatchUpConvergesInBoundedSpace(t *testing.T) {
	// The writes exceed both bounds, so a log or a queue that grew with them would fail. History must grow with them.
	const minWrittenBytes, maxDiskBytes, maxMemoryBytes = 256 << 20, 128 << 20, 224 << 20
	c := startClusterWithoutHistory(t)
	data, victim, ctx := dataSet{"key", 256, 16 << 10}, c.Nodes[0], t.Context()
	c.writeData(data)
	requireNoError(t, errors.Join(c.KillNodes(victim), os.RemoveAll(victim.DataDirectory)))
	delay := durationpb.New(100 * time.Millisecond)
	requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{LinkDelays: map[string]*durationpb.Duration{victim.ID: delay}}, c.Nodes[1:]...))
	requireNoError(t, c.RestartNodes(ctx, victim))
	requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{NetworkDelay: delay, DiskDelay: delay}, victim))

	// The disk is measured after every batch, because it shrinks again once the victim has caught up.
	peakDiskBytes := map[string]int64{}
	writeBatch := func(batch dataSet) {
		c.writeData(batch)
		for _, node := range c.Nodes {
			peakDiskBytes[node.ID] = max(peakDiskBytes[node.ID], measureDirectory(t, node.DataDirectory))
		}
	}
	writeUntilReady := func(batch dataSet, pause time.Duration) {
		recoveries := make(chan error, 1)
		go func() { recoveries <- c.WaitForRecovery(ctx) }()
		for ; len(recoveries) == 0; time.Sleep(pause) {
			writeBatch(batch)
		}
		requireNoError(t, <-recoveries)
	}

	// The delayed victim must catch up with every leader under unpaced writes.
	for range minWrittenBytes / (data.keyCount * data.valueBytes) {
		writeBatch(data)
	}
	writeUntilReady(data, 0)
	writeUntilReady(dataSet{data.prefix, 32, data.valueBytes}, 100*time.Millisecond)
	// Once the delay ends, it must be ready again.
	for range minWrittenBytes / 2 / (data.keyCount * data.valueBytes) {
		writeBatch(data)
	}
	requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{}, c.Nodes...))
	writeUntilReady(data, 0)
	requireNoError(t, c.CompareDigests(ctx))
	for _, node := range c.Describe().Nodes {
		diskBytes, memoryBytes := peakDiskBytes[node.ID], readPeakMemory(t, node.PID)
		t.Logf("node %s: peaks of %d MiB on disk and %d MiB of memory", node.ID, diskBytes>>20, memoryBytes>>20)
		if diskBytes > maxDiskBytes || memoryBytes > maxMemoryBytes {
			t.Errorf("node %s exceeds %d MiB on disk or %d MiB of memory", node.ID, maxDiskBytes>>20, maxMemoryBytes>>20)
		}
	}
}

func measureDirectory(t *testing.T, directory string) (sizeBytes int64) {
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // the node may have deleted the file
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

func readPeakMemory(t *testing.T, pid int) (sizeBytes int64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	requireNoError(t, err)
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(field, &sizeBytes)
	requireNoError(t, err)
	return sizeBytes << 10
}
