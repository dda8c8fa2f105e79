package resends

import (
	"errors"
	"testing"

	"bunting.example/independent/cluster"
)

func (c *testCluster) wipeMinority() { requireNoError(c.t, cluster.KillAndWipeNodes(c.PickMinority())) }

func TestKillsAndDamagedFiles(t *testing.T) {
	runWithReplicas(t, 7, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(600)
		l.runUnderLoad(func() {
			cluster.KillNodes(c.PickMinority())
			l.writePayments(100)
			cluster.KillNodes(c.ListMembers())
			c.heal()
			c.wipeMinority()
			c.heal()
		})
		c.waitForIdleArchive()
		c.keepOneCopyOfEachFile()
		l.verify()
		c.waitForIdleArchive()
		cluster.KillNodes(c.ListMembers())
		c.keepOneCopyOfEachFile()
		requireNoError(t, cluster.StartNodes(c.ListMembers()))
		l.writePayments(200)
		l.verify()
	})
}

func TestReplacementOfEveryNode(t *testing.T) {
	runWithReplicas(t, 5, func(t *testing.T, replicaCount int) {
		config := newConfig(t, "cluster", replicaCount)
		config.NodeCount++
		c := startCluster(t, config)
		l := c.openLedger("payments")
		l.writePayments(600)
		l.runUnderLoad(func() {
			originals := c.ShuffleMembers()
			originals[0].AllowExit()
			c.runCommand("node", "remove", originals[0].Name)
			c.discardNode(originals[0])
			cluster.KillNodes(originals[1:2])
			for _, node := range originals[1:] {
				c.replaceNode(node)
			}
		})
		l.verify()
	})
}

func TestTrustedDisks(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.runUnderLoad(func() {
			l.writePayments(600)
			members := c.ShuffleMembers()
			cluster.KillNodes(members)
			for _, node := range members {
				requireNoError(t, node.ClearRuntimeDirectory())
			}
			c.SetMembers(members[(replicaCount-1)/2:])
			requireNoError(t, cluster.StartNodes(c.ListMembers()))
			c.waitUntil(func() error {
				_, trustError := c.RunCommand(t.Context(), "recover", "trust-disks", "--rebooted")
				status, err := c.GetStatus(t.Context())
				if !status.AllShardsServing {
					return errors.Join(errors.New("not all shards serve"), trustError, err)
				}
				return nil
			})
			l.writePayments(300)
		})
		l.verify()
	})
}

func TestReplacementOfNodeWithLastCopies(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(2000)
		c.waitForIdleArchive()
		members := c.ShuffleMembers()
		for _, node := range members[1:] {
			paths, err := node.ListArchiveFiles()
			requireNoError(t, err)
			for _, path := range paths {
				c.damageFile(path)
			}
		}
		c.replaceNode(members[0])
		l.verify()
	})
}
