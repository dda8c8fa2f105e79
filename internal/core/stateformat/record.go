package stateformat

// A record is the part of a backup that is not a key: a retained outcome, a hold or a transfer in
// transit. It does not depend on the shard count or on the shard's clock, so any cluster can take it.
// A restore sends each one to the shard of its KeyHash, in a command.RestoreRecords step.

// RecordKind is the first byte of a record. Its values are a stored format.
type RecordKind uint8

const (
	OutcomeRecord RecordKind = iota + 1
	HoldRecord
	TransferRecord
	// AgedOutcomeRecord is an age in milliseconds, followed by an OutcomeRecord. It needs protocol version 3.
	AgedOutcomeRecord
	// SecretRecord and the later kinds need protocol version 4.
	SecretRecord
	KeyedTombstoneRecord
	// MarginHoldRecord is a HoldRecord's fields, followed by the hold's margin.
	MarginHoldRecord
)

// DatedHoldRecord is a HoldRecord's fields, followed by the hold's expires_at. It needs protocol version 5.
const DatedHoldRecord RecordKind = 36

// ArchivedOutcomeRecord is an outcome of a tail or an archive file: its hash (8), its time, and its body with its
// length. It needs protocol version 5.
const ArchivedOutcomeRecord RecordKind = 78

// These need protocol version 5, and a shard whose history is on.
const (
	// ChangeRecord is a record of history: its time, and its key and its body with their lengths.
	ChangeRecord RecordKind = 96
	// HistoryStartRecord is a key hash (8) that selects a shard, and its retained_since. Only a restore sends it.
	HistoryStartRecord RecordKind = 97
)

// These need protocol version 6.
const (
	// AccountRecord is a key with its length, and a command.Account.
	AccountRecord RecordKind = 104
	// PostingRecord and DecisionRecord have the state of a payment in progress.
	PostingRecord  RecordKind = 105
	DecisionRecord RecordKind = 106
	// LegHoldRecord is a DatedHoldRecord's fields, followed by the hold's legs with their length.
	LegHoldRecord RecordKind = 107
)

// Record is an encoded record, and what a backup must know of it.
type Record struct {
	Encoded []byte
	KeyHash uint64
	// Amount is the money that the record carries, which is in no key, and From is the key that it was debited from.
	// An account and a pending posting have their key there too, without an amount.
	Amount int64
	From   []byte
}
