package command

// A restored record may already be in an archive file, where Apply cannot find it. So a repeat must be recognized by
// its position. The records that one shard gets form streams, which every run of a restore cuts into the same batches.
// A stream's cursor is a hash chain over its batches: a shard takes a batch only if it follows its own cursor,
// and answers with that cursor, up to which a repeated run then skips. A run that would send other records never
// meets the cursor, and fails.

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
)

// maxRestoreExcessBytes lets a batch have one change with a value of the largest size, its key, legs, identity and metadata.
const maxRestoreExcessBytes = 4<<10 + MaxKeyLegsBytes

// MaxRestoreBatchBytes is the largest RestoreBatch.Records of several records.
const MaxRestoreBatchBytes = MaxValueBytes - maxRestoreStreamBytes - 8

// RestoreStream numbers the streams of a restore, which has two for each old shard.
type RestoreStream uint32

// maxRestoreStreamBytes bounds the uvarint of a RestoreStream.
const maxRestoreStreamBytes = 3

// ReadRestoreStream reads a uvarint.
func ReadRestoreStream(reader *codec.Reader) RestoreStream {
	return RestoreStream(reader.Count(1<<(7*maxRestoreStreamBytes) - 1))
}

// hasWideStream reports whether a names a stream above those of protocol version 5, which have 16 bits.
func (a *RestoreArguments) hasWideStream() bool {
	return a.Step == RestoreChainedRecords && ReadRestoreStream(new(codec.NewReader(a.Records))) > math.MaxUint16
}

// RestoreCursor identifies the batches of a stream so far. It is 0 before the first.
type RestoreCursor uint64

// RestoreBatch is the Records of a RestoreChainedRecords step.
type RestoreBatch struct {
	Stream RestoreStream
	// Previous is the cursor after the batch before this one.
	Previous RestoreCursor
	// Records are kv.Records, back to back.
	Records []byte
}

// ComputeCursor returns the stream's cursor after b.
func (b RestoreBatch) ComputeCursor() RestoreCursor {
	return RestoreCursor(xxh3.HashSeed(b.Records, uint64(b.Previous)))
}

// AppendTo appends the encoding of b.
func (b RestoreBatch) AppendTo(dst []byte) []byte {
	return append(b.Previous.AppendTo(binary.AppendUvarint(dst, uint64(b.Stream))), b.Records...)
}

// DecodeRestoreBatch parses what RestoreBatch.AppendTo wrote. Records aliases encoded.
func DecodeRestoreBatch(encoded []byte) (RestoreBatch, error) {
	reader := codec.NewReader(encoded)
	batch := RestoreBatch{Stream: ReadRestoreStream(&reader), Previous: RestoreCursor(reader.Uint64())}
	batch.Records = reader.Take(reader.Len())
	return batch, reader.Finish()
}

// AppendTo appends the encoding of c, which is the Value of the answer to a batch.
func (c RestoreCursor) AppendTo(dst []byte) []byte { return codec.AppendUint64(dst, uint64(c)) }

// DecodeRestoreCursor parses what RestoreCursor.AppendTo wrote.
func DecodeRestoreCursor(encoded []byte) (RestoreCursor, error) {
	reader := codec.NewReader(encoded)
	return RestoreCursor(reader.Uint64()), reader.Finish()
}
