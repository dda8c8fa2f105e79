package placement

import (
	"cmp"
	"fmt"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// Defaults for the zero fields of Settings.
const (
	DefaultReplicaCount         = 6
	DefaultCellSize             = 15
	DefaultRequestRetention     = 10 * time.Minute
	DefaultIdempotencyRetention = 24 * time.Hour
	// DefaultHistoryRetention is what init selects. An upgraded cluster has zero, which is off.
	DefaultHistoryRetention   = 30 * 24 * time.Hour
	DefaultRebuildDelay       = time.Minute
	DefaultMaxConcurrentMoves = 2
)

// The values of Settings.APIVersion.
const (
	// OldAPIVersion is that of a cluster from protocol version 4, until its operator has chosen an idempotency retention.
	OldAPIVersion    = 4
	LatestAPIVersion = 5
)

// A cluster that starts with a node of at most MaxSmallNodeCPUs has cells of SmallNodeCellSize by default.
const (
	MaxSmallNodeCPUs  = 2
	SmallNodeCellSize = 9
)

// Limits of a cluster map.
const (
	MinReplicaCount = 5
	MaxReplicaCount = 7
	MinCellSize     = 8
	MaxCellSize     = 60
	MaxShardCount   = 1 << 16
	MaxNodeCount    = 1 << 14 // removed nodes included
	MaxCapacity     = 1000
	MaxLabelBytes   = 255

	// MaxMoveLimit bounds Settings.MaxConcurrentMoves.
	MaxMoveLimit = 16
	// MaxRebuildDelay bounds a changed Settings.RebuildDelay, so that the planner's multiples of it do not overflow.
	MaxRebuildDelay = 365 * 24 * time.Hour

	// MaxInitialNodeReplicas bounds the data replicas that the map gives one node, unless a dead node has left. See journal/shard-count.md.
	MaxInitialNodeReplicas = 1 << 14

	maxPreviousMembers = 12
)

// Settings are the cluster-wide parameters. settings_table.go names them, and says which can change after init.
type Settings struct {
	ReplicaCount     int
	MinWriteCopies   int           // 0: a majority of ReplicaCount, rounded as in the default vote policy
	FailureMargin    int           // 0: the default rule
	CellSize         int           // target node count of a cell
	RequestRetention time.Duration // how long the outcome of a write is kept
	RebuildDelay     time.Duration // how long a node is down before its replicas are rebuilt elsewhere
	// IdempotencyRetention is 0 for the default of protocol versions 1 to 4: see GetIdempotencyRetention.
	// Init gives a later cluster UnlimitedRetention.
	IdempotencyRetention time.Duration
	// IsForRestore makes the data shards refuse clients until a restore has finished. It needs protocol version 3.
	IsForRestore bool

	// The remaining fields are encoded from protocol version 5 on, and are zero in a map below that version.

	// APIVersion is 0 in an upgraded cluster whose operator has not set it: see GetAPIVersion.
	APIVersion int
	// MaxConcurrentMoves is 0 for the default, and pausedMoves for none: see GetMaxConcurrentMoves.
	MaxConcurrentMoves int
	// RequiresFirstSend refuses a write that has an idempotency key and no first_sent_at. It is set before the
	// cluster may forget a key, and never cleared, because an undated resend of a forgotten write would look new.
	RequiresFirstSend bool
	// IsReadOnly refuses new writes. Resends, settlements and reads continue.
	IsReadOnly bool
	// HistoryRetention is how long the record of a change is kept, or 0 if history is off.
	HistoryRetention time.Duration
	// DefaultAsset is the asset of every key that is no account. It is empty until it is set, and never changes afterwards.
	DefaultAsset string

	// These are those of command.Settings. They are encoded from protocol version 6 on.
	Revision, HistoryOffRevision, FiniteRevision uint64
	EndedHistoryRetention                        command.EndedRetention
}

const pausedMoves = -1

// GetAPIVersion returns the version of the data API that clients must follow.
func (s Settings) GetAPIVersion() int { return cmp.Or(s.APIVersion, OldAPIVersion) }

// GetMaxConcurrentMoves returns how many of the shards that one node leads may rebuild or move a replica at once.
func (s Settings) GetMaxConcurrentMoves() int {
	if s.MaxConcurrentMoves == pausedMoves {
		return 0
	}
	return cmp.Or(s.MaxConcurrentMoves, DefaultMaxConcurrentMoves)
}

// GetIdempotencyRetention returns how long the outcome of a write with an idempotency key is kept, or UnlimitedRetention.
func (s Settings) GetIdempotencyRetention() time.Duration {
	return cmp.Or(s.IdempotencyRetention, DefaultIdempotencyRetention)
}

func (s Settings) applyDefaults() Settings {
	s.ReplicaCount = cmp.Or(s.ReplicaCount, DefaultReplicaCount)
	s.CellSize = cmp.Or(s.CellSize, DefaultCellSize)
	s.RequestRetention = cmp.Or(s.RequestRetention, DefaultRequestRetention)
	s.RebuildDelay = cmp.Or(s.RebuildDelay, DefaultRebuildDelay)
	if s.IdempotencyRetention == DefaultIdempotencyRetention {
		s.IdempotencyRetention = 0 // equal settings must compare equal
	}
	return s
}

func (s Settings) validate() error {
	maxMargin := (s.ReplicaCount - 1) / 2
	maxCopies := s.ReplicaCount - max(s.FailureMargin, 1)
	switch {
	case s.ReplicaCount < MinReplicaCount || s.ReplicaCount > MaxReplicaCount:
		return fmt.Errorf("replica count is %d, expected %d to %d", s.ReplicaCount, MinReplicaCount, MaxReplicaCount)
	case s.FailureMargin < 0 || s.FailureMargin > maxMargin:
		return fmt.Errorf("failure_margin is %d, expected 1 to %d with %d replicas", s.FailureMargin, maxMargin, s.ReplicaCount)
	case s.MinWriteCopies < 0 || s.MinWriteCopies > maxCopies:
		return fmt.Errorf("min_write_copies is %d, expected 1 to %d (replica count minus failure_margin)", s.MinWriteCopies, maxCopies)
	case s.CellSize < MinCellSize || s.CellSize > MaxCellSize:
		return fmt.Errorf("cell size is %d, expected %d to %d", s.CellSize, MinCellSize, MaxCellSize)
	case s.RequestRetention < time.Second:
		return fmt.Errorf("request_retention is %v, expected at least 1s", s.RequestRetention)
	case s.GetIdempotencyRetention() < time.Second:
		return fmt.Errorf("idempotency_retention is %v, expected at least 1s", s.IdempotencyRetention)
	case s.HistoryRetention != 0 && (s.HistoryRetention < time.Second || s.HistoryRetention > MaxFiniteRetention):
		return fmt.Errorf("history_retention is %v, expected off, or 1s to 100 years", s.HistoryRetention)
	case s.RebuildDelay < 0:
		return fmt.Errorf("rebuild delay is %v, expected a positive duration", s.RebuildDelay)
	}
	return nil
}

// ChooseShardCount returns the default number of data shards: 8 per node, and at least 128.
func ChooseShardCount(nodeCount int) int { return min(max(128, 8*nodeCount), MaxShardCount) }

// ChooseCellSize returns the default cell size for nodes of which the smallest has minCPUCount CPUs.
// Every peer costs a node frames whatever its share of the load, and a small machine cannot afford 14 peers.
func ChooseCellSize(minCPUCount int) int {
	if minCPUCount <= MaxSmallNodeCPUs {
		return SmallNodeCellSize
	}
	return DefaultCellSize
}

// ChooseCapacity returns a node's default capacity. About half a core is a fixed cost,
// and one event loop gains nothing from more than four. journal/small-machines.md has the measurements.
func ChooseCapacity(cpuCount int) int { return 2*min(cpuCount, 4) - 1 }
