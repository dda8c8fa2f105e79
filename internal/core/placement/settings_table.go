package placement

// A new setting needs a field of Settings, its encoding in codec.go, and a row of settingTable.
// The commands and the Admin service list the table, and every node reads the field from its map.

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
)

// Setting is a cluster-wide parameter as operators see it.
type Setting struct {
	Name, Description string
	// GetValue returns the value in effect, as a number or a string that setValue accepts.
	GetValue func(*Map) any
	// setValue is nil if the value is fixed at init.
	setValue func(settings *Settings, text string) error
	// minVersion is the lowest protocol version whose map encodes the value.
	minVersion protocol.Version
}

// IsChangeable reports whether ChangeSettings accepts the setting.
func (s *Setting) IsChangeable() bool { return s.setValue != nil }

var settingTable = []Setting{
	{
		Name:        "api_version",
		Description: "4 also accepts the old forms of requests; set 5 once no client sends them",
		GetValue:    func(m *Map) any { return m.GetAPIVersion() },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) (err error) {
			settings.APIVersion, err = parseCount(text, OldAPIVersion, LatestAPIVersion)
			return err
		},
	},
	{
		Name:        "max_concurrent_moves",
		Description: "replicas that each leading node rebuilds or moves at once; 0 pauses both",
		GetValue:    func(m *Map) any { return m.GetMaxConcurrentMoves() },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) (err error) {
			settings.MaxConcurrentMoves, err = parseCount(text, 0, MaxMoveLimit)
			if settings.MaxConcurrentMoves == 0 {
				settings.MaxConcurrentMoves = pausedMoves
			}
			return err
		},
	},
	{
		Name:        "rebuild_delay",
		Description: "how long a node is down before its replicas are rebuilt elsewhere",
		GetValue:    func(m *Map) any { return m.RebuildDelay.String() },
		setValue: func(settings *Settings, text string) (err error) {
			settings.RebuildDelay, err = parseDuration(text, MaxRebuildDelay)
			return err
		},
	},
	{
		Name:        "idempotency_retention",
		Description: "how long the outcome of a write with an idempotency key is kept",
		GetValue:    func(m *Map) any { return FormatRetention(m.GetIdempotencyRetention()) },
	},
	{
		Name:        "request_retention",
		Description: "how long the outcome of a write with a request ID is kept",
		GetValue:    func(m *Map) any { return m.RequestRetention.String() },
	},
	{
		Name:        "replica_count",
		Description: "replicas of each shard",
		GetValue:    func(m *Map) any { return m.ReplicaCount },
	},
	{
		Name:        "shard_count",
		Description: "data shards",
		GetValue:    func(m *Map) any { return m.CountDataShards() },
	},
	{
		Name:        "cell_size",
		Description: "target node count of a cell",
		GetValue:    func(m *Map) any { return m.CellSize },
	},
	{
		Name:        "min_write_copies",
		Description: "fewest replicas in a write quorum; 0 selects the default rule",
		GetValue:    func(m *Map) any { return m.MinWriteCopies },
	},
	{
		Name:        "failure_margin",
		Description: "further failures that every vote table tolerates; 0 selects the default rule",
		GetValue:    func(m *Map) any { return m.FailureMargin },
	},
}

// ListSettings returns every setting. The caller must not modify the slice.
func ListSettings() []Setting { return settingTable }

// ChangeSettings returns the next map, with all of values, which are indexed by name. It returns m if none differs.
func (m *Map) ChangeSettings(values map[string]string) (*Map, error) {
	next := m.cloneNextVersion()
	isChanged := false
	for _, name := range slices.Sorted(maps.Keys(values)) {
		setting, err := m.findChangeableSetting(name)
		if err != nil {
			return nil, err
		}
		if err := setting.setValue(&next.Settings, values[name]); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		isChanged = isChanged || setting.GetValue(next) != setting.GetValue(m)
	}
	if !isChanged {
		return m, nil
	}
	return next, next.validate()
}

// MayDeriveSettingsFrom reports whether m can have begun with the settings of initial.
func (m *Map) MayDeriveSettingsFrom(initial *Map) bool {
	return m.IsForRestore == initial.IsForRestore && !slices.ContainsFunc(settingTable, func(setting Setting) bool {
		mayHaveChanged := setting.IsChangeable() && m.Version > 1
		return !mayHaveChanged && setting.GetValue(m) != setting.GetValue(initial)
	})
}

func (m *Map) findChangeableSetting(name string) (*Setting, error) {
	index := slices.IndexFunc(settingTable, func(setting Setting) bool { return setting.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("%.64q is not a setting; `wqkv settings` lists them", name)
	}
	setting := &settingTable[index]
	if !setting.IsChangeable() {
		return nil, fmt.Errorf("%s is fixed at init", name)
	}
	if !m.Supports(setting.minVersion) {
		return nil, fmt.Errorf("%s requires protocol version %d, and the cluster is at %d: finish the upgrade of all nodes",
			name, setting.minVersion, m.ProtocolVersion)
	}
	return setting, nil
}

func parseCount(text string, minCount, maxCount int) (int, error) {
	count, err := strconv.Atoi(text)
	if err != nil || count < minCount || count > maxCount {
		return 0, fmt.Errorf("value is %.64q, expected %d to %d", text, minCount, maxCount)
	}
	return count, nil
}

func parseDuration(text string, maxDuration time.Duration) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration > maxDuration {
		return 0, fmt.Errorf("value is %.64q, expected a positive duration such as 90s, of at most %v", text, maxDuration)
	}
	return duration, nil
}
