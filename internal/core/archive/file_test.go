package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/base/codec"
	_ "bunting.example/wqkv/internal/testsupport/rapidseed"
)

var firstTail = Extent{Tails: Range{First: 1, Last: 1}, Hashes: AllHashes}

// failer is the part of testing.TB that a rapid.T has too.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// generateOutcomes returns records with the sizes of idempotency outcomes.
func generateOutcomes(seed uint64, count int) []Record {
	random := rand.New(rand.NewPCG(seed, 0))
	records := make([]Record, count)
	for index := range records {
		body := make([]byte, 27+random.IntN(7))
		binary.LittleEndian.PutUint64(body, uint64(index))
		records[index] = Record{Hash: random.Uint64(), Time: Time(1000 + index), Body: body}
	}
	return records
}

func finishFile(t failer, builder *Builder) (Descriptor, []byte) {
	t.Helper()
	descriptor, content, err := builder.Build()
	requireNoError(t, err)
	file := File{&descriptor, bytes.NewReader(content)}
	requireNoError(t, errors.Join(file.VerifyName(), file.VerifyRecords()))
	return descriptor, slices.Clone(content)
}

func buildFile(t failer, extent Extent, records []Record) (Descriptor, []byte) {
	t.Helper()
	var builder Builder
	builder.Reset(extent)
	for _, record := range records {
		builder.AddRecord(record)
	}
	return finishFile(t, &builder)
}

func appendRecords(dst []Record, file File, hashes Range) ([]Record, error) {
	err := file.VisitRecords(hashes, func(record Record) {
		record.Body = append([]byte{}, record.Body...)
		dst = append(dst, record)
	})
	return dst, err
}

func selectRecords(records []Record, hashes Range) (selected []Record) {
	for _, record := range records {
		if hashes.Contains(record.Hash) {
			selected = append(selected, record)
		}
	}
	slices.SortStableFunc(selected, func(left, right Record) int { return cmp.Compare(left.Hash, right.Hash) })
	return selected
}

func drawRange(t *rapid.T) Range {
	bounds := rapid.SliceOfN(rapid.Uint64(), 2, 2).Draw(t, "bounds")
	return Range{First: slices.Min(bounds), Last: slices.Max(bounds)}
}

// The drawn hashes cluster and repeat, so pages overflow far more often than with a keyed hash.
func TestFileReturnsTheRecordsOfAnyRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		extent := firstTail
		if rapid.Bool().Draw(t, "isPartial") {
			extent.Hashes = drawRange(t)
		}
		records := make([]Record, rapid.IntRange(0, 400).Draw(t, "recordCount"))
		for index := range records {
			records[index] = Record{
				Hash: rapid.Uint64Range(extent.Hashes.First, extent.Hashes.Last).Draw(t, "hash"),
				Time: Time(index),
				Body: bytes.Repeat([]byte{byte(index)}, rapid.SampledFrom([]int{0, 30, 200, MaxBodyBytes}).Draw(t, "size")),
			}
		}
		descriptor, content := buildFile(t, extent, records)
		reader := codec.NewReader(descriptor.AppendTo(nil))
		decoded := ReadDescriptor(&reader)
		if decoded != descriptor || reader.Finish() != nil || int64(len(content)) != decoded.GetFileBytes() {
			t.Fatalf("decoded %+v for %d bytes, error %v; expected %+v", decoded, len(content), reader.Err(), descriptor)
		}

		ranges := []Range{AllHashes, drawRange(t), drawRange(t)}
		for _, record := range records {
			ranges = append(ranges, Range{First: record.Hash, Last: record.Hash})
		}
		for _, hashes := range ranges {
			actual, err := appendRecords(nil, File{&decoded, bytes.NewReader(content)}, hashes)
			expected := selectRecords(records, hashes)
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("the range %+v has %d records, error %v; expected %d", hashes, len(actual), err, len(expected))
			}
		}
	})
}

type countingReader struct {
	io.ReaderAt
	readCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readCount++
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestLookupTakesOneReadAndFilterIsSmall(t *testing.T) {
	const count = 100_000
	descriptor, content := buildFile(t, firstTail, generateOutcomes(1, count))
	data := &countingReader{ReaderAt: bytes.NewReader(content)}
	file := File{&descriptor, data}
	filter, err := file.LoadFilter()
	requireNoError(t, err)
	data.readCount = 0
	falsePositiveCount := 0
	for _, absent := range generateOutcomes(2, count) {
		found, err := appendRecords(nil, file, Range{First: absent.Hash, Last: absent.Hash})
		if err != nil || found != nil {
			t.Fatalf("an absent hash has the records %v, error %v", found, err)
		}
		if filter.MayContain(absent.Hash) {
			falsePositiveCount++
		}
	}
	if data.readCount > count+count/1000 || falsePositiveCount > 10 || filter.GetMemoryBytes() > count*5/2 {
		t.Errorf("%d lookups took %d reads, with %d false positives of a filter of %d bytes",
			count, data.readCount, falsePositiveCount, filter.GetMemoryBytes())
	}
}

func TestDamageIsNeverAnAbsentRecord(t *testing.T) {
	records := generateOutcomes(1, 300)
	descriptor, content := buildFile(t, firstTail, records)
	_, otherContent := buildFile(t, firstTail, generateOutcomes(2, 300))
	damages := map[string][]byte{
		"empty":         {},
		"zeroed":        make([]byte, len(content)),
		"another file":  otherContent,
		"swapped pages": slices.Concat(content[pageBytes:2*pageBytes], content[:pageBytes], content[2*pageBytes:]),
		"cut in a page": content[:pageBytes+100],
		"cut filter":    content[:len(content)-1],
	}
	for offset := 0; offset < len(content); offset += 211 {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		damages[fmt.Sprint("flipped bit at ", offset)] = flipped
	}
	requireDamageError := func(name string, err error) {
		t.Helper()
		if _, ok := errors.AsType[*DamageError](err); !ok {
			t.Fatalf("%q: the error is %v, expected a DamageError", name, err)
		}
	}
	for name, damaged := range damages {
		file := File{&descriptor, bytes.NewReader(damaged)}
		requireDamageError(name, file.VerifyName())
		requireDamageError(name, file.VerifyRecords())
		for _, record := range records {
			found, err := appendRecords(nil, file, Range{First: record.Hash, Last: record.Hash})
			if !reflect.DeepEqual(found, []Record{record}) {
				requireDamageError(name, err)
			}
		}
	}
	requireDamageError("appended byte", File{&descriptor, bytes.NewReader(append(content, 0))}.VerifyName())
}

type failingReader struct{}

func (failingReader) ReadAt([]byte, int64) (int, error) { return 0, os.ErrPermission }

func TestReadErrorIsNotDamage(t *testing.T) {
	descriptor, _ := buildFile(t, firstTail, nil)
	file := File{&descriptor, failingReader{}}
	_, lookupErr := appendRecords(nil, file, AllHashes)
	for _, err := range []error{lookupErr, file.VerifyName(), file.VerifyRecords()} {
		if _, ok := errors.AsType[*DamageError](err); ok || !errors.Is(err, os.ErrPermission) {
			t.Errorf("the error is %v, expected the reader's own", err)
		}
	}
}

// Each fault has valid checksums, as if the builder's memory had failed before it set them.
func TestVerifyRecordsFindsFaultsOfTheBuilder(t *testing.T) {
	records := generateOutcomes(1, 2000)
	descriptor, content := buildFile(t, firstTail, records)
	seed := descriptor.GetChecksumSeed()
	editPages := func(edit func(block []byte)) []byte {
		edited := slices.Clone(content)
		for index := range descriptor.PageCount {
			block := edited[index*pageBytes:][:pageBytes]
			edit(block)
			SealBlock(block, seed+uint64(index))
		}
		return edited
	}
	wrongFilter := slices.Clone(content)
	filterBlock := wrongFilter[descriptor.PageCount*pageBytes:]
	clear(filterBlock[filterHeaderBytes:][:1000])
	SealBlock(filterBlock, seed+uint64(descriptor.PageCount))
	for name, faulty := range map[string][]byte{
		"changed body":     editPages(func(block []byte) { block[pageHeaderBytes+recordHeaderBytes]++ }),
		"missing overflow": editPages(func(block []byte) { block[overflowOffset] = 0 }),
		"wrong filter":     wrongFilter,
	} {
		if err := (File{&descriptor, bytes.NewReader(faulty)}).VerifyRecords(); err == nil {
			t.Errorf("a file with the fault %q passed", name)
		}
	}
}

// A change of the layout or of the filter library's hash would hide stored records, and so repeat their writes.
func TestStoredFileOpens(t *testing.T) {
	stored, err := os.ReadFile("testdata/format-1.bin")
	requireNoError(t, err)
	reader := codec.NewReader(stored)
	descriptor := ReadDescriptor(&reader)
	file := File{&descriptor, bytes.NewReader(reader.Take(reader.Len()))}
	requireNoError(t, errors.Join(reader.Err(), file.VerifyName(), file.VerifyRecords()))
	actual, err := appendRecords(nil, file, AllHashes)
	expected := selectRecords(generateOutcomes(1, 600), Range{First: 1 << 62, Last: 3 << 62})
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the file has %d records, error %v; expected %d", len(actual), err, len(expected))
	}
}

func TestConvertTimeNeverMakesARecordOlder(t *testing.T) {
	for unixMs, expected := range map[int64]Time{-5: 0, 0: 0, 1: 1, 1000: 1, 1001: 2, math.MaxInt64: MaxTime} {
		actual := ConvertTime(unixMs)
		if actual != expected {
			t.Errorf("ConvertTime(%d) is %d, expected %d", unixMs, actual, expected)
		}
	}
}

func TestWrongHomePageCountIsNeverAnAbsentRecord(t *testing.T) {
	records := generateOutcomes(1, 2000)
	descriptor, content := buildFile(t, firstTail, records)
	descriptor.HomePageCount /= 2
	for _, record := range records {
		found, err := appendRecords(nil, File{&descriptor, bytes.NewReader(content)}, Range{First: record.Hash, Last: record.Hash})
		if _, ok := errors.AsType[*DamageError](err); !ok {
			t.Fatalf("hash %016x has the records %+v, error %v; expected a DamageError", record.Hash, found, err)
		}
	}
}

// Each fault has valid checksums, as in a file from a faulty peer. A merge would make its loss of records permanent.
func TestMergeRefusesMalformedInput(t *testing.T) {
	records := []Record{{Hash: 10, Time: 1}, {Hash: 20, Time: 1}, {Hash: 30, Time: 1}}
	descriptor, content := buildFile(t, firstTail, records)
	for name, edit := range map[string]func(second []byte){
		"time above MaxTime": func(second []byte) { binary.LittleEndian.PutUint32(second[8:], math.MaxUint32) },
		"time above summary": func(second []byte) { binary.LittleEndian.PutUint32(second[8:], 2) },
		"hash out of order":  func(second []byte) { binary.LittleEndian.PutUint64(second, 1<<40) },
	} {
		t.Run(name, func(t *testing.T) {
			faulty := slices.Clone(content)
			edit(faulty[pageHeaderBytes+recordHeaderBytes:])
			SealBlock(faulty[:pageBytes], descriptor.GetChecksumSeed())
			merge := Merge{Extent: Extent{Tails: firstTail.Tails, Hashes: Range{First: 0, Last: 100}}, Inputs: []*Descriptor{&descriptor}}
			err := new(Builder).LoadMerge(merge, func(Name) io.ReaderAt { return bytes.NewReader(faulty) })
			if _, ok := errors.AsType[*DamageError](err); !ok {
				t.Errorf("the error is %v, expected a DamageError", err)
			}
		})
	}
}
