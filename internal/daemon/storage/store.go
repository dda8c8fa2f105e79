// Package storage makes a node's state durable: one log of opaque atomic batches, checkpoint
// blobs and the cluster map, all in one directory. docs/formats.md specifies the files.
package storage

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"bunting.example/wqkv/internal/base/protocol"
)

// Errors that callers distinguish with errors.Is.
var (
	ErrCorrupt          = errors.New("stored data is corrupt")
	ErrNewerFormat      = errors.New("stored data has a newer format version")
	ErrLocked           = errors.New("data directory is locked by another process")
	ErrForeignDirectory = errors.New("data directory belongs to another cluster or node")
	ErrClosed           = errors.New("store is closed")
	// ErrFileMissing is permanent: a restart would not find what the store has written.
	ErrFileMissing = errors.New("a data file was deleted, replaced or unmounted while the node ran")
	// ErrDiskFull means that the call had no effect and may be repeated once space is freed.
	ErrDiskFull = errors.New("disk is full")
)

// IsRetryable reports an error that preceded any write and whose cause can pass, such as a full disk or
// a shortage of file descriptors. The call may be repeated with the same arguments.
func IsRetryable(err error) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	precedesWrite := isLinkError || isPathError && slices.Contains([]string{"open", "stat", "statfs"}, pathError.Op)
	errno, _ := errors.AsType[syscall.Errno](err)
	return errors.Is(err, ErrDiskFull) || precedesWrite && slices.Contains(transientErrnos, errno)
}

var transientErrnos = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EACCES, syscall.EPERM, syscall.EAGAIN, syscall.EINTR}

// Store is the durable state of one node.
type Store interface {
	// SetMarker makes the store keep marker up to date. Replay compares the log with a marker that is set before it.
	SetMarker(marker *FlushMarker)
	// MarkVerified declares that the log lacks nothing that any reply depended on, so that the next start can verify it.
	MarkVerified()
	// MarkUnverified undoes that. Neither does I/O.
	MarkUnverified()
	// GetLineageID returns, after Replay, the boot ID of the last start that the marker did not verify.
	GetLineageID() uint64

	// Replay visits the log in order. Call it once, before Append and Truncate. batch is borrowed.
	// It may begin before the Truncate point. Every visited batch is durable.
	Replay(visit func(sequence uint64, batch []byte) error) (ReplayReport, error)
	// Append writes batch atomically and returns once it is durable. It has one caller, which uses
	// consecutive sequences. After an I/O error that is not retryable, all later calls fail.
	Append(sequence uint64, batch []byte) error
	// Truncate may drop the batches with a sequence below before. It may run concurrently with Append.
	Truncate(before uint64) error
	// ReleaseSpareSegments frees most of the space that is prepared for later batches. It may run concurrently with Append.
	ReleaseSpareSegments() error

	// WriteCheckpoint stores source atomically and returns its length once it is durable.
	// The checkpoint methods may run concurrently with every other method.
	WriteCheckpoint(id uint64, source io.WriterTo) (sizeBytes int64, err error)
	// ReadCheckpoint passes only verified bytes to read. A corrupt or missing checkpoint is ErrCorrupt.
	ReadCheckpoint(id uint64, read func(io.Reader) error) (sizeBytes int64, err error)
	// DeleteCheckpoint succeeds if the checkpoint is absent. A crash may undo the deletion.
	DeleteCheckpoint(id uint64) error
	// ListCheckpoints returns the IDs in ascending order.
	ListCheckpoints() ([]uint64, error)

	// GetBinding returns the binding of the directory. It may be called before Replay.
	GetBinding() Binding
	// IsCopy reports that the files were recreated since the last Replay, as by cp or rsync. Replay ends that.
	IsCopy() bool
	// Bind durably sets the cluster ID, or returns ErrForeignDirectory if another is set. It never lowers the protocol version.
	Bind(binding Binding) error
	// LowerProtocolVersion undoes a Bind to a later version. The directory must have no data of that version.
	LowerProtocolVersion(version protocol.Version) error
	// EnableSectorChecksums makes all later batches use the log format of protocol version 5. It does no I/O, and may be
	// called at any time. After the next Append it is permanent, and earlier releases refuse the directory.
	EnableSectorChecksums()

	// SaveClusterMap replaces the stored cluster map atomically and durably.
	SaveClusterMap(encoded []byte) error
	// LoadClusterMap returns nil if the map is absent or corrupt.
	LoadClusterMap() ([]byte, error)

	// CheckFiles fails the store, with ErrFileMissing, if a restart would not find all its files. Call it periodically after Replay.
	CheckFiles() error
	// Scrub verifies the content of every file once, and reports the damaged ones. It calls pause before each read of
	// up to 256 KiB, and ends if that returns false. After Replay, it may run concurrently with every other method.
	Scrub(pause func() bool, report func(Damage)) error
	// MeasureBatch returns the disk space that Append takes for a batch of batchBytes.
	MeasureBatch(batchBytes int) int
	// FreeBytes returns the space available on the file system.
	FreeBytes() (int64, error)
	// CountFreeInodes returns how many more files the file system can hold.
	CountFreeInodes() (uint64, error)
	// Close releases the directory. Append must have returned.
	Close() error
}

// ReplayReport describes the log. Damaged and Copied are reported again after every restart until
// one Append has succeeded, so that the caller can record them in that batch.
type ReplayReport struct {
	// NextSequence is the sequence for the next Append, at least 1.
	NextSequence uint64
	// Damaged reports corruption other than a torn tail, or the loss of flushed batches: only the intact prefix was visited.
	Damaged bool
	// Copied reports that the files may be an old copy: they were recreated, or are behind the marker.
	Copied bool
	// Verified reports that the marker shows the log to be complete.
	Verified bool
}

// Options configures Open.
type Options struct {
	Directory   string
	ClusterName string
	NodeName    string
	// BootID is random and new for every Open. With 0, the next start is never verified.
	BootID uint64
	// FS replaces the operating system's file system. The store is then deterministic and starts no goroutine.
	FS FS
	// SegmentBytes is the capacity of a full-size log segment; 0 selects 8 MiB. It may change between runs.
	SegmentBytes int64
}
