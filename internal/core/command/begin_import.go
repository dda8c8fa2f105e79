package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxImportRuns bounds the runs that a shard records. Their IDs fit into one RestoreImports step.
const MaxImportRuns = 4096

// MaxTrackedDeletions bounds the tombstones that a shard adds for keys that no Import has named, from one TrackingBegins to the next.
const MaxTrackedDeletions = 1 << 16

// DeletionTracking says whether a shard leaves a tombstone for every deleted key during a run. Its numeric values are a stored format.
type DeletionTracking uint8

const (
	// TrackingUnused begins a run that creates no key which may have been deleted.
	TrackingUnused DeletionTracking = iota
	// TrackingBegins begins a run whose rows have AbsentCreated.
	TrackingBegins
	// TrackingEnds begins no run, but ends the tracking for the current one, all of whose rows have been answered.
	TrackingEnds
)

// ImportRunID identifies the rows of a file, together with what a run may undo.
type ImportRunID uint64

// BeginImportArguments are those of a BeginImport. It is a compare-and-set of the run's start version,
// so a resend or a delayed copy cannot move that past a client's write.
type BeginImportArguments struct {
	RunID ImportRunID
	// IsInspection changes nothing.
	IsInspection bool
	// ExpectedStartVersion is the ImportRunState.StartVersion that an inspection returned.
	ExpectedStartVersion uint64
	Tracking             DeletionTracking
}

// BuildCommand returns the command that carries a.
func (a BeginImportArguments) BuildCommand() Command {
	value := codec.AppendBool(codec.AppendUint64(nil, uint64(a.RunID)), a.IsInspection)
	value = binary.AppendUvarint(value, a.ExpectedStartVersion)
	if a.Tracking != TrackingUnused { // protocol version 5 ends before this field
		value = append(value, byte(a.Tracking))
	}
	return Command{Kind: BeginImport, Value: value}
}

// GetBeginImport returns the arguments of a BeginImport, and zeros for another kind.
func (c *Command) GetBeginImport() BeginImportArguments {
	return getArguments(c, BeginImport, decodeBeginImport)
}

func decodeBeginImport(value []byte) (BeginImportArguments, error) {
	reader := codec.NewReader(value)
	arguments := BeginImportArguments{
		RunID:                ImportRunID(reader.Uint64()),
		IsInspection:         reader.Bool(),
		ExpectedStartVersion: reader.Uvarint(),
	}
	if reader.Len() > 0 {
		arguments.Tracking = DeletionTracking(reader.Byte())
		if arguments.Tracking != TrackingBegins && arguments.Tracking != TrackingEnds {
			reader.Fail()
		}
	}
	return arguments, reader.Finish()
}

// ImportRunState is the Value of the result of a BeginImport. It describes the shard after the command.
type ImportRunState struct {
	// StartVersion is below the version of every write since the run began. It is 0 for a run without a record.
	StartVersion uint64
	// IsFull means that the shard has MaxImportRuns records, so that it may have dropped this run's.
	IsFull bool
}

// AppendTo appends the encoding of s.
func (s ImportRunState) AppendTo(dst []byte) []byte {
	return codec.AppendBool(binary.AppendUvarint(dst, s.StartVersion), s.IsFull)
}

// DecodeImportRunState parses the Value of the result of a BeginImport.
func DecodeImportRunState(value []byte) (ImportRunState, error) {
	reader := codec.NewReader(value)
	state := ImportRunState{StartVersion: reader.Uvarint(), IsFull: reader.Bool()}
	return state, reader.Finish()
}

// ImportHistory is what a restore carries over of all earlier imports, as the Records of a RestoreImports step.
type ImportHistory struct {
	// HasAllTombstones means that every key that was ever deleted has a tombstone.
	HasAllTombstones bool
	// RunIDs has at most MaxImportRuns elements, and no duplicate.
	RunIDs []ImportRunID
}

// AppendTo appends the encoding of h.
func (h ImportHistory) AppendTo(dst []byte) []byte {
	dst = codec.AppendBool(dst, h.HasAllTombstones)
	for _, id := range h.RunIDs {
		dst = codec.AppendUint64(dst, uint64(id))
	}
	return dst
}

// DecodeImportHistory parses the Records of a RestoreImports step.
func DecodeImportHistory(records []byte) (ImportHistory, error) {
	reader := codec.NewReader(records)
	history := ImportHistory{HasAllTombstones: reader.Bool()}
	for reader.Len() > 0 && len(history.RunIDs) < MaxImportRuns {
		history.RunIDs = append(history.RunIDs, ImportRunID(reader.Uint64()))
	}
	return history, reader.Finish()
}
