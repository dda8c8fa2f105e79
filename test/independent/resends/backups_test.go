package resends

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/independent/cluster"
)

// backUpDuring repeats backups while change runs under the load of a second ledger, and returns their directories.
func (c *testCluster) backUpDuring(change func()) (directories []string) {
	c.t.Helper()
	var isStopped atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		for !isStopped.Load() {
			directory := c.getPath(fmt.Sprint("backup-", len(directories)))
			if _, err := c.RunCommand(c.t.Context(), "backup", directory, "--max-pause", "1s"); err != nil {
				return err
			}
			directories = append(directories, directory)
		}
		return nil
	})
	defer isStopped.Store(true)
	c.openLedger("load").runUnderLoad(change)
	isStopped.Store(true)
	requireNoError(c.t, group.Wait())
	return directories
}

// verifyBackups restores up to six of directories, each into another shard count.
func (l *ledger) verifyBackups(directories []string) {
	cluster.KillNodes(l.cluster.ListMembers())
	for index, sample := range rand.Perm(len(directories))[:min(6, len(directories))] {
		l.verifyRestore(directories[sample], 1+index)
	}
}

func TestBackupsDuringMaintenance(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(1000)
		directories := c.backUpDuring(func() {
			c.restartInTurn(c.Binary)
			for _, node := range c.ShuffleMembers()[:3] {
				c.replaceNode(node)
			}
		})
		l.verifyBackups(directories)
	})
}

func TestBackupsDuringUpgrade(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c, l := startReleasedCluster(t, "cc1d362a", replicaCount)
		directories := c.backUpDuring(func() {
			c.upgradeNodes(c.Binary, 6)
			time.Sleep(time.Second)
		})
		l.verifyBackups(directories[max(0, len(directories)-8):])
	})
}

// The first run loads the archive, and is refused at the keys.
func TestRestoreAcrossReadOnlyAndRestart(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(3000)
		directory := c.getPath("backup")
		c.runCommand("backup", directory)
		cluster.KillNodes(c.ListMembers())
		restored := startRestoreTarget(t, "restored", replicaCount, 2)
		restored.runCommand("settings", "set", "read_only=true")
		restored.requireCommandError("read_only", "restore", directory, "--retry-timeout", "3s")
		restored.runCommand("settings", "set", "read_only=false")
		cluster.KillNodes(restored.ListMembers())
		requireNoError(t, cluster.StartNodes(restored.ListMembers()))
		l.restoreAndVerify(restored, directory)
	})
}
