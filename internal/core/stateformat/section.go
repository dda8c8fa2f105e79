package stateformat

import "slices"

// SectionTag values are a stored format.
type SectionTag uint8

const (
	RestoreSection SectionTag = iota + 1
	TombstoneSection
	ClockSection
	IdempotencySection
	LinkSection
	TransferSection
	HoldSection
	SnapshotNumberSection
	StampSection
	LinkStateSection
	TransferStateSection
	ClockAnchorSection
)

// These sections need protocol version 4.
const (
	SecretSection               SectionTag = 13
	KeyedTombstoneSection       SectionTag = 14
	LostHorizonSection          SectionTag = 18
	WrittenOffSection           SectionTag = 19
	HorizonGapSection           SectionTag = 24
	WallClockSection            SectionTag = 25
	WallClockUncertaintySection SectionTag = 26
	MarginHoldSection           SectionTag = 27
	FutureRequestSection        SectionTag = 28
)

// These sections need protocol version 5.
const (
	VersionSection         SectionTag = 32
	UnkeyedRecordsSection  SectionTag = 33
	DatedHoldSection       SectionTag = 36
	WallOffsetSection      SectionTag = 37
	ShardClockSection      SectionTag = 38
	RetentionSection       SectionTag = 40
	Version7HorizonSection SectionTag = 41
)

// LatestIdentitySection has the latest timestamp of a retained outcome's identity, from protocol version 6 on.
const LatestIdentitySection SectionTag = 136

// TrackedDeletionSection has the deletions during unfinished imports, from protocol version 6 on.
const TrackedDeletionSection SectionTag = 137

// These sections have the history of imports, from protocol version 5 on.
const (
	MissingTombstonesSection SectionTag = 52
	ImportRunSection         SectionTag = 53
	// TrackedRunSection needs protocol version 6.
	TrackedRunSection SectionTag = 54
)

// These sections have the archive of outcomes, from protocol version 5 on.
const (
	CatalogSection        SectionTag = 68
	FreezeSection         SectionTag = 69
	FrozenTailSection     SectionTag = 70
	CarriedBytesSection   SectionTag = 71
	TailSection           SectionTag = 72
	UnkeyedArchiveSection SectionTag = 73
)

// RestoreCursorSection has the cursors of a restore in progress, from protocol version 5 on.
const RestoreCursorSection SectionTag = 78

// These sections have the history of changes, from protocol version 5 on.
const (
	HistorySection        SectionTag = 96
	HistoryCatalogSection SectionTag = 97
	FrozenHistorySection  SectionTag = 98
	HistoryTailSection    SectionTag = 99
)

// These sections have the payments with legs, from protocol version 6 on.
const (
	LedgerSection       SectionTag = 104
	LedgerRecordSection SectionTag = 105
	LegHoldSection      SectionTag = 107
)

// These sections have the shard's settings, the end of its last closed period and a retention that it has missed, from protocol version 6 on.
const (
	SettingsSection        SectionTag = 152
	ClosedPeriodSection    SectionTag = 153
	MissedRetentionSection SectionTag = 154
)

// UnmarkedHoldsSection has the version below which the outcome of a hold may lack its mark, from protocol version 6 on.
const UnmarkedHoldsSection SectionTag = 144

// BackupTimeSection has a time before every write that a restore has lost, from protocol version 6 on.
const BackupTimeSection SectionTag = 145

// ImpliedLinksSection has the links that have only been reset, from protocol version 6 on.
const ImpliedLinksSection SectionTag = 200

// YieldSection takes one section, whose payload is valid until it returns. It returns false to end the iteration,
// and so does every function that takes it.
type YieldSection = func(tag SectionTag, payload []byte) bool

// maxRunItems keeps the blocks of YieldRuns small. It is part of the digest.
const maxRunItems = 256

// YieldRuns yields items in as many sections as they need.
func YieldRuns[Item any](tag SectionTag, items []Item, appendTo func(Item, []byte) []byte, yield YieldSection) bool {
	var payload []byte
	for run := range slices.Chunk(items, maxRunItems) {
		payload = payload[:0]
		for _, current := range run {
			payload = appendTo(current, payload)
		}
		if !yield(tag, payload) {
			return false
		}
	}
	return true
}
