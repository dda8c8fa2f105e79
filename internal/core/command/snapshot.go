package command

// A consistent snapshot of all shards takes two rounds of Snapshot commands, and trusts no clock:
//
//  1. Prepare. Each leader logs it, and defers later writes for a moment.
//  2. Once every shard has answered, Savepoint, with a number above all the answers' numbers.
//
// Whatever happens meanwhile, the savepoints conserve money: see kv/savepoints.go. If in addition no
// shard has logged a change between its two entries, all had their saved state at the instant
// between the rounds. The logs alone prove that. The pause only makes it likely, so a leader
// may end it at any time, and a new leader need not know of it.

import (
	"encoding/binary"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// SnapshotStep selects what a Snapshot command does. Its numeric values are a stored format. Every step is idempotent.
type SnapshotStep uint8

const (
	SnapshotPrepare SnapshotStep = iota
	// SnapshotSavepoint raises the shard's snapshot number to Number, and adds or renews the lease on that savepoint.
	SnapshotSavepoint
	// SnapshotRelease ends the lease.
	SnapshotRelease
	// SnapshotKeepFiles ends a backup's lease on the savepoint's state, and renews that on its archive files.
	// It needs protocol version 5.
	SnapshotKeepFiles SnapshotStep = 78
)

const (
	// MaxSnapshotPause bounds SnapshotRequest.Pause.
	MaxSnapshotPause = time.Second
	// SnapshotPauseSpacing is the least time between the end of a pause and the next, as a multiple of the
	// pause's length. So no caller can defer a shard's writes for more than a fifth of the time.
	SnapshotPauseSpacing = 4
	// MaxSnapshotNumberStep is the most by which one Savepoint raises a number, so that no caller can exhaust the numbers.
	MaxSnapshotNumberStep = 1 << 24
	// SnapshotLeaseTimeout is how long a savepoint outlives the last renewal.
	SnapshotLeaseTimeout = 30 * time.Second
)

// SnapshotRequest is the Value of a Snapshot command.
type SnapshotRequest struct {
	Step SnapshotStep
	// LeaseID is random, and identifies one attempt of one caller.
	LeaseID uint64
	// Number is that of the snapshot, in a Savepoint.
	Number uint64
	// Pause is how long the leader defers writes at most, in a Prepare. Its unit is the millisecond.
	Pause time.Duration
	// Keepers is set by the leader. The first Savepoint of a number decides.
	Keepers Keepers
	// IsBackup gives the snapshot precedence over exports. It needs the admin role and protocol version 4.
	IsBackup bool
}

// Keepers are the replicas that keep a savepoint: the leader, and another or 0. Each copy can grow to the size of the shard.
type Keepers [2]quorum.NodeID

func (k Keepers) appendTo(dst []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(dst, uint64(k[0])), uint64(k[1]))
}

func readKeepers(reader *codec.Reader) Keepers {
	return Keepers{quorum.NodeID(reader.Uint64()), quorum.NodeID(reader.Uint64())}
}

// BuildCommand returns the command that carries r.
func (r SnapshotRequest) BuildCommand() Command {
	value := binary.AppendUvarint(codec.AppendUint64([]byte{byte(r.Step)}, r.LeaseID), r.Number)
	if value = r.Keepers.appendTo(binary.AppendUvarint(value, uint64(r.Pause.Milliseconds()))); r.IsBackup {
		value = codec.AppendBool(value, true)
	}
	return Command{Kind: Snapshot, Value: value}
}

// DecodeSnapshotRequest parses the Value of a Snapshot command.
func DecodeSnapshotRequest(value []byte) (SnapshotRequest, error) {
	reader := codec.NewReader(value)
	request := SnapshotRequest{
		Step: SnapshotStep(reader.Count(int(SnapshotKeepFiles))), LeaseID: reader.Uint64(), Number: uint64(reader.Count(math.MaxInt64)),
		Pause: time.Duration(reader.Count(int(MaxSnapshotPause.Milliseconds()))) * time.Millisecond, Keepers: readKeepers(&reader),
	}
	if request.Step > SnapshotRelease && request.Step != SnapshotKeepFiles {
		reader.Fail()
	}
	// Version 3 refuses any further byte, so one must imply the mark.
	if request.IsBackup = reader.Len() > 0; request.IsBackup && !reader.Bool() {
		reader.Fail()
	}
	return request, reader.Finish()
}

// GetSnapshot returns the arguments of a Snapshot, and zeros for another kind.
func (c *Command) GetSnapshot() SnapshotRequest {
	return getArguments(c, Snapshot, DecodeSnapshotRequest)
}

func validateSnapshot(value []byte, _ int) error {
	_, err := DecodeSnapshotRequest(value)
	return err
}

// SnapshotAnswer is the Value of the result of a Snapshot command.
type SnapshotAnswer struct {
	// Number is the shard's snapshot number.
	Number uint64
	// Index is that of the command's own entry.
	Index uint64
	// ChangeIndex is at least the index of the last entry that changed a key or an outcome.
	ChangeIndex uint64
	// SavepointIndex is that of the entry before which the requested savepoint was made, or 0 if the leader lacks the savepoint.
	SavepointIndex uint64
	Keepers        Keepers
}

// IsUnchangedSince reports whether the shard had its saved state from the answer prepared to a, the answer to Savepoint.
func (a SnapshotAnswer) IsUnchangedSince(prepared SnapshotAnswer) bool {
	return a.ChangeIndex < min(prepared.Index, a.SavepointIndex)
}

// AppendTo appends the encoding of a.
func (a SnapshotAnswer) AppendTo(dst []byte) []byte {
	for _, field := range [...]uint64{a.Number, a.Index, a.ChangeIndex, a.SavepointIndex} {
		dst = binary.AppendUvarint(dst, field)
	}
	return a.Keepers.appendTo(dst)
}

// DecodeSnapshotAnswer parses what SnapshotAnswer.AppendTo wrote.
func DecodeSnapshotAnswer(value []byte) (SnapshotAnswer, error) {
	reader := codec.NewReader(value)
	return SnapshotAnswer{reader.Uvarint(), reader.Uvarint(), reader.Uvarint(), reader.Uvarint(), readKeepers(&reader)}, reader.Finish()
}
