package storage_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const archiveShard = 7

// archiveSample is a file of one shard.
type archiveSample struct {
	descriptor archive.Descriptor
	content    []byte
}

func buildArchiveSample(t testing.TB, recordCount int) archiveSample {
	var builder archive.Builder
	builder.Reset(archive.Extent{Tails: archive.Range{First: 1, Last: 1}, Hashes: archive.AllHashes})
	random := rand.New(rand.NewPCG(1, 0))
	for range recordCount {
		builder.AddRecord(archive.Record{Hash: random.Uint64(), Body: make([]byte, 30)})
	}
	descriptor, content, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	return archiveSample{descriptor, content}
}

func (s archiveSample) getKey() archive.Key {
	return archive.Key{Shard: archiveShard, Name: s.descriptor.Name}
}

func (s archiveSample) saveIn(files *storage.Archive) error {
	return files.SaveFile(archiveShard, &s.descriptor, bytes.NewReader(s.content))
}

func (s archiveSample) verifyIn(files *storage.Archive) error {
	file := archive.File{Descriptor: &s.descriptor, Data: files.GetData(s.getKey())}
	return errors.Join(file.VerifyName(), file.VerifyRecords())
}

func openArchive(t testing.TB, options storage.Options) *storage.Archive {
	t.Helper()
	files, err := storage.OpenArchive(options)
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// A replica reports each listed file as flushed, also after a restart, and a quorum of reports ends the other copies.
func TestListedArchiveFileSurvivesPowerLoss(t *testing.T) {
	sample := buildArchiveSample(t, 200)
	for operationCount, isSaved := 0, false; !isSaved; operationCount++ {
		for seed := range uint64(16) {
			disk := memfs.New()
			files := openArchive(t, makeOptions(disk))
			disk.CrashAfter(operationCount)
			isSaved = sample.saveIn(files) == nil
			if seed%2 == 0 {
				disk.KillProcess()
				files = openArchive(t, makeOptions(disk))
			}
			wasListed := slices.Contains(files.ListKeys(), sample.getKey())
			disk.Crash(seed)

			files = openArchive(t, makeOptions(disk))
			isListed := slices.Contains(files.ListKeys(), sample.getKey())
			if isSaved && !wasListed || wasListed && !isListed || len(disk.ListPaths()) != len(files.ListKeys()) {
				t.Fatalf("crash after %d operations, seed %d: saved %v, listed %v, and then the files are %q",
					operationCount, seed, isSaved, wasListed, disk.ListPaths())
			}
			if err := sample.verifyIn(files); isListed && err != nil {
				t.Fatalf("crash after %d operations, seed %d: %v", operationCount, seed, err)
			}
		}
	}
}

func TestFailedSaveKeepsTheStoredArchiveFile(t *testing.T) {
	sample := buildArchiveSample(t, 200)
	disk := memfs.New()
	files := openArchive(t, makeOptions(disk))
	if err := sample.saveIn(files); err != nil {
		t.Fatal(err)
	}
	changed := slices.Clone(sample.content)
	changed[5000] ^= 1
	for name, source := range map[string]io.Reader{
		"changed": bytes.NewReader(changed),
		"cut":     bytes.NewReader(sample.content[:5000]),
		"empty":   bytes.NewReader(nil),
	} {
		err := files.SaveFile(archiveShard, &sample.descriptor, source)
		if _, ok := errors.AsType[*archive.DamageError](err); !ok {
			t.Errorf("a source that is %s gave the error %v, expected a DamageError", name, err)
		}
	}
	if err := files.SaveFile(archiveShard, &sample.descriptor, iotest.ErrReader(os.ErrDeadlineExceeded)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a source that timed out gave the error %v", err)
	}
	disk.SetCapacity(disk.UsedBytes() + memfs.BlockBytes)
	if err := sample.saveIn(files); !errors.Is(err, storage.ErrDiskFull) {
		t.Errorf("a full disk gave the error %v, expected ErrDiskFull", err)
	}
	if err := sample.verifyIn(files); err != nil || len(disk.ListPaths()) != 1 {
		t.Errorf("the files are %q, error %v; expected one intact file", disk.ListPaths(), err)
	}
}

func TestDamagedArchiveFileIsReportedAndReplaced(t *testing.T) {
	sample := buildArchiveSample(t, 30_000)
	options := storage.Options{Directory: t.TempDir()}
	files := openArchive(t, options)
	path := filepath.Join(options.Directory, "archive", "7-"+sample.descriptor.Name.String())
	for name, damage := range map[string]func() error{
		"removed":   func() error { return os.Remove(path) },
		"truncated": func() error { return os.Truncate(path, 70_001) },
		"deleted":   func() error { return errors.Join(files.DeleteFile(sample.getKey()), files.DeleteFile(sample.getKey())) },
	} {
		if err := errors.Join(sample.saveIn(files), sample.verifyIn(files), damage()); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if _, ok := errors.AsType[*archive.DamageError](sample.verifyIn(files)); !ok {
			t.Errorf("a file that is %s gave the error %v, expected a DamageError", name, sample.verifyIn(files))
		}
	}
	if err := errors.Join(sample.saveIn(files), os.WriteFile(path+".bak", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	files = openArchive(t, options)
	unaligned, err := io.ReadAll(io.NewSectionReader(files.GetData(sample.getKey()), 4097, 1<<30))
	if err != nil || !bytes.Equal(unaligned, sample.content[4097:]) || !slices.Equal(files.ListKeys(), []archive.Key{sample.getKey()}) {
		t.Errorf("read %d bytes, error %v, beside the keys %v; expected the rest of the one file", len(unaligned), err, files.ListKeys())
	}
}

func TestArchiveScrubFindsDamagedAndRemovedFiles(t *testing.T) {
	sample := buildArchiveSample(t, 30_000)
	options := storage.Options{Directory: t.TempDir()}
	files := openArchive(t, options)
	directory := filepath.Join(options.Directory, "archive")
	path := filepath.Join(directory, storage.FormatArchiveKey(sample.getKey()))
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("an empty archive has a directory, which earlier releases do not expect; error %v", err)
	}
	scrubFile := func() error { return files.ScrubFile(sample.getKey(), func() bool { return true }) }
	changed := slices.Clone(sample.content)
	changed[len(changed)-1] ^= 1
	if err := errors.Join(sample.saveIn(files), scrubFile(), os.WriteFile(path, changed, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, ok := errors.AsType[*archive.DamageError](scrubFile()); !ok {
		t.Errorf("the scrub of a changed file returned %v, expected a DamageError", scrubFile())
	}
	if err := os.RemoveAll(directory); err != nil {
		t.Fatal(err)
	}
	if lost := files.ListChangedKeys(); !slices.Equal(lost, []archive.Key{sample.getKey()}) {
		t.Errorf("the lost files are %v; expected the one of the removed directory", lost)
	}
	_ = sample.saveIn(files) // This save finds that the directory is gone.
	if err := errors.Join(sample.saveIn(files), scrubFile()); err != nil {
		t.Fatal(err)
	}
	if lost := files.ListChangedKeys(); len(lost) > 0 {
		t.Errorf("the lost files after the repair are %v", lost)
	}
}

// BenchmarkArchiveLookup reports the CPU time of a lookup in a file on the disk, which opens the file.
func BenchmarkArchiveLookup(b *testing.B) {
	sample := buildArchiveSample(b, 300_000)
	files := openArchive(b, storage.Options{Directory: b.TempDir()})
	if err := sample.saveIn(files); err != nil {
		b.Fatal(err)
	}
	readCPUTime := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on an invalid argument.
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	startNs := readCPUTime()
	for b.Loop() {
		hash := rand.Uint64()
		file := archive.File{Descriptor: &sample.descriptor, Data: files.GetData(sample.getKey())}
		if err := file.VisitRecords(archive.Range{First: hash, Last: hash}, func(archive.Record) {}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(readCPUTime()-startNs)/float64(b.N), "cpu-ns/op")
}

func TestChangedFilesAreFoundInBoundedSteps(t *testing.T) {
	const fileCount, maxStepCount = 5000, 2
	options := storage.Options{Directory: t.TempDir()}
	directory := filepath.Join(options.Directory, "archive")
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	resizeFiles := func(sizeBytes int) {
		for shard := range quorum.ShardID(fileCount) {
			if err := os.WriteFile(filepath.Join(directory, storage.FormatArchiveKey(archive.Key{Shard: shard})), make([]byte, sizeBytes), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	resizeFiles(1)
	files := openArchive(t, options)
	for _, key := range files.ListKeys() {
		if sizeBytes, err := files.MeasureFile(key); sizeBytes != 1 || err != nil {
			t.Fatalf("the size of %v is %d, error %v; expected 1", key, sizeBytes, err)
		}
	}
	resizeFiles(0)
	changedCount := 0
	for range maxStepCount {
		count := len(files.ListChangedKeys())
		if count == fileCount {
			t.Fatal("one step has measured every file, although no entry of the directory has changed")
		}
		changedCount += count
	}
	if changedCount != fileCount {
		t.Fatalf("%d steps found %d truncated files, expected %d", maxStepCount, changedCount, fileCount)
	}
}

func TestArchiveSavesAgainAfterAnyFailedOperation(t *testing.T) {
	sample := buildArchiveSample(t, 200)
	for operationCount, isSaved := 0, false; !isSaved; operationCount++ {
		disk := memfs.New()
		files := openArchive(t, makeOptions(disk))
		disk.FailAfter(operationCount)
		isSaved = sample.saveIn(files) == nil
		if isSaved {
			continue
		}
		if err := sample.saveIn(files); err != nil {
			t.Fatalf("the save after a failure of operation %d returned %v", operationCount, err)
		}
		disk.Crash(uint64(operationCount))
		if err := sample.verifyIn(openArchive(t, makeOptions(disk))); err != nil {
			t.Fatalf("after a failure of operation %d, a second save and a power loss: %v", operationCount, err)
		}
	}
}
