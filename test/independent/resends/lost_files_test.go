package resends

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/independent/cluster"
	api "bunting.example/wqkv/api/wqkv/v1"
)

func TestFilesWithoutCopy(t *testing.T) {
	runWithReplicas(t, 5, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(800)
		c.waitForFileInEachShard()
		c.waitForIdleArchive()
		c.runCommand("backup", c.getPath("base"))
		cluster.KillNodes(c.ListMembers())
		c.loseLargestFiles()
		requireNoError(t, c.Heal(t.Context(), recoveryTimeout))
		files := c.waitForUnavailableFiles()
		l.requireUnavailableOutcomes()

		c.requireCommandError("has a good copy of archive file", "backup", c.getPath("incomplete"))
		l.passesExpiresAt = true
		c.runCommand("backup", "--salvage", c.getPath("repaired"), "--base", c.getPath("base"))
		l.verifyRestore(c.getPath("repaired"), 2)
		c.runCommand("backup", "--salvage", c.getPath("salvaged"))
		l.allowsForgetting = true
		l.skipLostPeriod()
		l.verifyRestore(c.getPath("salvaged"), 4)

		wiped := c.ShuffleMembers()[0]
		cluster.KillNodes([]*cluster.Node{wiped})
		c.requireCommandError("may have a good copy", "recover", "drop-file", files[0].Name, "--confirm")
		requireNoError(t, wiped.WipeDisk())
		requireNoError(t, c.Heal(t.Context(), recoveryTimeout))
		for _, file := range files {
			c.runCommand("recover", "drop-file", file.Name, "--confirm")
		}
		c.heal()
		l.writePayments(400)
		l.verify()
		if l.forgottenCount.Load() == 0 {
			t.Fatal("no resend was refused, expected those of the dropped files to be")
		}
	})
}

// waitForFileInEachShard gives loseLargestFiles a file to remove. An archive whose first files are late also looks idle.
func (c *testCluster) waitForFileInEachShard() {
	c.t.Helper()
	c.waitUntil(func() error {
		hasFile := map[string]bool{}
		for name := range c.findIntactCopies() {
			shard, _, _ := strings.Cut(name, "-")
			hasFile[shard] = true
		}
		if len(hasFile) < c.ShardCount {
			return fmt.Errorf("%d shards have an archive file, expected %d", len(hasFile), c.ShardCount)
		}
		return nil
	})
}

// waitForUnavailableFiles follows loseLargestFiles.
func (c *testCluster) waitForUnavailableFiles() []*api.UnavailableFile {
	c.t.Helper()
	return c.waitForStatus("an unavailable file in each shard", func(status *api.ClusterStatus) bool {
		return len(status.UnavailableFiles) == c.ShardCount
	}).UnavailableFiles
}

// requireUnavailableOutcomes sends every write once. Each must get its first outcome or be refused, and some must be.
func (l *ledger) requireUnavailableOutcomes() {
	l.cluster.t.Helper()
	isRefused := make([]bool, len(l.writes))
	l.runConcurrently(len(l.writes), func(index int) error {
		write := l.writes[index]
		response := l.cluster.send(write.request)
		isRefused[index] = strings.Contains(response.Message, "recover drop-file")
		if response.Code == "" && !isFirstOutcome(write, response) {
			return fmt.Errorf("the resend %+v got %+v, expected a refusal or the first outcome %+v", write.request, response, write.outcome)
		}
		return nil
	})
	if !slices.Contains(isRefused, true) {
		l.cluster.t.Fatal("no resend was refused for an unreadable file")
	}
}

// Files lose all copies directly after writes, and so often as the input or the output of a merge in progress.
func TestDropsDuringMerges(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.verifyDropsDuringMerges(l.skipLostPeriod)
	})
}

// Without undated writes, a drop refuses no new write of a caller whose clock is right.
func TestDropsOfDatedWritesDuringMerges(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := &ledger{cluster: c, prefix: "payments", balances: map[string]int64{}, isAlwaysDated: true}
		l.createAccounts()
		// The period of a dropped file is rounded up to whole seconds, and new writes must be later.
		l.verifyDropsDuringMerges(func() { time.Sleep(2 * time.Second) })
	})
}

func (l *ledger) verifyDropsDuringMerges(skipLostPeriod func()) {
	c := l.cluster
	l.allowsForgetting = true
	for range 4 {
		l.writePayments(500 + rand.N(1000))
		cluster.KillNodes(c.ListMembers())
		for _, paths := range c.findIntactCopies() {
			if rand.N(4) == 0 {
				for _, path := range paths {
					c.damageFile(path)
				}
			}
		}
		requireNoError(c.t, c.Heal(c.t.Context(), recoveryTimeout))
		c.waitUntil(c.dropUnavailableFiles)
		skipLostPeriod()
	}
	l.writePayments(500)
	l.verify()
	c.runCommand("backup", c.getPath("dropped"))
	l.verifyRestore(c.getPath("dropped"), 1)
}

// dropUnavailableFiles drops those that the status has by now, and succeeds once a backup has read all others.
func (c *testCluster) dropUnavailableFiles() error {
	status, err := c.GetStatus(c.t.Context())
	for _, file := range status.UnavailableFiles {
		_, dropError := c.RunCommand(c.t.Context(), "recover", "drop-file", file.Name, "--confirm")
		err = errors.Join(err, dropError)
	}
	if err == nil {
		_, err = c.RunCommand(c.t.Context(), "backup", c.getPath("probe"))
	}
	return errors.Join(err, os.RemoveAll(c.getPath("probe")))
}

// The replacement waits for the lost files, so their drop must not wait for its end.
func TestDropDuringReplacementOfDeadNode(t *testing.T) {
	runWithReplicas(t, 5, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(300)
		c.waitForFileInEachShard()
		c.waitForIdleArchive()
		dead := c.ShuffleMembers()[0]
		cluster.KillNodes([]*cluster.Node{dead})
		c.loseLargestFiles()
		added := c.startEmptyNode()
		c.runCommand("node", "replace", dead.Name, added.Address, "--no-wait")
		c.discardNode(dead, added)
		for _, file := range c.waitForUnavailableFiles() {
			c.runCommand("recover", "drop-file", file.Name, "--confirm")
		}
		c.runCommand("node", "replace", dead.Name, added.Address)
		c.heal()
		l.allowsForgetting = true
		l.verify()
	})
}

// skipLostPeriod dates the new writes after every time that a caller may name for an undated write of a lost file.
// That period ends 10 minutes after the file, rounded up to whole seconds.
func (l *ledger) skipLostPeriod() {
	l.isAlwaysDated = true
	l.clockLead = 10*time.Minute - time.Second
	time.Sleep(2*time.Second + time.Millisecond)
}
