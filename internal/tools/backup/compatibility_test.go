package backup

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
)

func TestRestoreRefusesFormatAboveProtocolVersion(t *testing.T) {
	oldCluster := &placement.Map{ProtocolVersion: protocol.Version4}
	for _, version := range []int{1, 2, 3, 4} {
		requireNoError(t, (&Backup{Manifest: &Manifest{FormatVersion: version}}).checkCompatibility(oldCluster, RestoreOptions{}))
	}
	requireErrorText(t, (&Backup{Manifest: &Manifest{FormatVersion: 5}}).checkCompatibility(oldCluster, RestoreOptions{}), "protocol version 4")
}

func TestRestoreInfersRetentionFromAges(t *testing.T) {
	clusterMap := &placement.Map{ProtocolVersion: protocol.Latest, Settings: placement.Settings{IdempotencyRetention: time.Minute}}
	legacy := &Backup{Manifest: &Manifest{FormatVersion: 3}, shards: []verifiedShard{{}, {recordCount: 1, maxAgeMs: 60_000}}}
	requireNoError(t, legacy.checkCompatibility(clusterMap, RestoreOptions{}))
	legacy.shards[1].maxAgeMs = 61_000
	requireErrorText(t, legacy.checkCompatibility(clusterMap, RestoreOptions{}), "at least 1m1s")
}
