package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func drawHashes(random *rand.Rand, count int) (hashes []uint64) {
	for range count {
		hashes = append(hashes, random.Uint64())
	}
	return hashes
}

func (a *testArchive) scanRecords() (scanned []Record) {
	requireNoError(a.t, a.catalog.ScanRecords(a.getData, func(record Record) error {
		record.Body = bytes.Clone(record.Body)
		scanned = append(scanned, record)
		return nil
	}))
	return scanned
}

func groupByHash(records []Record) map[uint64][]Record {
	groups := map[uint64][]Record{}
	for _, record := range records {
		groups[record.Hash] = append(groups[record.Hash], record)
	}
	return groups
}

func TestScanVisitsEachRecordOnceAndOldestFirst(t *testing.T) {
	a := newTestArchive(t)
	hashes := append(drawHashes(rand.New(rand.NewPCG(1, 0)), 300), 0, AllHashes.Last)
	checkScan := func() {
		t.Helper()
		scanned := a.scanRecords()
		slices.Reverse(scanned)
		if !reflect.DeepEqual(groupByHash(scanned), groupByHash(a.records)) {
			t.Fatalf("the scan has %d records, expected the %d that were added, in their order", len(scanned), len(a.records))
		}
	}
	checkScan()
	for _, count := range []int{len(hashes), 0, 100, len(hashes), 7} {
		a.addTail(slices.Concat(hashes[:count], hashes[:count/3])...)
		checkScan()
	}
	const third = 1 << 64 / 3
	for _, step := range []Range{{0, third}, {third + 1, 2 * third}, {2*third + 1, AllHashes.Last}} {
		a.mergeTails(2, 4, step)
		checkScan()
	}
}

func TestScanFailsAtDamage(t *testing.T) {
	a := newTestArchive(t)
	a.files[a.addTail(1, 2, 3).Name][20] ^= 1
	err := a.catalog.ScanRecords(a.getData, func(Record) error { return nil })
	if _, ok := errors.AsType[*DamageError](err); !ok {
		t.Errorf("the scan returned %v, expected a DamageError", err)
	}
}

// In the order of the file, a sixteenth of the records would share a sixteenth of the home pages.
func TestPartOfScanMakesFileWithShortLookups(t *testing.T) {
	a := newTestArchive(t)
	a.builder.Reset(Extent{Tails: Range{First: 1, Last: 1}, Hashes: AllHashes})
	for _, record := range generateOutcomes(1, 130_000) {
		a.builder.AddRecord(record)
	}
	a.catalog.AddTail(a.storeFile())
	part := a.scanRecords()[10_000:34_000]
	descriptor, content := buildFile(t, Extent{Tails: Range{First: 1, Last: 1}, Hashes: AllHashes}, part)
	data := &countingReader{ReaderAt: bytes.NewReader(content)}
	for _, record := range part {
		requireNoError(t, File{&descriptor, data}.VisitRecords(Range{record.Hash, record.Hash}, func(Record) {}))
	}
	readsPerLookup := float64(data.readCount) / float64(len(part))
	t.Logf("%.3f reads per lookup", readsPerLookup)
	if readsPerLookup > 1.2 {
		t.Errorf("a lookup takes %.2f reads, expected at most 1.2", readsPerLookup)
	}
}
