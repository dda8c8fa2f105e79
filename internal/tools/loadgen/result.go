package loadgen

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// resultFormat precedes the gob-encoded Result in a gzip stream, which supplies the checksum.
const resultFormat = "wqkv bench result 1"

// Result is all that one generator measured.
type Result struct {
	Plan           Plan
	GeneratorIndex int
	StartAt        time.Time
	Timeline       []Second

	ConflictCount, ResentCount, UnresolvedCount int64
	FailureCounts                               map[string]int64
	HotSuccessCounts                            []int64
	Violations                                  Violations
	// MissingKeys are the reads that found no loaded value, by the generator that was to load the key.
	MissingKeys map[int]Violations
	// IsLoadedLate means that the load ended after StartAt, when the other generators were already running.
	IsLoadedLate bool
	// MayOverlapEarlierRun is Config.MayOverlapEarlierRun.
	MayOverlapEarlierRun bool
	// IsUnfinished marks a result that was saved during the run, and has only the timeline and the wrong answers so far.
	IsUnfinished bool

	// Expected covers this generator's offsets on all keys, Observed the final
	// balances of its partition. Observed is nil after a ReadBackError.
	Expected      Checksums
	Observed      *Checksums
	ReadBackError string
	// Offsets contains a varint per key index if Config.RecordDeltas was set.
	Offsets   []byte
	Excluded  map[int]bool
	Histories map[int]History
}

// buildUnfinishedResult may be called while operations run.
func (g *generator) buildUnfinishedResult() *Result {
	result := &Result{
		Plan: g.config.Plan, GeneratorIndex: g.config.GeneratorIndex, StartAt: g.config.StartAt, Timeline: g.recorder.timeline,
		IsUnfinished: true, IsLoadedLate: g.config.GeneratorCount > 1 && g.ledger.loadedAt.After(g.config.StartAt),
		MayOverlapEarlierRun: g.config.MayOverlapEarlierRun,
	}
	result.Violations, result.MissingKeys = g.ledger.copyViolations()
	return result
}

func (g *generator) buildResult() *Result {
	result := g.buildUnfinishedResult()
	result.IsUnfinished, result.FailureCounts, result.Excluded, result.Histories = false, g.recorder.failureCounts, g.ledger.excluded, map[int]History{}
	result.ConflictCount, result.ResentCount, result.UnresolvedCount = g.conflictCount.Load(), g.resentCount.Load(), g.unresolvedCount.Load()
	for index := range g.hotSuccessCounts {
		result.HotSuccessCounts = append(result.HotSuccessCounts, g.hotSuccessCounts[index].Load())
	}
	for index := range g.ledger.keys {
		offset := g.ledger.keys[index].offset.Load()
		result.Expected.addOffset(&result.Plan, index, offset)
		if g.config.RecordDeltas {
			result.Offsets = binary.AppendVarint(result.Offsets, offset)
		}
	}
	for index, recorder := range g.ledger.histories {
		result.Histories[index] = recorder.history
	}
	return result
}

// addOffsets adds the recorded per-key offsets to ledger.
func (r *Result) addOffsets(ledger *ledger) error {
	remaining := r.Offsets
	for index := range ledger.keys {
		offset, length := binary.Varint(remaining)
		if length <= 0 {
			return fmt.Errorf("generator %d: the per-key deltas end at key index %d", r.GeneratorIndex, index)
		}
		ledger.keys[index].offset.Add(offset)
		remaining = remaining[length:]
	}
	return nil
}

// Encode writes r in the result file format.
func (r *Result) Encode(writer io.Writer) error {
	compressor := gzip.NewWriter(writer)
	encoder := gob.NewEncoder(compressor)
	return errors.Join(encoder.Encode(resultFormat), encoder.Encode(r), compressor.Close())
}

// ReadResultFile reads a file written by Encode.
func ReadResultFile(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	result, err := decodeResult(bufio.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid result file: %w", path, err)
	}
	return result, nil
}

func decodeResult(reader io.Reader) (*Result, error) {
	decompressor, err := gzip.NewReader(reader)
	if err != nil {
		return nil, err
	}
	decoder := gob.NewDecoder(decompressor)
	var format string
	if err := decoder.Decode(&format); err != nil {
		return nil, err
	}
	if format != resultFormat {
		return nil, fmt.Errorf("its format is %q, expected %q", format, resultFormat)
	}
	result := new(Result)
	if err := decoder.Decode(result); err != nil {
		return nil, err
	}
	// gzip verifies its checksum at the end of the stream.
	if _, err := io.Copy(io.Discard, decompressor); err != nil {
		return nil, err
	}
	return result, result.Plan.validatePlan()
}

// MarshalBinary stores each entry as varint differences from the previous one.
func (h History) MarshalBinary() ([]byte, error) {
	encoded := binary.AppendVarint(nil, int64(h.CutoffVersion))
	var previous HistoryEntry
	for _, entry := range h.Entries {
		for _, field := range [...]int64{
			entry.ReturnMicros - previous.ReturnMicros, entry.ReturnMicros - entry.CallMicros,
			int64(entry.Version - previous.Version), entry.Balance - previous.Balance, entry.Delta,
		} {
			encoded = binary.AppendVarint(encoded, field)
		}
		previous = entry
	}
	return encoded, nil
}

// UnmarshalBinary reverses MarshalBinary.
func (h *History) UnmarshalBinary(encoded []byte) (err error) {
	readField := func() int64 {
		field, length := binary.Varint(encoded)
		if length <= 0 {
			err = errors.New("truncated history")
			return 0
		}
		encoded = encoded[length:]
		return field
	}
	*h = History{CutoffVersion: uint64(readField())}
	for entry := (HistoryEntry{}); err == nil && len(encoded) > 0; h.Entries = append(h.Entries, entry) {
		entry.ReturnMicros += readField()
		entry.CallMicros = entry.ReturnMicros - readField()
		entry.Version += uint64(readField())
		entry.Balance += readField()
		entry.Delta = readField()
	}
	return err
}
