package placement

// A new setting needs a field of Settings, its encoding in codec.go, and a row of settingTable.
// The commands and the Admin service list the table, and every node reads the field from its map.

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// Setting is a cluster-wide parameter as operators see it.
type Setting struct {
	Name, Description string
	// GetValue returns the value in effect, as a number, a bool or a string that setValue accepts.
	GetValue func(*Map) any
	// setValue is nil if the value is fixed at init.
	setValue func(settings *Settings, text string) error
	// minVersion is the lowest protocol version whose nodes accept a change of the value.
	minVersion protocol.Version
}

// IsChangeable reports whether ChangeSettings accepts the setting.
func (s *Setting) IsChangeable() bool { return s.setValue != nil }

const (
	idempotencyRetentionName = "idempotency_retention"
	requireFirstSendName     = "require_first_sent_at"
)

var settingTable = []Setting{
	{
		Name:        "api_version",
		Description: "4 in a cluster from protocol version 4, until its idempotency_retention is chosen",
		GetValue:    func(m *Map) any { return m.GetAPIVersion() },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) error {
			if text != strconv.Itoa(LatestAPIVersion) {
				return fmt.Errorf("value is %.64q, expected %d: this release accepts no earlier forms of requests", text, LatestAPIVersion)
			}
			settings.APIVersion = LatestAPIVersion
			return nil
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
		Name:        idempotencyRetentionName,
		Description: "how long the outcome of a write with an idempotency key is kept: unlimited, or a duration",
		GetValue:    func(m *Map) any { return FormatRetention(m.GetIdempotencyRetention()) },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) (err error) {
			settings.IdempotencyRetention, err = ParseIdempotencyRetention(text)
			return err
		},
	},
	{
		Name:        requireFirstSendName,
		Description: "refuse keyed writes without first_sent_at; permanently true once a key may be forgotten",
		GetValue:    func(m *Map) any { return m.RequiresFirstSend },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) error {
			isRequired, err := parseBool(text)
			if err == nil && settings.RequiresFirstSend && !isRequired {
				return errors.New("it cannot be turned off, because the resend of a forgotten write would apply again")
			}
			settings.RequiresFirstSend = isRequired
			return err
		},
	},
	{
		Name:        "request_retention",
		Description: "how long the outcome of a write with a request ID is kept",
		GetValue:    func(m *Map) any { return m.RequestRetention.String() },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) (err error) {
			settings.RequestRetention, err = parseDuration(text, MaxFiniteRetention)
			return err
		},
	},
	{
		Name:        "history_retention",
		Description: "how long changes are kept for statements and the feed: off, or a duration",
		GetValue:    func(m *Map) any { return FormatHistoryRetention(m.HistoryRetention) },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) (err error) {
			settings.HistoryRetention, err = ParseHistoryRetention(text)
			return err
		},
	},
	{
		Name:        "default_asset",
		Description: "the asset of every key that is no account; it can be set once",
		GetValue:    func(m *Map) any { return m.DefaultAsset },
		minVersion:  protocol.Version6,
		setValue: func(settings *Settings, text string) error {
			if text == settings.DefaultAsset {
				return nil
			}
			if settings.DefaultAsset != "" {
				return fmt.Errorf("it is already %s, and cannot change, because the balances of plain keys are amounts of that asset", settings.DefaultAsset)
			}
			settings.DefaultAsset = text
			return command.ValidateAsset(text)
		},
	},
	{
		Name:        "read_only",
		Description: "refuse new writes; reads, resends, captures and voids continue",
		GetValue:    func(m *Map) any { return m.IsReadOnly },
		minVersion:  protocol.Version5,
		setValue: func(settings *Settings, text string) (err error) {
			settings.IsReadOnly, err = parseBool(text)
			return err
		},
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

func parseBool(text string) (bool, error) {
	if text != "true" && text != "false" {
		return false, fmt.Errorf("value is %.64q, expected true or false", text)
	}
	return text == "true", nil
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
