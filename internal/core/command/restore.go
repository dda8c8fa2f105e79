package command

import (
	"encoding/binary"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
)

// RestoreArguments are those of a Restore.
type RestoreArguments struct {
	Step RestoreStep
	// BackupID identifies the backup. It is never 0.
	BackupID uint64
	// Records and HorizonMs belong to the steps that name them.
	Records   []byte
	HorizonMs int64
	// RetentionMs is the cluster's idempotency_retention. It is 0, and not encoded, in entries of protocol version 2.
	RetentionMs int64
}

// BuildCommand returns the command that carries a.
func (a RestoreArguments) BuildCommand() Command {
	value := binary.AppendUvarint([]byte{byte(a.Step)}, a.BackupID)
	value = codec.AppendBytes(value, a.Records)
	value = binary.AppendVarint(value, a.HorizonMs)
	if a.RetentionMs != 0 {
		value = binary.AppendUvarint(value, uint64(a.RetentionMs))
	}
	return Command{Kind: Restore, Value: value}
}

// GetRestore returns the arguments of a Restore, and zeros for another kind. Records aliases c.Value.
func (c *Command) GetRestore() RestoreArguments { return getArguments(c, Restore, decodeRestore) }

func decodeRestore(value []byte) (RestoreArguments, error) {
	reader := codec.NewReader(value)
	arguments := RestoreArguments{
		Step:      RestoreStep(reader.Byte()),
		BackupID:  reader.Uvarint(),
		Records:   reader.Bytes(),
		HorizonMs: reader.Varint(),
	}
	if reader.Len() > 0 {
		arguments.RetentionMs = readDurationMs(&reader)
	}
	return arguments, reader.Finish()
}

func validateRestore(value []byte, maxValueBytes int) error {
	a, err := decodeRestore(value)
	if a.Step == RestoreChainedRecords {
		maxValueBytes += maxRestoreExcessBytes
	}
	if err == nil && (a.BackupID == 0 || !a.Step.isKnown() || len(a.Records) > maxValueBytes) {
		const format = "restore step %d has backup ID %x and %d bytes of records; expected a known step, a nonzero ID and at most %d bytes"
		return fmt.Errorf(format, a.Step, a.BackupID, len(a.Records), maxValueBytes)
	}
	return err
}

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
	// RestoreTombstones adds the key hashes in Records, 8 little-endian bytes each, to the shard's tombstones.
	RestoreTombstones
	// RestoreFinish makes the shard serve clients. It accepts no more of the backup's keys.
	RestoreFinish
	// RestoreRecords adds the kv.Records in Records, back to back, and raises the idempotency horizon to HorizonMs.
	RestoreRecords
	// RestoreRequestIDs adds the outcomes in Records, as kv.View.IterateRequestOutcomes yields them. It needs protocol version 4.
	RestoreRequestIDs
	// RestoreHorizons keeps a restoring or restored shard from canceling a write that the
	// old cluster may have applied until HorizonMs. It has RetentionMs, and needs protocol version 4.
	RestoreHorizons
	// RestoreWriteOffs adds the written-off transfers in Records, as lists of AppendReportedTransfers. Each has
	// the Destination 0, which no link has, and a Sequence that is unique in the backup. It needs protocol version 4.
	RestoreWriteOffs
	// RestoreRequestHorizon keeps a restoring shard from canceling a request ID below HorizonMs. Only commit ef65440 sends it.
	RestoreRequestHorizon
	// RestoreIdentityHorizons merges the outcome.Horizons in Records. HorizonMs is the present time. It needs protocol version 5.
	RestoreIdentityHorizons RestoreStep = 40
	// RestoreImports sets what a restoring shard knows of earlier imports to the ImportHistory in Records. It needs protocol version 5.
	RestoreImports RestoreStep = 52
	// RestoreChainedRecords is RestoreRecords for the RestoreBatch in Records, and adds it at most once.
	// Its answer has a RestoreCursor as Value. It needs protocol version 5.
	RestoreChainedRecords RestoreStep = 78
	// RestoreBackupTime tells a restoring shard that every write which the backup lacks was proposed after HorizonMs. It needs protocol version 6.
	RestoreBackupTime RestoreStep = 144
	// RestoreIdentityBound tells a restoring shard that every outcome which follows has a timestamp before HorizonMs, unless that is 0.
	// It needs protocol version 6.
	RestoreIdentityBound RestoreStep = 204
)

func (s RestoreStep) isKnown() bool {
	return s <= RestoreRequestHorizon || s.needsVersion5() || s.needsVersion6()
}

func (s RestoreStep) needsVersion6() bool {
	return s == RestoreBackupTime || s == RestoreIdentityBound
}

func (s RestoreStep) needsVersion5() bool {
	return s == RestoreIdentityHorizons || s == RestoreImports || s == RestoreChainedRecords
}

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
