package command

// RestoreStep selects what a Restore command does. Its numeric values are a stored format.
// Every step is idempotent, and is answered with the shard's RestorePhase.
type RestoreStep uint8

const (
	// RestoreInspect changes nothing.
	RestoreInspect RestoreStep = iota
	// RestoreBegin makes an empty shard refuse clients and accept the backup's keys.
	RestoreBegin
	// RestoreAbort undoes RestoreBegin on a shard that is still empty.
	RestoreAbort
	// RestoreTombstones adds the key hashes in Value, 8 little-endian bytes each, to the shard's tombstones.
	RestoreTombstones
	// RestoreFinish makes the shard serve clients. It accepts no more of the backup's keys.
	RestoreFinish
	// RestoreRecords adds the kv.Records in Value, back to back, and raises the idempotency horizon to HorizonMs.
	RestoreRecords
	// RestoreRequestIDs adds the outcomes in Value, as kv.View.IterateRequestOutcomes yields them. It needs protocol version 4.
	RestoreRequestIDs
	// RestoreHorizons keeps a restoring or restored shard from canceling a write that the
	// old cluster may have applied until HorizonMs. It has RetentionMs, and needs protocol version 4.
	RestoreHorizons
	// RestoreWriteOffs adds the written-off transfers in Value, as lists of AppendReportedTransfers. Each has
	// the Destination 0, which no link has, and a Sequence that is unique in the backup. It needs protocol version 4.
	RestoreWriteOffs
	// RestoreRequestHorizon keeps a restoring shard from canceling a request ID below HorizonMs. It needs protocol version 4.
	RestoreRequestHorizon
)

// RestorePhase is the state of a shard with respect to one backup.
type RestorePhase uint8

const (
	// PhaseEmpty means that the shard has no data and has seen no restore.
	PhaseEmpty RestorePhase = iota
	// PhaseOtherData means that the shard has data of its own, or a finished restore of another backup.
	PhaseOtherData
	// PhaseOtherRestore means that a restore of another backup has begun and not finished.
	PhaseOtherRestore
	PhaseRestoring
	PhaseRestored
	// PhaseOtherOutcomes means that the shard has no data, but has rejected or canceled idempotency keys that the backup may have applied.
	PhaseOtherOutcomes
)

// The reasons of an Import. They have a range of their own, because the data API never returns them.
const (
	// ReasonSameValue means that the key already has the value.
	ReasonSameValue Reason = iota + 64
	// ReasonDeleted means that the key was deleted after an earlier Import named it.
	ReasonDeleted
)
