package resends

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

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

// smallDisk is the directory of a mounted tmpfs.
type smallDisk string

func mountSmallDisk(t *testing.T, directory, size string) smallDisk {
	t.Helper()
	requireNoError(t, os.MkdirAll(directory, 0o700))
	err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size="+size)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return smallDisk(directory)
}

// fill leaves freeBytes of the disk.
func (d smallDisk) fill(t *testing.T, freeBytes int64) {
	t.Helper()
	var usage syscall.Statfs_t
	requireNoError(t, syscall.Statfs(string(d), &usage))
	err := os.WriteFile(filepath.Join(string(d), "filler"), make([]byte, int64(usage.Bavail)*usage.Bsize-freeBytes), 0o600)
	if !errors.Is(err, syscall.ENOSPC) {
		requireNoError(t, err)
	}
}

func (d smallDisk) free(t *testing.T) {
	t.Helper()
	requireNoError(t, os.Remove(filepath.Join(string(d), "filler")))
}

// startClusterOnSmallDisks also returns the disks of the nodes in their order, and that of one more node.
func startClusterOnSmallDisks(t *testing.T, replicaCount int) (c *testCluster, disks []smallDisk) {
	config := newConfig(t, "cluster", replicaCount)
	config.NodeCount++
	config.ServerEnvironment = append(config.ServerEnvironment, "WQKV_ALLOW_VOLATILE_STORAGE=true", "WQKV_MIN_FREE_DISK=8MiB")
	for index := range config.NodeCount + 1 {
		disks = append(disks, mountSmallDisk(t, filepath.Join(config.Directory, fmt.Sprint("n", index+1)), "48m"))
	}
	return startCluster(t, config), disks
}

func (l *ledger) waitForRefusedWrite() {
	c := l.cluster
	c.t.Helper()
	c.waitUntil(func() error {
		response := c.send(l.addIdentity(record.Request{Method: record.Add, Key: "probe", Amount: 1, Create: true}))
		if response.Code != "resource_exhausted" {
			return fmt.Errorf("a new write got %+v, expected resource_exhausted", response)
		}
		return nil
	})
}

func TestFullDisks(t *testing.T) {
	runWithReplicas(t, 6, func(t *testing.T, replicaCount int) {
		c, disks := startClusterOnSmallDisks(t, replicaCount)
		disks = disks[:c.NodeCount]
		l := c.openLedger("payments")
		l.writePayments(400)
		minorityCount := (replicaCount - 1) / 2
		l.runUnderLoad(func() {
			for _, disk := range disks[:minorityCount] {
				disk.fill(t, 0)
			}
			l.writePayments(400)
		})
		for _, disk := range disks[minorityCount:] {
			disk.fill(t, 2<<20)
		}
		l.waitForRefusedWrite()
		l.verify()
		cluster.KillNodes(c.ListMembers())
		for _, disk := range disks {
			disk.free(t)
		}
		c.heal()
		l.writePayments(200)
		l.verify()
	})
}

// Larger nodes are the runbook's remedy, so the moves must need no room on the full ones.
func TestReplacementOfFullNodes(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c, disks := startClusterOnSmallDisks(t, replicaCount)
		l := c.openLedger("payments")
		l.writePayments(1000)
		for _, disk := range disks[:c.NodeCount] {
			disk.fill(t, 4<<20)
		}
		l.waitForRefusedWrite()
		for _, node := range c.ShuffleMembers() {
			c.replaceNode(node)
		}
		l.writePayments(200)
		l.verify()
	})
}

// The command must wait and name the cause, since the operator destroys the old node when it ends.
func TestReplacementOntoFullDisk(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c, disks := startClusterOnSmallDisks(t, replicaCount)
		l := c.openLedger("payments")
		l.writePayments(2000)
		old := c.ShuffleMembers()[0]
		added := c.startEmptyNode()
		newDisk := disks[c.NodeCount]
		newDisk.fill(t, 4<<20)
		l.runUnderLoad(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if _, err := c.RunCommand(ctx, "node", "replace", old.Name, added.Address); err == nil || !strings.Contains(err.Error(), "limited") {
				t.Fatalf("the replacement returned %v, expected it to wait for the limited node", err)
			}
			newDisk.free(t)
			old.AllowExit()
			c.runCommand("node", "replace", old.Name, added.Address)
			c.discardNode(old, added)
		})
		l.verify()
	})
}

func TestBackupOntoFullDisk(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(3000)
		disk := mountSmallDisk(t, c.getPath("backups"), "4m")
		directory := filepath.Join(string(disk), "backup")
		for freeBytes := int64(0); ; freeBytes += 12 << 10 {
			requireNoError(t, os.WriteFile(filepath.Join(string(disk), "filler"), make([]byte, 4<<20-freeBytes), 0o600))
			_, err := c.RunCommand(t.Context(), "backup", directory)
			disk.free(t)
			if err == nil {
				break
			}
			if !strings.Contains(err.Error(), "no space left on device") {
				t.Fatalf("the backup returned %v, expected the cause", err)
			}
			c.requireCommandError("manifest", "restore", directory, "--dry-run")
		}
		l.verifyRestore(directory, 2)
	})
}
