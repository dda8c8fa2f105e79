package archive

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/base/codec"
)

// testArchive is a catalog with its files in memory, beside every record that it was given.
type testArchive struct {
	t       failer
	catalog Catalog
	files   map[Name][]byte
	// records are newest first. The body of each is unique.
	records []Record
	builder Builder
}

func newTestArchive(t failer) *testArchive { return &testArchive{t: t, files: map[Name][]byte{}} }

func (a *testArchive) getData(name Name) io.ReaderAt { return bytes.NewReader(a.files[name]) }

func (a *testArchive) storeFile() Descriptor {
	descriptor, content := finishFile(a.t, &a.builder)
	a.files[descriptor.Name] = content
	return descriptor
}

// addTail adds a tail with one record per hash. Their time is the tail's number.
func (a *testArchive) addTail(hashes ...uint64) Descriptor {
	number := a.catalog.GetLastTail() + 1
	a.builder.Reset(Extent{Tails: Range{First: number, Last: number}, Hashes: AllHashes})
	var added []Record
	for index, hash := range hashes {
		added = append(added, Record{Hash: hash, Time: Time(number), Body: codec.AppendUint64(nil, number<<32+uint64(index))})
		a.builder.AddRecord(added[index])
	}
	a.records = append(added, a.records...)
	file := a.storeFile()
	if !a.catalog.AddTail(file) {
		a.t.Fatalf("the catalog refused tail %d", number)
	}
	return file
}

func (a *testArchive) buildMerged(extent Extent) Descriptor {
	merge, ok := a.catalog.PrepareMerge(extent)
	if !ok {
		a.t.Fatalf("%+v is not a step of a merge", extent)
	}
	requireNoError(a.t, a.builder.LoadMerge(merge, a.getData))
	return a.storeFile()
}

func (a *testArchive) mergeTails(first, last uint64, hashes Range) {
	if !a.catalog.AddMerged(a.buildMerged(Extent{Tails: Range{First: first, Last: last}, Hashes: hashes})) {
		a.t.Fatalf("the catalog refused the merge of tails %d to %d", first, last)
	}
}

func (a *testArchive) findRecords(hash uint64) (found []Record) {
	hashes := Range{First: hash, Last: hash}
	for descriptor := range a.catalog.ListFiles(hashes) {
		var err error
		found, err = appendRecords(found, File{descriptor, a.getData(descriptor.Name)}, hashes)
		requireNoError(a.t, err)
	}
	return found
}

// checkRecords requires each record from the horizon on, once and in order, and no record that was never added.
func (a *testArchive) checkRecords() {
	byHash := map[uint64][]Record{}
	for _, record := range a.records {
		byHash[record.Hash] = append(byHash[record.Hash], record)
	}
	for hash, added := range byHash {
		found := a.findRecords(hash)
		for _, record := range added {
			if len(found) > 0 && reflect.DeepEqual(found[0], record) {
				found = found[1:]
			} else if record.Time >= a.catalog.GetHorizon() {
				a.t.Fatalf("the record %+v is missing or out of order, at the horizon %d", record, a.catalog.GetHorizon())
			}
		}
		if len(found) > 0 {
			a.t.Fatalf("hash %016x has the further records %+v", hash, found)
		}
	}
}

// Leaders with different policies plan steps, whose files arrive late, in any order and more than once.
// checkChanges compares VisitChanges, IsSame and HasFile with the sets of names.
func checkChanges(t *rapid.T, old, next *Catalog) {
	names := collectNames(old)
	expected := collectNames(next)
	if next.IsSame(old) && !maps.Equal(names, expected) {
		t.Fatalf("catalogs with different files count as the same")
	}
	for file := range old.ListFiles(AllHashes) {
		if next.HasFile(file) != expected[file.Name] {
			t.Fatalf("HasFile is %t for %+v", next.HasFile(file), file.Extent)
		}
	}
	setName := func(file *Descriptor, isListed bool) {
		if names[file.Name] == isListed || expected[file.Name] != isListed {
			t.Fatalf("the file of %+v has not changed, or was visited twice", file.Extent)
		}
		names[file.Name] = isListed
	}
	next.VisitChanges(old, func(file *Descriptor) { setName(file, true) }, func(file *Descriptor) { setName(file, false) })
	maps.DeleteFunc(names, func(_ Name, isListed bool) bool { return !isListed })
	if !maps.Equal(names, expected) {
		t.Fatalf("the changes give %d files, expected %d", len(names), len(expected))
	}
}

func collectNames(catalog *Catalog) map[Name]bool {
	names := map[Name]bool{}
	for file := range catalog.ListFiles(AllHashes) {
		names[file.Name] = true
	}
	return names
}

func TestCatalogKeepsEveryRecord(t *testing.T) {
	acceptedCount := 0
	refusedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		a := newTestArchive(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		hashPool := []uint64{0, AllHashes.Last}
		for range 60 {
			hashPool = append(hashPool, random.Uint64())
		}
		var builtFiles []Descriptor
		var history []Catalog
		for range 80 {
			frozen := a.catalog
			frozenEncoding := frozen.AppendTo(nil)
			switch choice := random.IntN(40); {
			case choice < 10:
				hashes := make([]uint64, random.IntN(12))
				for index := range hashes {
					hashes[index] = hashPool[random.IntN(len(hashPool))]
				}
				builtFiles = append(builtFiles, a.addTail(hashes...))
			case choice < 22:
				policy := MergePolicy{MaxYoungFilterBytes: 400 + random.Int64N(2400), TierRunCount: 4, FileBytes: pageBytes << random.IntN(4)}
				if extent, ok := policy.PlanMerge(&a.catalog); ok {
					builtFiles = append(builtFiles, a.buildMerged(extent))
				}
			case choice < 38 && len(builtFiles) > 0:
				file := builtFiles[max(len(builtFiles)-1-int(random.ExpFloat64()*2), 0)]
				if a.catalog.AddTail(file) || a.catalog.AddMerged(file) {
					acceptedCount++
				} else {
					refusedCount++
				}
			case choice == 38:
				a.catalog.Expire(Time(random.Uint64N(a.catalog.GetLastTail()/2 + 1)))
			case len(builtFiles) > 0:
				a.catalog.DropFile(builtFiles[random.IntN(len(builtFiles))].Name)
			}
			if !bytes.Equal(frozen.AppendTo(nil), frozenEncoding) {
				t.Fatalf("a copy of the catalog has changed")
			}
			checkChanges(t, &frozen, &a.catalog)
			reader := codec.NewReader(a.catalog.AppendTo(nil))
			a.catalog = ReadCatalog(&reader)
			requireNoError(t, reader.Finish())
			history = append(history, a.catalog)
			checkChanges(t, &history[random.IntN(len(history))], &history[random.IntN(len(history))])
			a.checkRecords()
		}
	})
	if acceptedCount < 200 || refusedCount < 200 {
		t.Errorf("%d steps were accepted and %d refused, expected at least 200 of each", acceptedCount, refusedCount)
	}
}

func TestStaleMergeCannotReplaceARunThatHasGrown(t *testing.T) {
	a := newTestArchive(t)
	a.addTail(1)
	a.addTail(2)
	stale := a.buildMerged(Extent{Tails: Range{First: 1, Last: 2}, Hashes: AllHashes})
	a.addTail(3)
	a.mergeTails(2, 3, AllHashes)
	if a.catalog.AddMerged(stale) {
		t.Error("the catalog accepted a file without the records of tail 3")
	}
	a.checkRecords()
}

func TestMergeStepMustStartWhereThePreviousOneEnded(t *testing.T) {
	a := newTestArchive(t)
	a.addTail(5, 15)
	a.addTail(25)
	longStep := a.catalog
	a.mergeTails(1, 2, Range{First: 0, Last: 19})
	secondStep := a.buildMerged(Extent{Tails: Range{First: 1, Last: 2}, Hashes: Range{First: 20, Last: AllHashes.Last}})
	a.catalog = longStep
	a.mergeTails(1, 2, Range{First: 0, Last: 9})
	if a.catalog.AddMerged(secondStep) {
		t.Error("the catalog accepted a step that skips the hashes 10 to 19")
	}
	a.checkRecords()
}

func TestMergeReleasesEachInputOnceItIsPassed(t *testing.T) {
	a := newTestArchive(t)
	a.addTail(5, 15)
	a.addTail(6, 16)
	a.mergeTails(1, 2, Range{First: 0, Last: 9})
	a.mergeTails(1, 2, Range{First: 10, Last: AllHashes.Last})
	a.addTail(7, 17)
	a.mergeTails(1, 3, Range{First: 0, Last: 9})
	var actual []Extent
	for file := range a.catalog.ListFiles(AllHashes) {
		actual = append(actual, file.Extent)
	}
	expected := []Extent{
		{Tails: Range{First: 3, Last: 3}, Hashes: AllHashes},
		{Tails: Range{First: 1, Last: 2}, Hashes: Range{First: 10, Last: AllHashes.Last}},
		{Tails: Range{First: 1, Last: 3}, Hashes: Range{First: 0, Last: 9}},
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the files are %+v, expected %+v", actual, expected)
	}
}

func TestExpiryDropsTheRecordsOfAHashTogether(t *testing.T) {
	a := newTestArchive(t)
	a.addTail(1)
	a.addTail(2, 3)
	a.addTail(3)
	a.addTail(4)
	a.mergeTails(2, 3, AllHashes)
	a.catalog.Expire(3)
	a.mergeTails(2, 4, AllHashes)
	for hash, expectedCount := range map[uint64]int{1: 0, 2: 0, 3: 2, 4: 1} {
		found := a.findRecords(hash)
		if len(found) != expectedCount {
			t.Errorf("hash %d has the records %+v, expected %d", hash, found, expectedCount)
		}
	}
}

func TestDroppedFileRaisesTheHorizonAndExpiresNoOther(t *testing.T) {
	a := newTestArchive(t)
	a.addTail(1)
	dropped := a.addTail(2)
	a.addTail(3)
	if !a.catalog.DropFile(dropped.Name) || a.catalog.DropFile(dropped.Name) || a.catalog.GetHorizon() != 3 {
		t.Fatalf("the horizon is %d; expected 3, after one accepted and one refused drop", a.catalog.GetHorizon())
	}
	a.mergeTails(1, 3, AllHashes)
	if len(a.findRecords(1)) != 1 || len(a.findRecords(2)) != 0 {
		t.Errorf("the records are %+v and %+v, expected only that of hash 1", a.findRecords(1), a.findRecords(2))
	}
}

func TestMalformedCatalogIsRefusedOrUsable(t *testing.T) {
	a := newTestArchive(t)
	for hash := range uint64(4) {
		a.addTail(hash << 62)
	}
	a.mergeTails(1, 3, Range{First: 0, Last: 1 << 62})
	encoded := a.catalog.AppendTo(nil)
	policy := MergePolicy{MaxYoungFilterBytes: 1, TierRunCount: 4, FileBytes: pageBytes}
	for offset := range encoded {
		reader := codec.NewReader(encoded[:offset])
		ReadCatalog(&reader)
		if reader.Finish() == nil {
			t.Fatalf("a catalog that is cut at offset %d was accepted", offset)
		}
		for _, mask := range []byte{1, 2, 0x80, 0xff} {
			changed := slices.Clone(encoded)
			changed[offset] ^= mask
			reader = codec.NewReader(changed)
			catalog := ReadCatalog(&reader)
			if reader.Finish() != nil {
				continue
			}
			extent, needsMerge := policy.PlanMerge(&catalog)
			if _, ok := catalog.PrepareMerge(extent); ok != needsMerge {
				t.Fatalf("with byte %d changed by %#x, the catalog refuses its planned step %+v", offset, mask, extent)
			}
		}
	}
}

// The hold is in tail 1, beside a record that has not expired, and its capture is in tail 2.
func TestExpiryDropsNoRecordBeforeAnOlderOneOfItsHash(t *testing.T) {
	a := newTestArchive(t)
	a.builder.Reset(firstTail)
	a.builder.AddRecord(Record{Hash: 1, Time: 1})
	a.builder.AddRecord(Record{Hash: 2, Time: 9})
	a.catalog.AddTail(a.storeFile())
	a.addTail(1)
	a.addTail(3)
	a.catalog.Expire(3)
	a.mergeTails(2, 3, AllHashes)
	found := a.findRecords(1)
	if len(found) != 2 {
		t.Errorf("the records are %+v, expected the capture and the hold", found)
	}
	a.mergeTails(1, 3, AllHashes)
	found = a.findRecords(1)
	if len(found) != 0 {
		t.Errorf("after a merge of all runs the records are %+v, expected none", found)
	}
}
