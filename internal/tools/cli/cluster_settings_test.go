package cli

import (
	"strings"
	"testing"
)

func TestSettingsChangeOnEveryNode(t *testing.T) {
	cluster := startTestCluster(t, 5)
	requireSubstring(t, runCommand(t, exitSuccess, "settings").stdout, "rebuild_delay")
	for _, arguments := range []string{"", "rebuild_delay", "api_version=4 api_version=5", "api_version=4 rebuild_delay=1", "shard_count=3"} {
		runCommand(t, exitUsage, append([]string{"settings", "set"}, strings.Fields(arguments)...)...)
	}
	runCommand(t, exitSuccess, "settings", "set", "rebuild_delay=90s", "max_concurrent_moves=0")
	for _, endpoint := range cluster.ListEndpoints() {
		values := runJSONCommand[map[string]any](t, exitSuccess, "settings", "--endpoints", endpoint)
		if values["rebuild_delay"] != "1m30s" || values["max_concurrent_moves"] != 0.0 || values["api_version"] != 5.0 {
			t.Errorf("%s has the settings %v, expected the two changes and api_version 5", endpoint, values)
		}
	}
}
