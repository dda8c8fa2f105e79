package archive

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
)

// benchmarkRecordCount records fill a file of about 16 MiB.
const benchmarkRecordCount = 350_000

func reportTimePerRecord(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/benchmarkRecordCount, "ns/record")
}

func BenchmarkBuildTail(b *testing.B) {
	records := generateOutcomes(1, benchmarkRecordCount)
	var builder Builder
	var content []byte
	for b.Loop() {
		builder.Reset(firstTail)
		for _, record := range records {
			builder.AddRecord(record)
		}
		var err error
		_, content, err = builder.Build()
		requireNoError(b, err)
	}
	reportTimePerRecord(b)
	b.ReportMetric(float64(len(content))/benchmarkRecordCount, "bytes/record")
}

func BenchmarkBuildMerged(b *testing.B) {
	const inputCount = 16
	merge := Merge{Extent: Extent{Tails: Range{First: 1, Last: inputCount}, Hashes: AllHashes}}
	contents := map[Name][]byte{}
	for seed := range uint64(inputCount) {
		descriptor, content := buildFile(b, firstTail, generateOutcomes(seed, benchmarkRecordCount/inputCount))
		merge.Inputs = append(merge.Inputs, &descriptor)
		contents[descriptor.Name] = content
	}
	var builder Builder
	for b.Loop() {
		requireNoError(b, builder.LoadMerge(merge, func(name Name) io.ReaderAt { return bytes.NewReader(contents[name]) }))
		_, _, err := builder.Build()
		requireNoError(b, err)
	}
	reportTimePerRecord(b)
}

func BenchmarkFile(b *testing.B) {
	descriptor, content := buildFile(b, firstTail, generateOutcomes(1, benchmarkRecordCount))
	file := File{&descriptor, bytes.NewReader(content)}
	filter, err := file.LoadFilter()
	requireNoError(b, err)
	b.Run("VerifyRecords", func(b *testing.B) {
		for b.Loop() {
			requireNoError(b, file.VerifyRecords())
		}
		reportTimePerRecord(b)
	})
	b.Run("VerifyName", func(b *testing.B) {
		for b.Loop() {
			requireNoError(b, file.VerifyName())
		}
		reportTimePerRecord(b)
	})
	b.Run("Lookup", func(b *testing.B) {
		for b.Loop() {
			hash := rand.Uint64()
			if err := file.VisitRecords(Range{First: hash, Last: hash}, func(Record) {}); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("MayContain", func(b *testing.B) {
		for b.Loop() {
			filter.MayContain(rand.Uint64())
		}
		b.ReportMetric(float64(filter.GetMemoryBytes())/benchmarkRecordCount, "bytes/record")
	})
}
