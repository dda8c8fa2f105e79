package placement

import (
	"fmt"
	"math"
	"time"
)

const (
	// UnlimitedRetention is the idempotency_retention of a cluster that forgets no key. It compares above every
	// finite retention. Arithmetic on it overflows, whereas its Milliseconds can be added to times and doubled.
	UnlimitedRetention time.Duration = math.MaxInt64
	// MaxFiniteRetention bounds the other retentions that ParseIdempotencyRetention accepts, so that they can be doubled.
	MaxFiniteRetention = 100 * 365 * 24 * time.Hour

	unlimitedText = "unlimited"
	offText       = "off"
)

// ParseIdempotencyRetention reverses FormatRetention.
func ParseIdempotencyRetention(text string) (time.Duration, error) {
	if text == unlimitedText {
		return UnlimitedRetention, nil
	}
	retention, err := time.ParseDuration(text)
	if err != nil || retention <= 0 || retention > MaxFiniteRetention {
		return 0, fmt.Errorf("value is %.64q, expected %s or a positive duration such as 720h, of at most 100 years", text, unlimitedText)
	}
	return retention, nil
}

// FormatRetention returns the text that operators read and write.
func FormatRetention(retention time.Duration) string {
	if retention == UnlimitedRetention {
		return unlimitedText
	}
	return retention.String()
}

// ParseHistoryRetention reverses FormatHistoryRetention.
func ParseHistoryRetention(text string) (time.Duration, error) {
	if text == offText {
		return 0, nil
	}
	retention, err := time.ParseDuration(text)
	if err != nil || retention < time.Second || retention > MaxFiniteRetention {
		return 0, fmt.Errorf("value is %.64q, expected %s or a duration such as 720h, from 1s to 100 years", text, offText)
	}
	return retention, nil
}

// FormatHistoryRetention returns the text that operators read and write.
func FormatHistoryRetention(retention time.Duration) string {
	if retention == 0 {
		return offText
	}
	return retention.String()
}

// ConvertRetentionMs reverses Duration.Milliseconds, which would otherwise make UnlimitedRetention finite.
func ConvertRetentionMs(retentionMs int64) time.Duration {
	if retentionMs >= UnlimitedRetention.Milliseconds() {
		return UnlimitedRetention
	}
	return time.Duration(retentionMs) * time.Millisecond
}

// RequireFirstSend returns the next map with RequiresFirstSend, or m if it has that already.
func (m *Map) RequireFirstSend() *Map {
	if m.RequiresFirstSend {
		return m
	}
	next := m.cloneNextVersion()
	next.RequiresFirstSend = true
	next.reviseSettings(m)
	return next
}
