package examples_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestPythonClient(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil && os.Getenv("CI") == "" {
		t.Skip("python3 is not installed")
	}
	const script = "python/wqkv_client.py"
	_, err := os.Stat(script) // registers the script with the test cache
	requireNoError(t, err)
	cluster := startCluster(t, time.Hour)
	endpoints := cluster.ListEndpoints()
	runScript := func(key string, urls []string) (string, error) {
		output, err := exec.CommandContext(t.Context(), "python3", append([]string{script, key}, urls...)...).CombinedOutput()
		return string(output), err
	}
	// The first endpoint is dead, so the client must move to the next one.
	requireNoError(t, cluster.SignalNode("n1", syscall.SIGKILL))
	const expected = "deposit: True 100\nsame request again: True 100\noverdraft: False 100\ncompare-and-set: True\nstale compare-and-set: False\nbalance: 70\ndoubled: 8 17920\n"
	if output, err := runScript("account/é", endpoints); err != nil || output != expected {
		t.Errorf("script printed %q with error %v, expected %q", output, err, expected)
	}
	if output, err := runScript("", endpoints[1:]); err == nil || !strings.Contains(output, "key is empty") {
		t.Errorf("script printed %q with error %v, expected a refusal of the empty key", output, err)
	}
}
