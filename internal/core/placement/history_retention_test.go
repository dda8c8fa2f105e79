package placement

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestHistoryRetentionShortensOnlyIfConfirmed(t *testing.T) {
	change := func(m *Map, value string, isConfirmed bool) (*Map, error) {
		return m.ChangeSettings(map[string]string{"history_retention": value}, isConfirmed)
	}
	old := buildSettingsMap(t, protocol.Version4)
	if _, err := change(old, "720h", true); err == nil {
		t.Fatal("history was turned on below protocol version 5")
	}
	upgraded := old.RaiseProtocolVersion(protocol.Version5)
	enabled, err := change(upgraded, "720h", false)
	if err != nil || upgraded.HistoryRetention != 0 || enabled.HistoryRetention != 720*time.Hour {
		t.Fatalf("the upgraded cluster has %v, and the change returned %v", upgraded.HistoryRetention, err)
	}
	for value, expected := range map[string]string{
		"off": "deletes all history", "719h": "deletes older changes",
		"0": "expected off or a duration", "999ms": "expected off or a duration", "unlimited": "expected off or a duration",
	} {
		if _, err := change(enabled, value, false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the change to %s returned %v, expected %q", value, err, expected)
		}
	}
	if disabled, err := change(enabled, "off", true); err != nil || disabled.HistoryRetention != 0 {
		t.Errorf("the confirmed change returned %v", err)
	}
}
