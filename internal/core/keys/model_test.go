package keys_test

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"bunting.example/wqkv/internal/core/command"
)

type modelRequestKey struct {
	id  command.RequestID
	key string
}

type modelOutcome struct {
	encoded []byte
	result  command.Result
}

// model is the naive specification of Store. It keeps whole requests, forever.
type model struct {
	// isLegacy selects the rules of protocol version 2.
	isLegacy    bool
	entries     map[string]command.ScanEntry
	outcomes    map[modelRequestKey]modelOutcome
	horizonMs   int64
	lastVersion uint64
}

func newModel() *model {
	return &model{entries: map[string]command.ScanEntry{}, outcomes: map[modelRequestKey]modelOutcome{}}
}

func (m *model) execute(request command.Command) command.Result {
	if request.Kind == command.Get {
		if entry, found := m.entries[string(request.Key)]; found {
			return command.Result{Value: entry.Value, Version: entry.Version}
		}
		return command.Result{Status: command.StatusNotFound}
	}
	m.lastVersion = max(m.lastVersion+1, request.GetFence().VersionFloor)
	if !request.Kind.IsWrite() {
		m.horizonMs = max(m.horizonMs, request.GetExpire().HorizonMs, request.GetFence().HorizonMs)
		return command.Result{}
	}
	if request.RequestID.UnixMilli() < m.horizonMs {
		return command.Result{Status: command.StatusExpired}
	}
	// The first byte has the flags. Only FlagDefaultMinimum is an argument, and only with a secret.
	requestKey, encoded := modelRequestKey{request.RequestID, string(request.Key)}, append(request.AppendTo(nil)[1:], byte(request.Kind))
	if !m.isLegacy {
		encoded = append(encoded, byte(request.Flags&command.FlagDefaultMinimum))
	}
	first, found := m.outcomes[requestKey]
	if !found {
		first = modelOutcome{encoded, m.applyWrite(request)}
		m.outcomes[requestKey] = first
	}
	if !bytes.Equal(first.encoded, encoded) {
		return command.Result{Status: command.StatusReused}
	}
	if current := m.entries[string(request.Key)]; request.Kind == command.Put && first.result.Status == command.StatusRejected {
		first.result.Version, first.result.Value = current.Version, current.Value
	}
	return first.result
}

func (m *model) applyWrite(request command.Command) command.Result {
	current, found := m.entries[string(request.Key)]
	rejection := command.Result{Status: command.StatusRejected, Version: current.Version}
	applied := command.Result{Version: m.lastVersion}
	if request.Kind == command.Add {
		balance, _ := strconv.ParseInt(string(current.Value), 10, 64)
		sum := new(big.Int).Add(big.NewInt(balance), big.NewInt(request.Add.Delta))
		switch {
		case !found && !request.Add.Create:
			rejection.Reason = command.ReasonNotFound
		case found && strconv.FormatInt(balance, 10) != string(current.Value):
			rejection.Reason, balance = command.ReasonNotANumber, 0
		case !sum.IsInt64():
			rejection.Reason = command.ReasonOverflow
		case sum.Int64() < request.Add.MinBalance && (request.Add.Delta < 0 || request.Flags&command.FlagDefaultMinimum == 0):
			rejection.Reason = command.ReasonBelowMinBalance
		case sum.Int64() > request.Add.MaxBalance:
			rejection.Reason = command.ReasonAboveMaxBalance
		}
		rejection.Balance, applied.Balance, request.Value = balance, sum.Int64(), []byte(sum.String())
	} else if !request.Condition.Overwrite && request.Condition.ExpectedVersion != current.Version {
		rejection.Reason = command.ReasonVersionMismatch
		if request.Kind == command.Put {
			rejection.Value = current.Value
		}
	}
	switch {
	case rejection.Reason != command.ReasonNone:
		return rejection
	case request.Kind == command.Delete:
		delete(m.entries, string(request.Key))
	default:
		m.entries[string(request.Key)] = command.ScanEntry{Key: request.Key, Value: request.Value, Version: m.lastVersion}
	}
	return applied
}

func (m *model) listEntries(prefix string) []command.ScanEntry {
	var entries []command.ScanEntry
	for key, entry := range m.entries {
		if strings.HasPrefix(key, prefix) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b command.ScanEntry) int {
		return cmp.Or(cmp.Compare(command.HashKey(a.Key), command.HashKey(b.Key)), bytes.Compare(a.Key, b.Key))
	})
	return entries
}
