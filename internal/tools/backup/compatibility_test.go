package backup

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
)

func TestRestoreRefusesFormatAboveProtocolVersion(t *testing.T) {
	oldCluster := &placement.Map{ProtocolVersion: protocol.Version4}
	options := RestoreOptions{AcceptsOlderProtocol: true}
	for _, version := range []int{1, 2, 3, 4} {
		requireNoError(t, (&Backup{Manifest: &Manifest{FormatVersion: version}}).checkCompatibility(oldCluster, options))
	}
	requireErrorText(t, (&Backup{Manifest: &Manifest{FormatVersion: 5}}).checkCompatibility(oldCluster, options), "protocol version 4")
}

func TestRestoreRefusesClusterBelowVersion6(t *testing.T) {
	backup := &Backup{Manifest: &Manifest{FormatVersion: 5}}
	clusterMap := &placement.Map{ProtocolVersion: protocol.Version5}
	requireErrorText(t, backup.checkCompatibility(clusterMap, RestoreOptions{AcceptsShorterRetention: true}), "after its first expires_at")
	requireNoError(t, backup.checkCompatibility(clusterMap, RestoreOptions{AcceptsOlderProtocol: true}))
	clusterMap.ProtocolVersion = protocol.Version6
	requireNoError(t, backup.checkCompatibility(clusterMap, RestoreOptions{}))
}

func TestRestoreInfersRetentionFromAges(t *testing.T) {
	clusterMap := &placement.Map{ProtocolVersion: protocol.Latest, Settings: placement.Settings{IdempotencyRetention: time.Minute}}
	legacy := &Backup{Manifest: &Manifest{FormatVersion: 3}, shards: []verifiedShard{{}, {recordCount: 1, maxAgeMs: 60_000}}}
	requireNoError(t, legacy.checkCompatibility(clusterMap, RestoreOptions{}))
	legacy.shards[1].maxAgeMs = 61_000
	requireErrorText(t, legacy.checkCompatibility(clusterMap, RestoreOptions{}), "at least 1m1s")
}
