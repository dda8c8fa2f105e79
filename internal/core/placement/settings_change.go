package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ChangeSettings returns the next map, with all of values, which are indexed by name. It returns m if none differs.
// A retention becomes shorter only if isConfirmed.
func (m *Map) ChangeSettings(values map[string]string, isConfirmed bool) (*Map, error) {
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
	if err := next.validate(); err != nil {
		return nil, err
	}
	isAPIRaised := next.GetAPIVersion() > m.GetAPIVersion()
	if isAPIRaised && next.needsFirstSend() && !next.RequiresFirstSend && values[idempotencyRetentionName] == "" {
		return nil, fmt.Errorf("api_version %d needs a choice of idempotency_retention, which is %v now. "+
			"Add idempotency_retention=unlimited to keep every idempotency key on disk, at about 50 bytes per key and replica, "+
			"or a duration such as idempotency_retention=%[2]v, which from then on refuses keyed writes without first_sent_at, permanently",
			next.APIVersion, m.GetIdempotencyRetention())
	}
	if err := checkShorterRetentions(m.Settings, next.Settings); err != nil && !isConfirmed {
		return nil, fmt.Errorf("%w\nNothing was changed. To make the change, repeat it with --confirm", err)
	}
	// Clients of the old api_version rely only on the retention that they were given.
	if next.needsFirstSend() || next.GetIdempotencyRetention() < m.GetIdempotencyRetention() {
		next.RequiresFirstSend = true
	}
	if next.RequiresFirstSend && values[requireFirstSendName] == "false" {
		return nil, fmt.Errorf("%s is false, but this idempotency_retention requires first_sent_at", requireFirstSendName)
	}
	next.reviseSettings(m)
	return next, nil
}

// needsFirstSend reports whether the cluster forgets idempotency keys although its API promises that no resend applies again.
func (s Settings) needsFirstSend() bool {
	return s.GetAPIVersion() > OldAPIVersion && s.GetIdempotencyRetention() != UnlimitedRetention
}

// checkShorterRetentions returns the consequences of each retention that is shorter in next, or nil.
func checkShorterRetentions(current, next Settings) error {
	var consequences []error
	if next.GetIdempotencyRetention() < current.GetIdempotencyRetention() {
		consequences = append(consequences, fmt.Errorf("shortening idempotency_retention from %s to %s deletes older outcomes, "+
			"so their resends are refused as expired; keyed writes without first_sent_at are refused from then on, permanently",
			FormatRetention(current.GetIdempotencyRetention()), FormatRetention(next.GetIdempotencyRetention())))
	}
	if next.RequestRetention < current.RequestRetention {
		consequences = append(consequences, fmt.Errorf("shortening request_retention from %v to %v deletes older outcomes, "+
			"so their resends are refused as expired", current.RequestRetention, next.RequestRetention))
	}
	if next.HistoryRetention < current.HistoryRetention {
		deleted := "older changes"
		if next.HistoryRetention == 0 {
			deleted = "all history"
		}
		consequences = append(consequences, fmt.Errorf("shortening history_retention from %v to %s deletes %s, permanently, "+
			"so statements lack them and the feed refuses their cursors", current.HistoryRetention, FormatHistoryRetention(next.HistoryRetention), deleted))
	}
	return errors.Join(consequences...)
}
