package storage_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/daemon/storage"
)

func TestBatchReadsEachLookupAndLeavesErrorsToSingleReads(t *testing.T) {
	directory := t.TempDir()
	files := openArchive(t, storage.Options{Directory: directory})
	intact := buildArchiveSample(t, 5000)
	small := buildArchiveSample(t, 3)
	removed := buildArchiveSample(t, 100)
	truncated := buildArchiveSample(t, 200)
	samples := []*archiveSample{&intact, &small, &removed, &truncated}
	for _, sample := range samples {
		if err := sample.saveIn(files); err != nil {
			t.Fatal(err)
		}
	}
	getPath := func(sample archiveSample) string {
		return filepath.Join(directory, "archive", storage.FormatArchiveKey(sample.getKey()))
	}
	if err := errors.Join(os.Remove(getPath(removed)), os.Truncate(getPath(truncated), 0)); err != nil {
		t.Fatal(err)
	}
	// These are the first hashes of each sample, so the intact file has them all.
	random := rand.New(rand.NewPCG(1, 0))
	var lookups []archive.Lookup
	for index := range 70 {
		sample := samples[index%len(samples)]
		lookups = append(lookups, archive.Lookup{Key: sample.getKey(), File: &sample.descriptor, Hash: random.Uint64()})
	}
	verifyContent := func(index int, content []byte) {
		sample := samples[index%len(samples)]
		var expected []byte
		if sample == &intact || sample == &small {
			expected = sample.content[lookups[index].GetOffset():][:archive.LookupBytes]
		}
		if !bytes.Equal(content, expected) {
			t.Errorf("lookup %d has %d bytes, which differ from the expected %d", index, len(content), len(expected))
		}
	}
	var batches sync.WaitGroup
	for range 4 {
		batches.Go(func() { files.ReadBatch(lookups, verifyContent) })
	}
	batches.Wait()

	var foundCount, damageCount int
	archive.OpenLookups(files, lookups, func(index int, file archive.File) {
		hash := lookups[index].Hash
		err := file.VisitRecords(archive.Range{First: hash, Last: hash}, func(archive.Record) { foundCount++ })
		if _, ok := errors.AsType[*archive.DamageError](err); ok {
			damageCount++
		}
	})
	if foundCount != 19 || damageCount != 34 {
		t.Errorf("found %d records and %d damaged reads, expected 18 records of the intact file, 1 of the small one and 34", foundCount, damageCount)
	}
}
