package historyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func isDamage(err error) bool {
	_, ok := errors.AsType[*archive.DamageError](err)
	return ok
}

func areEqual(left, right Record) bool {
	return left.Position == right.Position && left.TimeMs == right.TimeMs && bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Body, right.Body)
}

func cloneRecord(record Record) Record {
	record.Key = bytes.Clone(record.Key)
	record.Body = bytes.Clone(record.Body)
	return record
}

// findCollidingKeys returns two keys with one hash.
func findCollidingKeys() [2][]byte {
	seen := map[uint32][]byte{}
	for number := 0; ; number++ {
		key := fmt.Appendf(nil, "collision/%d", number)
		if other, ok := seen[hashKey(key)]; ok {
			return [2][]byte{other, key}
		}
		seen[hashKey(key)] = key
	}
}

var collidingKeys = findCollidingKeys()

// generateRecords has a hot key, keys with one hash, empty and large bodies, and times that go back.
func generateRecords(seed uint64, firstPosition uint64, count int) []Record {
	random := rand.New(rand.NewPCG(seed, 0))
	records := make([]Record, count)
	for index := range records {
		key := fmt.Appendf(nil, "account/%d", random.IntN(count/4+1))
		bodyBytes := random.IntN(100)
		switch draw := random.IntN(400); {
		case draw == 0:
			bodyBytes = 65 << 10
		case draw < 40:
			key = collidingKeys[draw%2]
		case draw < 200:
			key = []byte("merchant")
		}
		body := make([]byte, bodyBytes)
		for offset := range body {
			body[offset] = byte(random.IntN(16))
		}
		timeMs := 1_800_000_000_000 + int64(firstPosition) + int64(index) - random.Int64N(5000)
		records[index] = Record{Position: firstPosition + uint64(index), TimeMs: timeMs, Key: key, Body: body}
	}
	return records
}

func buildFile(t testing.TB, tail, previousSum uint64, records []Record) (File, []byte) {
	var builder Builder
	builder.Reset(GetExtent(tail, tail), Point{Position: records[0].Position - 1, Sum: previousSum}, len(records))
	for _, record := range records {
		builder.AddRecord(record)
	}
	descriptor, content, err := builder.Build()
	requireNoError(t, err)
	return File{Descriptor: &descriptor, Data: bytes.NewReader(content)}, content
}

func listKey(file File, key []byte, beforePosition uint64, limit int) (records []Record, err error) {
	err = file.VisitKey(key, beforePosition, func(record Record) bool {
		records = append(records, cloneRecord(record))
		return len(records) < limit
	})
	return records, err
}

func selectKey(records []Record, key []byte, beforePosition uint64, limit int) (selected []Record) {
	for _, record := range slices.Backward(records) {
		if bytes.Equal(record.Key, key) && record.Position < beforePosition && len(selected) < limit {
			selected = append(selected, record)
		}
	}
	return selected
}

func TestKeyIsReadNewestFirstFromAnyPosition(t *testing.T) {
	for seed, count := range []int{1, 2, 50, 700, 6000} {
		records := generateRecords(uint64(seed), 1000, count)
		file, _ := buildFile(t, 1, 0, records)
		requireNoError(t, file.VerifyRecords())
		requireNoError(t, archive.File{Descriptor: file.Descriptor, Data: file.Data}.VerifyName())
		file.Indexes = new(IndexCache)
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		for range 300 {
			key := records[random.IntN(count)].Key
			if random.IntN(10) == 0 {
				key = fmt.Appendf(nil, "absent/%d", random.Int())
			}
			before := [...]uint64{math.MaxUint64, 998 + random.Uint64N(uint64(count)+5)}[random.IntN(2)]
			limit := [...]int{1, 50, count}[random.IntN(3)]
			actual, err := listKey(file, key, before, limit)
			requireNoError(t, err)
			expected := selectKey(records, key, before, limit)
			if !slices.EqualFunc(actual, expected, areEqual) {
				t.Fatalf("%s before %d among %d: %d records, expected %d", key, before, count, len(actual), len(expected))
			}
		}
	}
}

func TestBatchesAreInFeedOrderAndWithinTheirLimit(t *testing.T) {
	records := generateRecords(1, 77, 1500)
	file, _ := buildFile(t, 1, 12345, records)
	for _, maxBytes := range []int{5000, 100 << 10, file.RecordBytes - 1, file.RecordBytes, math.MaxInt} {
		point := GetStart(file.Descriptor)
		for point != GetEnd(file.Descriptor) {
			batch, err := file.ReadFrom(point.Position+1, maxBytes)
			requireNoError(t, err)
			if batch.Start != point || !slices.EqualFunc(batch.Records, records[point.Position-76:][:len(batch.Records)], areEqual) {
				t.Fatalf("the batch after %+v starts at %+v, or has other records", point, batch.Start)
			}
			sizeBytes := 0
			for _, record := range batch.Records {
				sizeBytes += record.CountBytes()
				point = Point{Position: record.Position, Sum: point.Sum + record.GetChecksum()}
			}
			if sizeBytes > maxBytes && len(batch.Records) > 1 {
				t.Fatalf("a batch has %d bytes, and the limit is %d", sizeBytes, maxBytes)
			}
		}
	}
}

func TestDamageIsAnErrorAndNeverAGap(t *testing.T) {
	records := generateRecords(2, 1, 1200)
	file, content := buildFile(t, 1, 0, records)
	_, foreign := buildFile(t, 2, 0, records)
	variants := [][]byte{nil, content[:len(content)-1], content[:file.GetFilterOffset()], foreign, make([]byte, len(content))}
	variants = append(variants, slices.Concat(foreign[:file.GetFilterOffset()], content[file.GetFilterOffset():]))
	index, err := file.readIndex()
	requireNoError(t, err)
	offsets := []int64{file.GetFilterOffset() + checksumBytes, file.GetFilterOffset() + indexHeaderBytes + 5}
	for block := range index.countBlocks() {
		offsets = append(offsets, index.getOffset(block), index.getOffset(block+1)-1)
	}
	for _, offset := range offsets {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1
		variants = append(variants, flipped)
	}
	for number, variant := range variants {
		file.Data = bytes.NewReader(variant)
		if _, err := file.ReadFrom(1, math.MaxInt); !isDamage(err) || !isDamage(file.VerifyRecords()) {
			t.Fatalf("variant %d: ReadFrom returns %v, and VerifyRecords %v", number, err, file.VerifyRecords())
		}
		for _, record := range records[:40] {
			actual, err := listKey(file, record.Key, math.MaxUint64, len(records))
			if !isDamage(err) && !slices.EqualFunc(actual, selectKey(records, record.Key, math.MaxUint64, len(records)), areEqual) {
				t.Fatalf("variant %d: %s has other records, and the error %v", number, record.Key, err)
			}
		}
	}
}

func TestVerificationFindsFaultsOfTheBuilder(t *testing.T) {
	records := generateRecords(3, 1, 100)
	for name, corrupt := range map[string]func(*Builder){
		"body": func(b *Builder) { b.records[len(b.records)/2] ^= 1 },
		"hash": func(b *Builder) { b.keys[7] ^= 1 << 63 },
		"time": func(b *Builder) { b.descriptor.MinTime++ },
	} {
		var builder Builder
		builder.Reset(GetExtent(1, 1), Point{}, len(records))
		for _, record := range records {
			builder.AddRecord(record)
		}
		corrupt(&builder)
		descriptor, content, err := builder.Build()
		requireNoError(t, err)
		if err := (File{Descriptor: &descriptor, Data: bytes.NewReader(content)}).VerifyRecords(); !isDamage(err) {
			t.Errorf("a wrong %s gives the error %v", name, err)
		}
	}
}

type countingReader struct {
	io.ReaderAt
	readCount, readBytes int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readCount++
	r.readBytes += len(buffer)
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestPageOfAKeyIsOneReadWithACachedIndex(t *testing.T) {
	records := slices.DeleteFunc(generateRecords(4, 1, 50_000), func(record Record) bool { return len(record.Body) > 100 })
	for index := range records {
		records[index].Position = uint64(index + 1)
	}
	file, _ := buildFile(t, 1, 0, records)
	file.Indexes = new(IndexCache)
	_, err := file.loadIndex()
	requireNoError(t, err)
	data := file.Data
	for _, record := range records[:200] {
		counter := &countingReader{ReaderAt: data}
		file.Data = counter
		_, err := listKey(file, record.Key, 30_000, 50)
		requireNoError(t, err)
		if counter.readCount != 1 || counter.readBytes > 2*blockBytes {
			t.Fatalf("%s took %d reads of %d bytes", record.Key, counter.readCount, counter.readBytes)
		}
	}
}

// The stored file pins the format, the checksums and the hash of keys.
func TestStoredFileOpens(t *testing.T) {
	records := generateRecords(5, 9, 60)
	stored, err := os.ReadFile("testdata/format-2.bin")
	requireNoError(t, err)
	reader := codec.NewReader(stored)
	descriptor := archive.ReadDescriptor(&reader)
	file := File{Descriptor: &descriptor, Data: bytes.NewReader(reader.Take(reader.Len()))}
	requireNoError(t, reader.Err())
	requireNoError(t, file.VerifyRecords())
	batch, err := file.ReadFrom(9, math.MaxInt)
	requireNoError(t, err)
	if !slices.EqualFunc(batch.Records, records, areEqual) || batch.Start != (Point{Position: 8, Sum: 99}) {
		t.Fatalf("the stored file starts at %+v, and has %+v", batch.Start, batch.Records)
	}
}
