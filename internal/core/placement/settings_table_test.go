package placement

import (
	"fmt"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func buildSettingsMap(t *testing.T, version protocol.Version) *Map {
	t.Helper()
	var nodes []Node
	for index := range 6 {
		nodes = append(nodes, Node{Name: fmt.Sprint("n", index), Address: fmt.Sprint("host:", index+1), Capacity: 1})
	}
	built, err := NewMap(Config{ClusterID: 1, ClusterName: "test", ProtocolVersion: version, ShardCount: 4}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func TestOnlyNewClusterHasLatestAPIVersion(t *testing.T) {
	upgraded := buildSettingsMap(t, protocol.Version4).RaiseProtocolVersion(protocol.Version5)
	for expected, original := range map[int]*Map{4: upgraded, 5: buildSettingsMap(t, protocol.Version5)} {
		decoded, err := Decode(original.Encode())
		if err != nil || decoded.GetAPIVersion() != expected {
			t.Errorf("the decoded map is %+v, error %v; expected api_version %d", decoded, err, expected)
		}
	}
}

func TestEveryChangeableSettingIsEncoded(t *testing.T) {
	values := map[string]string{
		"api_version": "5", "max_concurrent_moves": "0", "rebuild_delay": "1h30m0s", "read_only": "true",
		"idempotency_retention": "720h0m0s", "request_retention": "1h0m0s", "require_first_sent_at": "true",
		"history_retention": "48h0m0s",
	}
	original := buildSettingsMap(t, protocol.Latest)
	changed, err := original.ChangeSettings(values, true)
	if err != nil || changed.Version != original.Version+1 {
		t.Fatalf("ChangeSettings returned %+v, error %v; expected the next version", changed, err)
	}
	decoded, err := Decode(changed.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range ListSettings() {
		expected := fmt.Sprint(setting.GetValue(original))
		if setting.IsChangeable() {
			expected = values[setting.Name]
		}
		if actual := fmt.Sprint(setting.GetValue(decoded)); actual != expected {
			t.Errorf("%s is %s, expected %q", setting.Name, actual, expected)
		}
	}
	if repeated, err := decoded.ChangeSettings(values, true); repeated != decoded || err != nil {
		t.Errorf("a repeat returned another map, or the error %v", err)
	}
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, test := range []struct {
		version                   protocol.Version
		name, value, expectedText string
	}{
		{protocol.Version5, "api_version", "6", "expected 5"},
		{protocol.Version5, "api_version", "4", "no earlier forms"},
		{protocol.Version5, "max_concurrent_moves", "-1", "expected 0 to 16"},
		{protocol.Version5, "rebuild_delay", "0s", "positive duration"},
		{protocol.Version5, "rebuild_delay", "90", "positive duration"},
		{protocol.Version5, "rebuild_delay", "2000000h", "at most"},
		{protocol.Version5, "idempotency_retention", "0", "expected unlimited or a positive duration"},
		{protocol.Version5, "idempotency_retention", "30d", "such as 720h"},
		{protocol.Version5, "request_retention", "unlimited", "positive duration"},
		{protocol.Version5, "read_only", "yes", "true or false"},
		{protocol.Version4, "idempotency_retention", "unlimited", "requires protocol version 5"},
		{protocol.Version5, "replica_count", "7", "fixed at init"},
		{protocol.Version5, "api-version", "5", "not a setting"},
		{protocol.Version4, "api_version", "5", "requires protocol version 5"},
		{protocol.Version4, "max_concurrent_moves", "1", "requires protocol version 5"},
	} {
		_, err := buildSettingsMap(t, test.version).ChangeSettings(map[string]string{test.name: test.value}, true)
		if err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("%s=%s gave the error %v, expected %q", test.name, test.value, err, test.expectedText)
		}
	}
}
