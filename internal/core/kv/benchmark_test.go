package kv_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

var benchmarkKeyCount = flag.Int("keys", 1_000_000, "key count of BenchmarkNode and BenchmarkGoMap")

// peakWritesPerSecond sets the pace of request ID timestamps, for 128 shards.
const peakWritesPerSecond = 150_000

// workload sends uniformly distributed requests to the stores of a new cluster. Timings include the
// formatting, encoding and hashing, which BenchmarkNode/generate measures alone.
type workload struct {
	shards       []*kv.Store
	keyCount     int
	index        uint64
	random       *rand.Rand
	key, encoded []byte
	result       command.Result
}

func newWorkload(shardCount, keyCount int) *workload {
	w := &workload{keyCount: keyCount, random: rand.New(rand.NewPCG(1, 2)), key: kvtest.FormatAccountKey(0)}
	for range shardCount {
		w.shards = append(w.shards, kvtest.NewShard().Store)
	}
	for number := range keyCount {
		w.execute(command.Put, number)
	}
	return w
}

var initialBalance = []byte("5000000")

func (w *workload) encodeRequest(kind command.Kind, number int) (keyHash uint64) {
	for position := len(w.key) - 1; position >= len("account/"); position-- {
		w.key[position], number = byte('0'+number%10), number/10
	}
	request := command.Command{Kind: kind, Key: w.key}
	if kind.IsWrite() {
		w.index++
		timestampMs := w.index * 1000 * 128 / peakWritesPerSecond / uint64(max(len(w.shards), 1))
		request.RequestID = command.BuildRequestID(int64(timestampMs), 0, w.index)
		request.Value, request.Condition.Overwrite = initialBalance, true
		request.Add.Delta, request.Add.MaxBalance = 1, command.NoMaxBalance
	}
	w.encoded = request.AppendTo(w.encoded[:0])
	return command.HashKey(w.key)
}

func (w *workload) findShard(keyHash uint64) *kv.Store {
	index, _ := bits.Mul64(keyHash, uint64(len(w.shards)))
	return w.shards[index]
}

// executePrefetched generates each key twice, so it overstates the cost.
func (w *workload) executePrefetched(b *testing.B, kind command.Kind) {
	var prefetcher keys.Prefetcher
	var numbers [keys.PrefetchBatchSize]int
	for position := 0; b.Loop(); position = (position + 1) % len(numbers) {
		for index := 0; position == 0 && index < len(numbers); index++ {
			numbers[index] = w.random.IntN(w.keyCount)
			keyHash := w.encodeRequest(command.Get, numbers[index])
			prefetcher.AddKey(w.findShard(keyHash).GetKeys(), keyHash)
		}
		w.execute(kind, numbers[position])
	}
}

func (w *workload) execute(kind command.Kind, number int) {
	keyHash := w.encodeRequest(kind, number)
	if kind.IsRead() {
		w.findShard(keyHash).Read(w.encoded, keyHash, &w.result)
	} else {
		w.findShard(keyHash).Apply(w.index, w.encoded, keyHash, &w.result)
	}
	if w.result.Status != command.StatusOK {
		panic(fmt.Sprintf("%v: status %v", kind, w.result.Status))
	}
}

func (w *workload) executeRandom(kind command.Kind) { w.execute(kind, w.random.IntN(w.keyCount)) }

func (w *workload) expireOutcomes(horizonMs int64) {
	encoded := (new(command.ExpireArguments{HorizonMs: horizonMs}.BuildCommand())).AppendTo(nil)
	for _, shard := range w.shards {
		shard.Apply(w.index, encoded, 0, &w.result)
	}
}

// collectGarbage returns the live heap size and the duration of a full collection.
func collectGarbage() (heapBytes float64, duration time.Duration) {
	runtime.GC()
	start := time.Now()
	runtime.GC()
	duration = time.Since(start)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc), duration
}

func BenchmarkNode(b *testing.B) {
	keyCount, start := float64(*benchmarkKeyCount), time.Now()
	w := newWorkload(128, *benchmarkKeyCount)
	loadDuration := time.Since(start)
	loadedBytes, collectionDuration := collectGarbage()
	w.expireOutcomes(command.PeekRequestID(w.encoded).UnixMilli())
	keyBytes, _ := collectGarbage()
	b.Run("generate", func(b *testing.B) {
		for b.Loop() {
			w.encodeRequest(command.Get, w.random.IntN(w.keyCount))
		}
		b.ReportMetric(float64(loadDuration)/keyCount, "ns/insert")
		b.ReportMetric(keyBytes/keyCount, "B/key")
		b.ReportMetric((loadedBytes-keyBytes)/keyCount, "B/outcome")
		b.ReportMetric(collectionDuration.Seconds()*1000, "ms/GC")
	})
	for _, kind := range []command.Kind{command.Get, command.Put, command.Add} {
		b.Run(kind.String(), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				w.executeRandom(kind)
			}
		})
		b.Run(kind.String()+"-prefetched", func(b *testing.B) { w.executePrefetched(b, kind) })
	}
}

// BenchmarkGoMap is the baseline of BenchmarkNode. It stores no outcomes and has
// no view or hash order.
func BenchmarkGoMap(b *testing.B) {
	type entry struct {
		value   []byte
		version uint64
	}
	w, entries := newWorkload(0, 0), map[string]entry{}
	for number := range *benchmarkKeyCount {
		entries[string(kvtest.FormatAccountKey(number))] = entry{slices.Clone(initialBalance), 1}
	}
	heapBytes, collectionDuration := collectGarbage()
	var request command.Command
	for b.Loop() {
		w.encodeRequest(command.Get, w.random.IntN(len(entries)))
		if request.Decode(w.encoded) != nil || entries[string(request.Key)].version != 1 {
			b.Fatal("key not found")
		}
	}
	b.ReportMetric(heapBytes/float64(len(entries)), "B/key")
	b.ReportMetric(collectionDuration.Seconds()*1000, "ms/GC")
}

// BenchmarkShard uses one shard at peak size: 300,000 keys and 700,000 outcomes.
func BenchmarkShard(b *testing.B) {
	w := newWorkload(1, 300_000)
	for range 400_000 {
		w.executeRandom(command.Add)
	}
	store := w.shards[0]
	view := store.OpenView()
	stream := kvtest.EncodeView(b, view)
	runCase := func(name string, processedBytes int, operation func()) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(processedBytes))
			for b.Loop() {
				operation()
			}
		})
	}
	b.Logf("%+v, stream of %d bytes", store.Stats(), len(stream))
	runCase("write", len(stream), func() { _, _ = view.WriteTo(io.Discard) })
	runCase("read", len(stream), func() { _, _ = kv.ReadStore(bytes.NewReader(stream)) })
	runCase("digest", len(stream), func() { view.Digest() })
	view.Release()
	runCase("view", 0, func() { store.OpenView().Release() })
	runCase("repeat", 0, func() { store.Apply(w.index, w.encoded, command.HashKey(w.key), &w.result) })
	for _, limit := range []int{100, command.MaxScanLimit} {
		runCase("scan-"+strconv.Itoa(limit), 0, func() { store.GetKeys().ReadPage(nil, w.random.Uint64()/2, limit) })
	}
	b.Run("add-with-views", func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			if len(durations)%10_000 == 0 {
				view.Release()
				view = store.OpenView()
				w.expireOutcomes(command.PeekRequestID(w.encoded).UnixMilli() - 600_000)
			}
			start := time.Now()
			w.executeRandom(command.Add)
			durations = append(durations, time.Since(start))
		}
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)*9999/10000]), "ns/p99.99")
		b.ReportMetric(float64(durations[len(durations)-1]), "ns/max")
	})
}
