package test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

func TestAlertRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") == "" {
		t.Skip("promtool is not on PATH")
	}
	// Reading the files makes a change in them invalidate the cached test result.
	for _, path := range []string{"../deploy/alerts.yml", "../deploy/alerts_test.yml"} {
		_, err := os.ReadFile(path)
		requireNoError(t, err)
	}
	if output, err := exec.Command("promtool", "test", "rules", "../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("promtool failed with %v:\n%s", err, output)
	}
}

// After a panic or an allocation failure the Go runtime exits with 2, the code of a usage error.
func TestSystemdUnitRestartsAfterEveryExit(t *testing.T) {
	unit, err := os.ReadFile("../deploy/wqkv.service")
	requireNoError(t, err)
	for pattern, isExpected := range map[string]bool{
		`Restart=always$`: true, `StartLimitIntervalSec=0$`: true, `RestartPreventExitStatus=`: false,
		`RuntimeDirectory=wqkv$`: true, `RuntimeDirectoryPreserve=yes$`: true, `Environment=WQKV_RUNTIME_DIR=%t/wqkv$`: true,
	} {
		if isFound := regexp.MustCompile(`(?m)^` + pattern).Match(unit); isFound != isExpected {
			t.Errorf("the unit matches %s: %t, expected %t", pattern, isFound, isExpected)
		}
	}
}
