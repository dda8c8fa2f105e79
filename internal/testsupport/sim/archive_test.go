package sim

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// buildArchiveScenario has keyed writes, payments and backups under an unlimited retention.
func (c *cluster) buildArchiveScenario() scenario {
	s := buildProductionScenario(6, 5, 1)
	s.clientCount, s.routerCount, s.keyCount, s.readPercent = 2, 1, 2, 10
	s.requestInterval, s.paymentInterval, s.snapshotInterval = 30*millisecond, 30*millisecond, 200*millisecond
	s.faultDuration, s.faultInterval = 2*time.Second, 200*millisecond
	s.keyedPercent, s.undatedPercent = 80, 30
	s.hasTinyArchive = true
	s.settings.IdempotencyRetention = placement.UnlimitedRetention
	s.options.RecoveryTimeout = shortRecoveryTimeout
	s.options.Archive = c.drawArchiveOptions()
	s.options.Archive.TailBytes = 150
	return s
}

// runArchiveSeeds runs that scenario under the faults with the given names.
func runArchiveSeeds(t *testing.T, faultNames []string, configure func(*scenario), expected ...string) {
	t.Helper()
	runDirectedSeeds(t, 16, buildArchiveRun(faultNames, configure), expected...)
}

func buildArchiveRun(faultNames []string, configure func(*scenario)) func(*cluster) {
	return func(c *cluster) {
		s := c.buildArchiveScenario()
		for _, name := range faultNames {
			all := slices.Concat(faults, archiveFaults, []fault{historyChange})
			s.faults = append(s.faults, all[slices.IndexFunc(all, func(candidate fault) bool { return candidate.name == name })])
		}
		if configure != nil {
			configure(&s)
		}
		c.start(s)
		c.scheduleUpgrade()
		c.runFaultPhase()
		c.runConvergencePhase()
		c.runArchivePhase()
		c.runHistoryPhase()
		c.checkLinearizability()
	}
}

func TestResendsFindMergedFiles(t *testing.T) {
	runArchiveSeeds(t, []string{"archive stalled", "background jobs stalled", "graceful restart"},
		func(s *scenario) { s.options.Archive.MergedFileBytes = 16 << 10 },
		"archive: later step of a merge", "archive: merge into a merged run", "archive: record found for add",
		"archive: record found for resolve", "archive: record found for capture", "archive: record found for void",
		"archive: backup with files", "archive: pinned file superseded")
}

func TestNewLeaderRepeatsStaleChecks(t *testing.T) {
	runArchiveSeeds(t, []string{"handover to a lagging member"}, func(s *scenario) {
		s.options.Archive.TailBytes, s.faultDuration, s.faultInterval = 1, 7*time.Second, 100*millisecond
		s.diskLatency = millisecond / 5 // the member must be elected before a tick makes it apply
	},
		"archive: stale check in the log", "archive: rechecks")
}

func TestFilesSurviveCrashesBetweenSteps(t *testing.T) {
	runArchiveSeeds(t, []string{"crashes after archive steps", "crashes after archive steps", "full disk", "saves refused", "fetches refused"}, nil,
		"archive: crash after a step", "archive: save refused by a full disk", "archive: fetch failed")
}

// K351: the links never heal, and the tails must drain all the same.
func TestTailsBecomeFilesOnSlowLinks(t *testing.T) {
	runDirectedSeeds(t, 8, buildArchiveRun([]string{"crash of one node", "crashes after archive steps"}, func(s *scenario) {
		s.hasSlowFetches = true
		s.faultDuration = 4 * time.Second
		s.faultInterval = time.Second
	}), "archive: slow fetch canceled")
}

// With a file for each write, a member that restarts or changes its term nearly always has one that it has yet to list.
func TestFilesSurviveRestartsBeforeTheirAddFileIsApplied(t *testing.T) {
	runArchiveSeeds(t, []string{"crash of one node", "graceful restart", "handover to a lagging member", "crashes after archive steps"}, func(s *scenario) {
		s.options.Archive.TailBytes = 1
		s.faultDuration = 4 * time.Second
		s.faultInterval = 100 * millisecond
	}, "archive: crash after a step")
}

func TestDamagedCopiesAreNeverAbsentRecords(t *testing.T) {
	runArchiveSeeds(t, []string{copyDamage.name, leaderCopyLoss.name, "empty disk", "rolled-back disk"}, nil,
		"archive: copy damaged", "archive: peer checks", "disks wiped")
}

func TestFilesFollowMovedReplicas(t *testing.T) {
	runArchiveSeeds(t, []string{"map change", "fetches refused", "partition"}, func(s *scenario) {
		s.nodeCount, s.spareCount, s.settings.RebuildDelay = 8, 1, 200*millisecond
	}, "replica removed", "archive: listed file deleted")
}

func TestFormerMemberKeepsScarceFiles(t *testing.T) {
	runArchiveSeeds(t, []string{"holder drained beside members without files"}, func(s *scenario) {
		s.faultDuration, s.settings.RebuildDelay = 4*time.Second, 200*millisecond
	}, "replica removed", "archive: save refused by a full disk")
}

// The operator waits after each disk, as `wqkv status --check` does. The log returns long before the files.
func TestWipingEachDiskInTurnLosesNoFile(t *testing.T) {
	runDirectedSeeds(t, 12, func(c *cluster) {
		s := c.buildArchiveScenario()
		s.paymentInterval, s.requestInterval = 0, 100*millisecond
		c.start(s)
		c.runFor(2 * time.Second)
		c.areClientsStopped = c.drawPercent(50)
		shard := c.shards[1]
		for _, victim := range c.drawMembers(shard) {
			victim.stop(powerLoss)
			victim.fs = memfs.New()
			victim.refusesSaves = true
			c.schedule(c.drawDuration(4*time.Second), func() { victim.refusesSaves = false })
			victim.boot()
			c.runUntil(progressTimeout, func() string {
				if slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.process.hasRecovered() }) {
					return "a node has not recovered"
				}
				return ""
			})
			c.waitForCopies(shard)
			if !shard.canCheckKeys(^nodeSet(0)) {
				failf("a file has no good copy after the wipe of %s", victim.name)
			}
		}
		c.areClientsStopped = true
		c.runConvergencePhase()
		c.runArchivePhase()
	}, "archive: save refused by a full disk")
}

// An interrupted copy of a data directory leaves the names of its files without their content.
func TestTruncatingEachArchiveInTurnLosesNoFile(t *testing.T) {
	runDirectedSeeds(t, 6, func(c *cluster) {
		s := c.buildArchiveScenario()
		s.paymentInterval, s.requestInterval = 0, 100*millisecond
		c.start(s)
		c.runFor(2 * time.Second)
		c.areClientsStopped = true
		c.runFor(2 * time.Second)
		shard := c.shards[1]
		for _, victim := range c.drawMembers(shard) {
			victim.stop(powerLoss)
			for _, file := range shard.listed {
				if file.hasGoodCopyOn(victim) {
					c.count("archive: copy damaged")
					victim.fs.EditFile(file.path, func([]byte) []byte { return nil })
				}
			}
			victim.boot()
			c.runUntil(progressTimeout, func() string {
				if slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.process.hasRecovered() }) {
					return "a node has not recovered"
				}
				return ""
			})
			c.waitForCopies(shard)
			if !shard.canCheckKeys(^nodeSet(0)) {
				failf("a file has no good copy after the truncation on %s", victim.name)
			}
		}
		c.runConvergencePhase()
		c.runArchivePhase()
	}, "archive: copy damaged")
}

func TestDroppedFileRefusesItsWrites(t *testing.T) {
	runArchiveSeeds(t, []string{fileLoss.name}, nil, "archive: drop_file", "archive: write of a dropped file refused", "undated write refused",
		"archive: keyed write after the period of a dropped file")
}

func TestFiniteRetentionExpiresFiles(t *testing.T) {
	runArchiveSeeds(t, []string{retentionChange.name, "pause"}, func(s *scenario) { s.faultDuration = 5 * time.Second },
		"archive: file expired", "forgotten idempotency key refused")
}

func TestUpgradeMovesOldOutcomesToFiles(t *testing.T) {
	runArchiveSeeds(t, []string{"crash of one node", "partition"}, func(s *scenario) {
		s.protocolVersion, s.raisesVersion = protocol.Version4, true
		s.settings.IdempotencyRetention = idempotencyRetention
	}, "archive: record of protocol version 4 found")
}
