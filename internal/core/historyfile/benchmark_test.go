package historyfile_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/google/uuid"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
)

const (
	// keyCount is 40 million accounts over 2,400 shards.
	keyCount = 16_667
	// A tail under a tight budget has about 2 MiB, and a merged file 24 MiB.
	tailRecordCount = 18_000
	mergedTailCount = 12
)

// generateWallet returns adds and transfers with a UUID as their idempotency key, and 16 bytes of metadata.
func generateWallet(count int) []historyfile.Record {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	latest := make([]history.Record, keyCount)
	records := make([]historyfile.Record, count)
	for index := range records {
		fraction := random.Float64()
		keyIndex := int(fraction * fraction * keyCount)
		record := history.Record{
			Position: uint64(index + 1), TimeMs: 1_800_000_000_000 + int64(index)*16, Key: fmt.Appendf(nil, "account/%08d", keyIndex*2400),
			Version: 100_000_000 + uint64(index)*2, PreviousVersion: latest[keyIndex].Version,
			Delta: random.Int64N(20_000) - 9000, Content: history.ContentBalance,
		}
		record.Balance = latest[keyIndex].Balance + record.Delta
		record.Kind = history.KindAdd
		record.Origin = command.Origin{
			IdempotencyKey: []byte(uuid.Must(uuid.NewRandomFromReader(source)).String()),
			Metadata:       fmt.Appendf(nil, "order-%010d", random.Int64N(1e10)),
		}
		if index%2 == 0 {
			record.Kind = history.KindTransferIn
			record.Counterparty = fmt.Appendf(nil, "account/%08d", random.IntN(40_000_000))
		}
		latest[keyIndex] = record
		records[index] = record.Encode()
	}
	return records
}

func buildVerified(b *testing.B, builder *historyfile.Builder) (historyfile.File, []byte) {
	descriptor, content, err := builder.Build()
	file := historyfile.File{Descriptor: &descriptor, Data: bytes.NewReader(content), Indexes: new(historyfile.IndexCache)}
	if err != nil || file.VerifyRecords() != nil {
		b.Fatalf("the build failed with %v, or its file is wrong", err)
	}
	return file, content
}

func buildTail(b *testing.B, builder *historyfile.Builder, number uint64, records []historyfile.Record) (historyfile.File, []byte) {
	builder.Reset(historyfile.GetExtent(number, number), historyfile.Point{Position: records[0].Position - 1}, len(records))
	for _, record := range records {
		builder.AddRecord(record)
	}
	return buildVerified(b, builder)
}

func reportPerRecord(b *testing.B, recordCount int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}

func reportSizes(b *testing.B, file historyfile.File) {
	reportPerRecord(b, file.RecordCount)
	b.ReportMetric(float64(file.GetFileBytes())/float64(file.RecordCount), "stored-B/record")
	b.ReportMetric(float64(file.RecordBytes)/float64(file.RecordCount), "raw-B/record")
}

func BenchmarkFiles(b *testing.B) {
	records := generateWallet(tailRecordCount * mergedTailCount)
	var inputs []*archive.Descriptor
	data := map[archive.Name]io.ReaderAt{}
	for number := range mergedTailCount {
		file, _ := buildTail(b, new(historyfile.Builder), uint64(number+1), records[number*tailRecordCount:][:tailRecordCount])
		inputs = append(inputs, file.Descriptor)
		data[file.Name] = file.Data
	}
	merged, _ := buildTail(b, new(historyfile.Builder), 1, records)
	var builder historyfile.Builder
	var built historyfile.File

	b.Run("tail", func(b *testing.B) {
		for b.Loop() {
			built, _ = buildTail(b, &builder, 1, records[:tailRecordCount])
		}
		reportSizes(b, built)
	})
	b.Run("merge", func(b *testing.B) {
		for b.Loop() {
			if err := builder.LoadMerge(inputs, func(name archive.Name) io.ReaderAt { return data[name] }); err != nil {
				b.Fatal(err)
			}
			built, _ = buildVerified(b, &builder)
		}
		reportSizes(b, built)
	})
	b.Run("key", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			remainingCount := 50
			err := merged.VisitKey(records[index%len(records)].Key, math.MaxUint64, func(historyfile.Record) bool {
				remainingCount--
				return remainingCount > 0
			})
			if err != nil || remainingCount == 50 {
				b.Fatalf("no record, with the error %v", err)
			}
		}
	})
	for _, batchMiB := range []int{1, 4, 32} {
		b.Run(fmt.Sprintf("feed/%dMiB", batchMiB), func(b *testing.B) {
			for b.Loop() {
				for position := 1; position <= len(records); {
					batch, err := merged.ReadFrom(uint64(position), batchMiB<<20)
					if err != nil {
						b.Fatal(err)
					}
					position += len(batch.Records)
				}
			}
			reportPerRecord(b, len(records))
		})
	}
}
