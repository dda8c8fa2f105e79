package command

import (
	"encoding/binary"
	"errors"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// SnapshotChangeKind is the Change.Kind of a key's current value in a Watch with a snapshot.
const SnapshotChangeKind = "snapshot"

// These bound ReadFeedArguments.PageBytes. Any one change fits in a large page.
const (
	MinFeedPageBytes   = 2 << 10
	LargeFeedPageBytes = 256 << 10
)

// FeedProgress is what a consumer has received from one shard.
type FeedProgress struct {
	// Position and Sum are those of a historyfile.Point. Position is 0 before the first page, which starts at the shard's end.
	// Sum tells the records up to Position from those that a rollback gives the same positions.
	Position, Sum uint64
	// InSnapshot means that the values of the keys from SnapshotHash on remain to be sent. SnapshotHash is otherwise 0.
	InSnapshot   bool
	SnapshotHash uint64
}

// AppendTo appends the encoding of p, which is part of the cursors that users store.
func (p FeedProgress) AppendTo(dst []byte) []byte {
	header := p.Position << 1
	if p.InSnapshot {
		header |= 1
	}
	dst = binary.AppendUvarint(dst, header)
	if p.Position != 0 {
		dst = codec.AppendUint64(dst, p.Sum)
	}
	if p.InSnapshot {
		dst = codec.AppendUint64(dst, p.SnapshotHash)
	}
	return dst
}

// ReadFeedProgress reads what FeedProgress.AppendTo wrote.
func ReadFeedProgress(reader *codec.Reader) FeedProgress {
	header := reader.Uvarint()
	progress := FeedProgress{Position: header >> 1, InSnapshot: header&1 != 0}
	if progress.Position != 0 {
		progress.Sum = reader.Uint64()
	}
	if progress.InSnapshot {
		progress.SnapshotHash = reader.Uint64()
	}
	return progress
}

// ReadFeedArguments select the next changes of the keys that start with Command.Key.
type ReadFeedArguments struct {
	FeedProgress
	// Only the keys with a hash from FirstHash through LastHash are selected.
	FirstHash, LastHash uint64
	// PageBytes bounds the page's changes and points, apart from the changes of the snapshot.
	PageBytes int
	// WithPoints asks for FeedPage.Points. It needs protocol version 6.
	WithPoints bool
}

// IsLarge reports whether the page may read a file or a part of the snapshot. A smaller one ends before those.
func (a ReadFeedArguments) IsLarge() bool { return a.PageBytes == LargeFeedPageBytes }

// ScansKeys reports whether the page includes the work of a Scan.
func (a ReadFeedArguments) ScansKeys() bool { return a.InSnapshot && a.IsLarge() }

// BuildCommand returns the command that carries a.
func (a ReadFeedArguments) BuildCommand(prefix []byte) Command {
	value := codec.AppendUint64(codec.AppendUint64(a.AppendTo(nil), a.FirstHash), a.LastHash)
	value = binary.AppendUvarint(value, uint64(a.PageBytes))
	if a.WithPoints {
		value = codec.AppendBool(value, true)
	}
	return Command{Kind: ReadFeed, Key: prefix, Value: value}
}

// GetReadFeed returns the arguments of a ReadFeed, and zeros for another kind.
func (c *Command) GetReadFeed() ReadFeedArguments { return getArguments(c, ReadFeed, decodeReadFeed) }

func decodeReadFeed(value []byte) (ReadFeedArguments, error) {
	reader := codec.NewReader(value)
	arguments := ReadFeedArguments{
		FeedProgress: ReadFeedProgress(&reader),
		FirstHash:    reader.Uint64(),
		LastHash:     reader.Uint64(),
		PageBytes:    reader.Count(LargeFeedPageBytes),
	}
	arguments.WithPoints = reader.Len() > 0
	if arguments.WithPoints && !reader.Bool() || arguments.PageBytes < MinFeedPageBytes {
		reader.Fail()
	}
	return arguments, reader.Finish()
}

// FeedPage is the Value of the result of a ReadFeed.
type FeedPage struct {
	// Changes is the concatenation of the encoded changes, oldest first.
	Changes []byte
	// Points is empty, or has an encoded FeedProgress after each change that is not of the snapshot, so that a cursor
	// can point into the page. They have only Position and Sum.
	Points []byte
	Next   FeedProgress
	// HasMore means that the replica has further records, or that the snapshot is incomplete.
	HasMore bool
	// AppliedIndex is the replica's. Without HasMore, there is nothing to read while that of the leader equals it.
	AppliedIndex uint64
}

// The bits of the byte after FeedPage.Next.
const (
	feedPageHasMore = 1 << iota
	feedPageHasPoints
)

// Encode returns a new slice.
func (p *FeedPage) Encode() []byte {
	const maxHeaderBytes = 64
	var flags byte
	if p.HasMore {
		flags |= feedPageHasMore
	}
	if len(p.Points) > 0 {
		flags |= feedPageHasPoints
	}
	encoded := p.Next.AppendTo(make([]byte, 0, maxHeaderBytes+len(p.Points)+len(p.Changes)))
	encoded = binary.AppendUvarint(append(encoded, flags), p.AppliedIndex)
	if len(p.Points) > 0 {
		encoded = codec.AppendBytes(encoded, p.Points)
	}
	return append(encoded, p.Changes...)
}

// DecodeFeedPage parses what FeedPage.Encode returned. The result aliases value.
func DecodeFeedPage(value []byte) (FeedPage, error) {
	reader := codec.NewReader(value)
	page := FeedPage{Next: ReadFeedProgress(&reader)}
	flags := reader.Count(feedPageHasMore | feedPageHasPoints)
	page.HasMore = flags&feedPageHasMore != 0
	page.AppliedIndex = reader.Uvarint()
	if flags&feedPageHasPoints != 0 {
		page.Points = reader.Bytes()
	}
	page.Changes = reader.Take(reader.Len())
	return page, reader.Finish()
}

func checkNoArguments(value []byte) error {
	if len(value) > 0 {
		return errors.New("the command has arguments; expected none")
	}
	return nil
}

// AppendAppliedIndex appends one shard to the Value of the result of a ListAppliedIndexes.
func AppendAppliedIndex(dst []byte, shard quorum.ShardID, index uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(shard)), index)
}

// VisitAppliedIndexes visits what AppendAppliedIndex has appended to value, up to any malformed part.
func VisitAppliedIndexes(value []byte, visit func(shard quorum.ShardID, index uint64)) {
	for reader := codec.NewReader(value); reader.Len() > 0; {
		shard := quorum.ShardID(reader.Uvarint())
		index := reader.Uvarint()
		if reader.Err() != nil {
			return
		}
		visit(shard, index)
	}
}
