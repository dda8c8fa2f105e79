// Package backup reads a consistent snapshot of a running cluster, for a backup or an export, and restores a backup into a new cluster.
//
// A backup is one file per data shard, one of the transfers in flight, the archive files, and a manifest.
// The manifest gets its name last,
// after everything else is flushed, so a directory without it is incomplete. It contains
// the SHA-256 of every shard file and of itself, and the shard files contain those of the archive files.
package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

const (
	formatVersion = 6
	transfersName = "transfers.pb"
	manifestName  = "manifest.json"
	// Balances are readable only by the user who made the backup.
	fileMode      = 0o600
	directoryMode = 0o700
)

// Manifest describes a complete backup.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	ClusterName   string `json:"cluster_name"`
	// StartedAt is by the lower of the ClockBounds and FinishedAt by the upper, so the copy was made between them.
	StartedAt  time.Time `json:"started_at"`
	FinishedAt time.Time `json:"finished_at"`
	// Shards[i] describes data shard i+1.
	Shards []ShardFile `json:"shards"`
	// Transfers, Consistency and Totals are absent in format version 1.
	Transfers   *ShardFile  `json:"transfers,omitempty"`
	Consistency Consistency `json:"consistency,omitempty"`
	Totals      *Totals     `json:"totals,omitempty"`
	// Unmatched is absent if the backup conserves money.
	Unmatched *Unmatched `json:"unmatched,omitempty"`
	// ClusterID, RequiresFirstSend and Archive are absent below format version 5, whose readers would compute another checksum.
	ClusterID string `json:"cluster_id,omitempty"`
	// RequiresFirstSend means that the backup may lack the outcome of an idempotency key that has no first_sent_at.
	RequiresFirstSend bool            `json:"requires_first_sent_at,omitempty"`
	Archive           *ArchiveSummary `json:"archive,omitempty"`
	// DefaultAsset is the copied cluster's setting.
	DefaultAsset string `json:"default_asset,omitempty"`
	// Cursor is that of the copied cluster's feed after the backup. It is absent while history is off, and in a salvage.
	Cursor string `json:"cursor,omitempty"`
	// Checksum is the SHA-256 of the manifest's compact JSON with an empty Checksum. It identifies the backup.
	Checksum string `json:"checksum"`

	// These are stored in the file of the transfers. Backups up to commit 6a4e5e2 lack them.
	IdempotencyRetention time.Duration             `json:"-"`
	InDoubt              []*wqkvv1.InDoubtTransfer `json:"-"`
	// WrittenOff is stored in the shard files.
	WrittenOff []*wqkvv1.InDoubtTransfer `json:"-"`
	// UncapturableHolds is not stored. Only Open sets it.
	UncapturableHolds []*UncapturableHold `json:"-"`
	// Traffic is not stored. Only Create sets it.
	Traffic *ArchiveTraffic `json:"-"`
}

// ArchiveSummary describes the archive files of a backup.
type ArchiveSummary struct {
	FileCount int   `json:"files"`
	FileBytes int64 `json:"bytes"`
	// These are the names of outcome and history files that the catalogs list, and of which a salvage found no good copy.
	LostFiles        []string `json:"lost_files,omitempty"`
	LostHistoryFiles []string `json:"lost_history_files,omitempty"`
}

func summarizeArchive(files []archiveFile) *ArchiveSummary {
	summary := &ArchiveSummary{FileCount: len(files)}
	for _, file := range files {
		summary.FileBytes += file.GetFileBytes()
	}
	return summary
}

// ShardFile describes one shard at one log index.
type ShardFile struct {
	AppliedIndex uint64 `json:"applied_index"`
	MaxVersion   uint64 `json:"max_version"`
	// RequestHorizonMs is after the timestamp of every request ID that the shard had applied.
	RequestHorizonMs     int64  `json:"request_horizon_ms"`
	IdempotencyHorizonMs int64  `json:"idempotency_horizon_ms,omitempty"`
	KeyCount             int64  `json:"key_count"`
	SHA256               string `json:"sha256"`
}

// CountKeys returns the number of keys in the backup.
func (m *Manifest) CountKeys() (keyCount int64) {
	for _, shard := range m.Shards {
		keyCount += shard.KeyCount
	}
	return keyCount
}

func (m *Manifest) computeChecksum() (string, error) {
	unsigned := *m
	unsigned.Checksum = ""
	encoded, err := json.Marshal(unsigned)
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

// getFileChecksums returns the SHA-256 of each file that m describes, by file name.
func (m *Manifest) getFileChecksums() map[string]string {
	checksums := map[string]string{}
	for index, shard := range m.Shards {
		checksums[buildShardName(index)] = shard.SHA256
	}
	if m.Transfers != nil {
		checksums[transfersName] = m.Transfers.SHA256
	}
	return checksums
}

// commitManifest completes the backup. It fails if a file of manifest was deleted or changed,
// which writeFile does not detect while the staging directory exists.
func (d *outputDirectory) commitManifest(manifest *Manifest) (err error) {
	if manifest.Checksum, err = manifest.computeChecksum(); err != nil {
		return err
	}
	checksums := manifest.getFileChecksums()
	for name, checksum := range checksums {
		if err := d.verifyChecksum(name, checksum); err != nil {
			return d.wrapError(err)
		}
	}
	if err := d.writeFile(manifestName, func(file io.Writer) error {
		encoder := json.NewEncoder(file)
		encoder.SetIndent("", "  ")
		return errors.Join(encoder.Encode(manifest), syncPath(d.path)) // the other files' names precede the manifest's
	}); err != nil {
		return err
	}
	// Reading a large backup is slow, so a file may have been deleted since its verification.
	names := slices.Collect(maps.Keys(checksums))
	if manifest.Archive != nil && manifest.Archive.FileCount > 0 {
		names = append(names, archiveName)
	}
	for _, name := range names {
		if _, err := os.Stat(filepath.Join(d.path, name)); err != nil {
			return d.wrapError(err)
		}
	}
	return syncPath(d.path)
}

func readManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s does not exist: the directory is not a backup, or the backup is incomplete", path)
	} else if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	err = json.Unmarshal(encoded, manifest)
	if manifest.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%s has format version %d, and this wqkv reads up to %d; use a newer wqkv", path, manifest.FormatVersion, formatVersion)
	} else if err != nil {
		return nil, fmt.Errorf("%s is corrupt: %w", path, err)
	}
	if checksum, err := manifest.computeChecksum(); err != nil || checksum != manifest.Checksum {
		return nil, fmt.Errorf("%s is corrupt: its checksum does not match its content", path)
	}
	return manifest, nil
}
