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

// legacyDirectories, under internal, have only code for the entries and files of earlier releases.
var legacyDirectories = []string{"core/kv/legacy"}

// functionHeader matches a function declaration up to its body, since gofmt puts a space only before that brace.
var functionHeader = regexp.MustCompile(`(?ms)^func .*? \{`)

func TestNewClusterRunsNoLegacyCode(t *testing.T) {
	t.Parallel()
	const newTest, upgradeTest = "TestNewClusterStartsAtLatestVersion", "TestPaymentsOutlastVersionAndRestart"
	overlay := writePanicOverlay(t)
	output, err := runTests("core/engine", []string{newTest}, "-overlay", overlay)
	if err != nil || !strings.Contains(output, "--- PASS: "+newTest) {
		t.Errorf("%s does not pass without the legacy code: %v\n%s", newTest, err, output)
	}
	output, _ = runTests("core/engine", []string{upgradeTest}, "-overlay", overlay)
	if !strings.Contains(output, "panic: "+legacyPanicMessage) {
		t.Errorf("%s does not reach the legacy code, so the overlay has no effect:\n%s", upgradeTest, output)
	}
}

// writePanicOverlay returns the path of an overlay in which every function of legacyDirectories panics.
func writePanicOverlay(t *testing.T) string {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	replacements := map[string]string{}
	for _, directory := range legacyDirectories {
		pattern, err := filepath.Abs(filepath.Join("../../internal", directory, "*.go"))
		requireNoError(err)
		paths, err := filepath.Glob(pattern)
		requireNoError(err)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			requireNoError(err)
			replacements[path] = filepath.Join(t.TempDir(), filepath.Base(path))
			patched := functionHeader.ReplaceAll(source, []byte(`$0 panic("`+legacyPanicMessage+`");`))
			requireNoError(os.WriteFile(replacements[path], patched, 0o600))
		}
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	requireNoError(err)
	path := filepath.Join(t.TempDir(), "overlay.json")
	requireNoError(os.WriteFile(path, overlay, 0o600))
	return path
}
