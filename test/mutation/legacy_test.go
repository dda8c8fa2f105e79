package mutation

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const legacyPanicMessage = "code for an earlier release has run"

// functionHeader matches a function declaration up to its body, since gofmt puts a space only before that brace.
var functionHeader = regexp.MustCompile(`(?ms)^func .*? \{`)

func TestNewClusterRunsNoLegacyCode(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ legacyPackage, testPackage, newTest, oldTest string }{
		{"core/kv/legacy", "core/engine", "TestNewClusterStartsAtLatestVersion", "TestPaymentsOutlastVersionAndRestart"},
		{"migrate", "tools/backup", "TestUnmatchedBackupOfThisReleaseIsNotRepaired", "TestBackupWithRepeatedProofsRestoresExactSum"},
	} {
		overlay := writePanicOverlay(t, test.legacyPackage)
		output, err := runTests(baselineCache, test.testPackage, []string{test.newTest}, "-overlay", overlay)
		if err != nil || !strings.Contains(output, "--- PASS: "+test.newTest) {
			t.Errorf("%s does not pass without the legacy code: %v\n%s", test.newTest, err, output)
		}
		output, _ = runTests(baselineCache, test.testPackage, []string{test.oldTest}, "-overlay", overlay)
		if !strings.Contains(output, "panic: "+legacyPanicMessage) {
			t.Errorf("%s does not reach the legacy code, so the overlay has no effect:\n%s", test.oldTest, output)
		}
	}
}

// writePanicOverlay returns the path of an overlay in which every function of internal/legacyPackage and its subpackages panics.
func writePanicOverlay(t *testing.T, legacyPackage string) string {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	replacements := map[string]string{}
	directory, err := filepath.Abs(filepath.Join("../../internal", legacyPackage))
	requireNoError(err)
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	requireNoError(err)
	nestedPaths, err := filepath.Glob(filepath.Join(directory, "*", "*.go"))
	requireNoError(err)
	for _, path := range append(paths, nestedPaths...) {
		source, err := os.ReadFile(path)
		requireNoError(err)
		replacements[path] = filepath.Join(t.TempDir(), filepath.Base(path))
		patched := functionHeader.ReplaceAll(source, []byte(`$0 panic("`+legacyPanicMessage+`");`))
		requireNoError(os.WriteFile(replacements[path], patched, 0o600))
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	requireNoError(err)
	path := filepath.Join(t.TempDir(), "overlay.json")
	requireNoError(os.WriteFile(path, overlay, 0o600))
	return path
}
