package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/daemon/server"
)

func parseServerConfig(t *testing.T, fileContent string, arguments ...string) (server.Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "wqkv.toml")
	if err := os.WriteFile(path, []byte("name = 'n1'\ndata-dir = 'data'\n"+fileContent), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("WQKV_CONFIG", path)
	command := &cobra.Command{}
	command.Flags().Bool("json", false, "")
	loadConfig := addServerFlags(command)
	if err := command.ParseFlags(arguments); err != nil {
		return server.Config{}, err
	}
	config, _, err := loadConfig()
	return config, err
}

func TestServerSettingsComeFromFlagsThenEnvironmentThenFile(t *testing.T) {
	t.Setenv("WQKV_ZONE", "environment")
	t.Setenv("WQKV_MACHINE", "environment")
	config, err := parseServerConfig(t, "zone = 'file'\nmachine = 'file'\ncapacity = 4\nmemory-limit = '2GiB'\nrecovery-timeout = 'off'", "--zone", "flag")
	if err != nil || config.Zone != "flag" || config.Machine != "environment" || config.Capacity != 4 ||
		config.MemoryLimitBytes != 2<<30 || config.Engine.RecoveryTimeout != 0 || config.Insecure || config.EnableFaultInjection {
		t.Errorf("config is %+v, error %v", config, err)
	}
	for content, expected := range map[string]string{
		"data-directory = 'x'": "data-directory", "capacity = 'many'": "capacity", "mechanisms = 'vote'": `"vote"`,
		"memory-limit = '1,5GiB'": "1.5GiB", "memory-limit = 12": "12 bytes",
	} {
		if _, err := parseServerConfig(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("file %q gave error %v, expected it to name %s", content, err, expected)
		}
	}
}

func TestInvalidServerSettingsAreUsageErrors(t *testing.T) {
	for flag, expected := range map[string]string{"--capacity=0": "capacity is 0", "--max-client-connections=0": "is 0", "--tls-deny-list=x": "requires --tls-ca"} {
		requireSubstring(t, runCommand(t, exitUsage, "server", "--name=n1", "--listen=127.0.0.1:0", "--data-dir", t.TempDir(), flag).stderr, expected)
	}
}

func TestMechanismFlags(t *testing.T) {
	for _, testCase := range []struct {
		flag       string
		mechanisms planner.Mechanisms
		hedging    bool
	}{
		{"--reweighting=on", planner.Mechanisms{MoveVotes: true, MoveLeaders: true, MoveReplicas: true}, true},
		{"--reweighting=off", planner.Mechanisms{}, true},
		{"--mechanisms=leaders", planner.Mechanisms{MoveLeaders: true}, false},
		{"--mechanisms=votes,hedging", planner.Mechanisms{MoveVotes: true}, true},
		{"--mechanisms=none", planner.Mechanisms{}, false},
	} {
		config, err := parseServerConfig(t, "", testCase.flag)
		if err != nil || config.Engine.Mechanisms != testCase.mechanisms || config.Engine.Hedging != testCase.hedging {
			t.Errorf("%s gave %+v, error %v", testCase.flag, config.Engine, err)
		}
	}
}

func TestDevPassesTuningFlagsExactly(t *testing.T) {
	tuning := newTuningFlags(new(server.DefaultConfig()))
	if err := tuning.flagSet.Parse([]string{"--memory-limit", "1.5GB", "--recovery-timeout", "1500ms", "--reweighting", "off", "--log-level", "warn"}); err != nil {
		t.Fatal(err)
	}
	config, err := parseServerConfig(t, "", tuning.listArguments()...)
	if err != nil || config.MemoryLimitBytes != 1_500_000_000 || config.Engine.RecoveryTimeout != 1500*time.Millisecond || config.Engine.Mechanisms.MoveVotes {
		t.Errorf("arguments %q gave %+v, error %v", tuning.listArguments(), config, err)
	}
}

func TestUsageErrorsSendNoRequest(t *testing.T) {
	var requestCount atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer node.Close()
	t.Setenv("WQKV_ENDPOINTS", node.URL)
	for commandLine, expected := range map[string]string{
		"unknown":                  "unknown command",
		"node unknown":             "unknown command",
		"get":                      "expected KEY",
		"get a --timeout 0s":       "--timeout",
		"get a --endpoints=":       "--endpoints is empty",
		"add a 1.5":                "decimal int64",
		"add a 0x10":               "decimal int64",
		"add a -1 --min-balance":   "needs an argument",
		"add a 1 --request-id=":    "--request-id is empty",
		"add a 1 --request-id=1":   "request_id",
		"get a --cluster-id=":      "--cluster-id is empty",
		"server --tls-deny-list=":  "--tls-deny-list is empty",
		"delete a":                 "expected-version",
		"fault n1":                 "is required",
		"fault n1 --link-delay n2": "NODE=DELAY",
		"init":                     "ADDRESS",
		"server":                   "--name and --data-dir",
		"dev --nodes 0":            "--nodes is 0",

		"recover clear-lost-state":                                       "exactly one of NODE and --all",
		"recover clear-lost-state n1 --all":                              "exactly one of NODE and --all",
		"put a 1 --overwrite --expected-version 1":                       "none of the others",
		"transfer a b 1 --hold-timeout 1h":                               "run `wqkv hold`",
		"hold a b 1 --hold-timeout 0s":                                   "expected a positive duration, such as",
		"hold a b 1 --hold-timeout=1h --idempotency-key --min-balance=1": "followed by the flag --min-balance",
		"add a -1 --idempotency-key --create":                            "followed by the flag --create",
		"shard reweight --key a --votes n1=-1":                           "NODE=VOTES",
		"status --endpoints https://" + node.Listener.Addr().String():    "--tls-ca",
	} {
		requireSubstring(t, runCommand(t, exitUsage, strings.Fields(commandLine)...).stderr, expected)
	}
	requireSubstring(t, runCommand(t, exitUsage, "scan", "--limit", "x", "--json").stdout, `"error":"invalid_argument"`)
	requireSubstring(t, runCommand(t, exitSuccess, "request-id", "--endpoints", node.URL, "--json").stdout, `"request_id"`)
	if count := requestCount.Load(); count > 0 {
		t.Errorf("the node received %d requests, expected none", count)
	}
}

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"naïve key": "naïve key", "a\tb": `"a\tb"`, "\x1b[2J": `"\x1b[2J"`, "\xff": `"\xff"`, "\u202e": `"\u202e"`, `"a"`: `"\"a\""`,
	} {
		if actual := escapeText(text); actual != expected {
			t.Errorf("escapeText(%q) = %s, expected %s", text, actual, expected)
		}
	}
}
