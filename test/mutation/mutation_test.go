// Package mutation shows that the protocol's tests can fail. It applies each mutant
// through the go command's -overlay flag, so no mutant is ever in the source tree.
package mutation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/invariant"
)

var overlayDirectory = flag.String("overlay-directory", "",
	"write NAME.json for every mutant to this absolute path and run no test; pass one to `go run -overlay` to try the simulator on it")

func TestMutantsAreCaught(t *testing.T) {
	baselines := buildBaselines()
	for _, current := range mutants {
		t.Run(current.name, func(t *testing.T) {
			if *overlayDirectory != "" {
				writeOverlay(t, current, *overlayDirectory)
				t.Skip("wrote the overlay only")
			}
			t.Parallel()
			// Only child processes read the package; listing it makes a change there invalidate the cached result.
			if _, err := os.ReadDir("../../internal/" + current.testPackage); err != nil {
				t.Fatal(err)
			}
			if output, err := baselines[current.testPackage](); err != nil || !strings.Contains(output, "--- PASS: "+current.testName+" ") {
				t.Fatalf("%s does not pass without the mutant: %v\n%s", current.testName, err, output)
			}
			// One mutant runs on each core, so each starts few compilers.
			output, err := runTests(cloneBaselineCache(t), current.testPackage, []string{current.testName}, "-p=2", "-overlay", writeOverlay(t, current, t.TempDir()))
			switch {
			case err == nil:
				t.Fatalf("the mutant survived %s", current.testName)
			case !strings.Contains(output, "--- FAIL: "+current.testName) || strings.Contains(output, "panic:") && !strings.Contains(output, "panic: "+invariant.Prefix):
				t.Fatalf("the mutant does not compile or panics, expected a failed assertion or a violated invariant:\n%s", output)
			}
			t.Log(output)
		})
	}
}

// buildBaselines returns, by package, a function that runs the mutants' tests once, without a mutant.
func buildBaselines() map[string]func() (output string, err error) {
	testNames := map[string][]string{}
	for _, current := range mutants {
		testNames[current.testPackage] = append(testNames[current.testPackage], current.testName)
	}
	baselines := map[string]func() (string, error){}
	for testPackage, names := range testNames {
		baselines[testPackage] = sync.OnceValues(func() (string, error) { return runTests(baselineCache, testPackage, names) })
	}
	return baselines
}

func runTests(buildCache, testPackage string, testNames []string, flags ...string) (output string, err error) {
	// Most of a mutant's time is compilation, which is quicker without inlining and debug information.
	arguments := []string{"test", "-v", "-vet=off", "-gcflags=bunting.example/wqkv/...=-l -dwarf=false", "-run=^(" + strings.Join(testNames, "|") + ")$"}
	// A baseline runs over a hundred tests in sequence, each of which has this timeout when it runs alone.
	arguments = append(arguments, fmt.Sprint("-timeout=", time.Duration(len(testNames))*2*time.Minute))
	command := exec.Command("go", slices.Concat(arguments, flags, []string{"../../internal/" + testPackage})...)
	command.Env = append(command.Environ(), "GOCACHE="+buildCache)
	combined, err := command.CombinedOutput()
	return string(combined), err
}

// writeOverlay returns the path of an overlay that replaces the mutant's file with its patched copy.
func writeOverlay(t *testing.T, current mutant, directory string) string {
	t.Helper()
	sourcePath, err := filepath.Abs(filepath.Join("../../internal", current.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(source), current.original); count != 1 {
		t.Fatalf("the patch no longer applies: %q occurs %d times in %s, expected once", current.original, count, current.file)
	}
	patchedPath, overlayPath := filepath.Join(directory, current.name+".go"), filepath.Join(directory, current.name+".json")
	overlay, err := json.Marshal(struct{ Replace map[string]string }{map[string]string{sourcePath: patchedPath}})
	if err != nil {
		t.Fatal(err)
	}
	patched := strings.Replace(string(source), current.original, current.replacement, 1)
	for path, content := range map[string][]byte{patchedPath: []byte(patched), overlayPath: overlay} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlayPath
}
