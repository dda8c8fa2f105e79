package sim

import (
	"testing"
	"time"
)

// runHistorySeeds is runArchiveSeeds with history.
func runHistorySeeds(t *testing.T, retention time.Duration, faultNames []string, expected ...string) {
	t.Helper()
	runArchiveSeeds(t, faultNames, func(s *scenario) {
		s.historyRetention = retention
		s.settings.HistoryRetention = retention
	}, expected...)
}

func TestStatementsAndSnapshotsAddUpThroughMerges(t *testing.T) {
	runHistorySeeds(t, longHistoryRetention, []string{"graceful restart", "crashes after archive steps", "empty disk"},
		"history: merged file", "history: page", "history: snapshot plus feed", "history: transfer_in", "history: hold_expired",
		"history: feed page of a file", "history: feed rebuilt all keys")
}

func TestDamagedHistoryFilesLeaveNoGap(t *testing.T) {
	runHistorySeeds(t, longHistoryRetention, []string{leaderCopyLoss.name, copyDamage.name, fileLoss.name},
		"archive: copy damaged", "history: record removed by drop_file", "history: statement ends at retained_since")
}

func TestHistoryExpiresOnlyAfterItsRetention(t *testing.T) {
	runHistorySeeds(t, shortRetention, []string{"pause", "crash of one node"}, "history: record removed by advance", "history: all records expired")
}

func TestHistoryIsTurnedOffAndOnUnderLoad(t *testing.T) {
	runHistorySeeds(t, longHistoryRetention, []string{historyChange.name, "partition"}, "history: record removed by set_settings",
		"history: feed refused an expired cursor")
}

func TestListedPeriodsGetNoFurtherChange(t *testing.T) {
	runHistorySeeds(t, longHistoryRetention, []string{"slow sender", "late flushes", "partition"}, "history: period")
}

func TestTailsThatWaitForFilesStayBoundedAndAreSplit(t *testing.T) {
	// Only about one seed in eight finds the mutant split_loses_the_tail.
	runDirectedSeeds(t, 96, buildArchiveRun([]string{"fetches refused", "saves refused", "crash of one node"}, func(s *scenario) {
		s.historyRetention = longHistoryRetention
		s.settings.HistoryRetention = longHistoryRetention
		s.options.MaxTailBytes = 256
		s.options.Archive.TailBytes = 64
		s.options.Archive.HistoryTailFactor = 1
		s.variesArchiveOptions = false
	}), "archive: split_frozen_tail")
}
