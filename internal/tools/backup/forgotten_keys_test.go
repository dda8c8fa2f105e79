package backup

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/placement"
)

func buildKeyedBackup(formatVersion int, horizons *outcome.Horizons) *Backup {
	return &Backup{
		Manifest: &Manifest{FormatVersion: formatVersion, IdempotencyRetention: 24 * time.Hour, Shards: []ShardFile{{}}},
		shards:   []verifiedShard{{recordCount: 1, horizons: horizons}},
	}
}

func TestRestoreRefusesClusterThatWouldRefuseOldClients(t *testing.T) {
	forgetful := buildKeyedBackup(4, nil)
	forgetful.Manifest.Shards[0].IdempotencyHorizonMs = 1
	clusterMap := &placement.Map{ProtocolVersion: formatVersion, Settings: placement.Settings{RequiresFirstSend: true}}
	for name, test := range map[string]struct {
		backup         *Backup
		expectsRefusal bool
	}{
		"all keys kept":              {buildKeyedBackup(5, &outcome.Horizons{}), true},
		"first_sent_at required":     {buildKeyedBackup(5, &outcome.Horizons{RequiresFirstSend: true}), false},
		"key forgotten":              {buildKeyedBackup(5, &outcome.Horizons{SentMs: 1}), false},
		"key forgotten at version 4": {forgetful, false},
	} {
		if test.backup.RequiresFirstSend() == test.expectsRefusal {
			t.Errorf("%s: RequiresFirstSend is %t, expected the opposite", name, test.expectsRefusal)
		}
		// That flag may be meant for the history.
		for _, options := range []RestoreOptions{{}, {AcceptsShorterRetention: true}} {
			err := test.backup.checkCompatibility(clusterMap, options)
			if (err != nil) != test.expectsRefusal || err != nil && !strings.Contains(err.Error(), "first_sent_at") {
				t.Errorf("%s: the error is %v, expected one about first_sent_at: %t", name, err, test.expectsRefusal)
			}
		}
	}
}

func TestSalvageCoversUndatedWriteOfFastCaller(t *testing.T) {
	writtenAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	lost := archive.Descriptor{
		Extent:  archive.Extent{Tails: archive.Range{First: 1, Last: 1}, Hashes: archive.AllHashes},
		Summary: archive.Summary{RecordCount: 1, MaxTime: archive.ConvertTime(writtenAt.UnixMilli())},
	}
	for _, hasOnlyDatedRecords := range []bool{false, true} {
		b := buildKeyedBackup(formatVersion, &outcome.Horizons{})
		b.Manifest.StartedAt = writtenAt.Add(time.Minute)
		b.Manifest.Archive = &ArchiveSummary{LostFiles: []string{lost.Name.String()}}
		b.shards[0].hasOnlyDatedRecords = hasOnlyDatedRecords
		catalog := &b.shards[0].catalogs.Outcomes
		if !catalog.AddTail(lost) || !catalog.DropFile(lost.Name) {
			t.Fatal("the catalog did not take and drop the file")
		}
		isRefused := writtenAt.Add(10*time.Minute).UnixMilli() < b.mergeHorizons(b.Manifest.StartedAt).SentMs
		if isRefused == hasOnlyDatedRecords || isRefused != (b.DescribeRefusedKeys(b.Manifest.StartedAt) != "") {
			t.Errorf("with only dated records %t, a time 10 minutes after the file is refused: %t; the note is %q",
				hasOnlyDatedRecords, isRefused, b.DescribeRefusedKeys(b.Manifest.StartedAt))
		}
	}
}

func TestSalvageHorizonCoversWritesWithoutOutcome(t *testing.T) {
	salvagedAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	restoredAt := salvagedAt.Add(time.Hour)
	for name, test := range map[string]struct {
		startedAt, finishedAt time.Time
		hasMissingShard       bool
		expectedHorizon       time.Time
	}{
		"lost file and a slow clock":     {salvagedAt.Add(-time.Hour), salvagedAt, false, salvagedAt},
		"lost file and a fast clock":     {salvagedAt, salvagedAt.Add(24 * time.Hour), false, restoredAt},
		"missing shard":                  {salvagedAt, salvagedAt, true, salvagedAt.Add(10 * time.Minute)},
		"missing shard and a slow clock": {salvagedAt.Add(-time.Hour), salvagedAt, true, salvagedAt.Add(10 * time.Minute)},
	} {
		b := buildKeyedBackup(formatVersion, &outcome.Horizons{})
		b.Manifest.StartedAt, b.Manifest.FinishedAt = test.startedAt, test.finishedAt
		if test.hasMissingShard {
			b.Manifest.Unmatched = &Unmatched{MissingShards: []int{1}}
		} else {
			b.Manifest.Archive = &ArchiveSummary{LostFiles: []string{"name"}}
		}
		horizonMs := b.mergeHorizons(restoredAt).SentMs
		if horizonMs != test.expectedHorizon.UnixMilli() {
			t.Errorf("%s: the horizon of first_sent_at is %s, expected %v", name, formatTime(horizonMs), test.expectedHorizon)
		}
		earlyHorizons := b.mergeHorizons(salvagedAt)
		admittedMs := earlyHorizons.FindAdmittedMs(salvagedAt.UnixMilli())
		if (admittedMs == salvagedAt.Add(10*time.Minute).UnixMilli()) != test.hasMissingShard {
			t.Errorf("%s: request IDs are admitted from %s, expected 10 minutes after the salvage only with a missing shard", name, formatTime(admittedMs))
		}
	}
}
