package storage_test

import (
	"errors"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// machine restarts a store on any disk, with one marker.
type machine struct {
	t      *testing.T
	marker *storage.FlushMarker
	store  storage.Store
	report storage.ReplayReport
	// lastBootID is shared by the machines of a test.
	lastBootID *uint64
}

// startVerifiedMachine returns a running store that has two batches and passes verification on.
func startVerifiedMachine(t *testing.T) (*machine, *memfs.FS) {
	m, disk := &machine{t: t, marker: new(storage.FlushMarker), lastBootID: new(uint64)}, memfs.New()
	m.requireStart(disk, false, false)
	m.store.MarkVerified()
	m.appendBatches(2)
	return m, disk
}

func (m *machine) start(disk *memfs.FS) (err error) {
	*m.lastBootID++
	options := makeOptions(disk)
	options.BootID = *m.lastBootID
	if m.store, err = storage.Open(options); err != nil {
		return err
	}
	m.store.SetMarker(m.marker)
	m.report, err = m.store.Replay(func(uint64, []byte) error { return nil })
	return err
}

func (m *machine) requireStart(disk *memfs.FS, isOld, isVerified bool) {
	m.t.Helper()
	disk.KillProcess()
	requireNoError(m.t, m.start(disk))
	if m.report.Copied != isOld || m.report.Verified != isVerified {
		m.t.Fatalf("report is %+v, expected Copied %t and Verified %t", m.report, isOld, isVerified)
	}
}

func (m *machine) appendBatches(count int) {
	m.t.Helper()
	for range count {
		requireNoError(m.t, m.store.Append(m.report.NextSequence, []byte("batch")))
		m.report.NextSequence++
	}
}

func TestDiskBehindMarkerIsOldUntilThatIsRecorded(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	image := disk.Clone(memfs.AsImage)
	m.appendBatches(1)
	m.requireStart(image, true, false)
	m.marker = new(storage.FlushMarker)
	m.requireStart(image, true, false)
	m.appendBatches(1)
	m.requireStart(image, false, false)
}

func TestUnverifiedBootPassesNoVerificationOn(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	m.marker = new(storage.FlushMarker)
	for range 2 {
		m.requireStart(disk, false, false)
		m.appendBatches(1)
	}
	m.store.MarkVerified()
	m.requireStart(disk, false, true)
}

func TestDiskThatRanElsewhereIsUnverified(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	other := &machine{t: t, marker: new(storage.FlushMarker), lastBootID: m.lastBootID}
	other.requireStart(disk, false, false)
	other.appendBatches(1)
	image := disk.Clone(memfs.AsImage)
	other.appendBatches(1)
	m.requireStart(image, false, false)
}

// killAfterFlush leaves a batch on the disk that the marker does not cover.
func (m *machine) killAfterFlush() {
	m.store.SetMarker(new(storage.FlushMarker))
	m.appendBatches(1)
}

func TestMarkerCoversBatchThatOnlyReplayFound(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	image := disk.Clone(memfs.AsImage)
	m.killAfterFlush()
	m.requireStart(disk, false, true)
	m.requireStart(image, true, false)
}

func TestForkOfEqualLengthIsUnverified(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	image := disk.Clone(memfs.AsImage)
	m.killAfterFlush()
	m.requireStart(image, false, true)
	m.appendBatches(1)
	m.requireStart(disk, false, false)
}

func TestKillAtEveryOperationKeepsDiskVerified(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	for operationCount, err := 0, memfs.ErrCrashed; errors.Is(err, memfs.ErrCrashed); operationCount++ {
		for range 2 {
			disk.KillProcess()
			disk.CrashAfter(operationCount)
			if err = m.start(disk); err == nil {
				err = m.store.Append(m.report.NextSequence, nil)
			}
		}
		m.requireStart(disk, false, true)
	}
}

func TestMarkerSetAfterReplayTakesOver(t *testing.T) {
	m, disk := startVerifiedMachine(t)
	m.marker = new(storage.FlushMarker)
	m.store.SetMarker(m.marker)
	m.requireStart(disk, false, true)
}
