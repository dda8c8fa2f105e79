package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "bunting.example/wqkv/"

// listPackages maps each package of the module to a field of `go list`, without the module prefix.
func listPackages(t *testing.T, field string) map[string][]string {
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, modulePrefix+"...").Output()
	requireNoError(t, err)
	packages := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		names := strings.Fields(line)
		packages[names[0]] = names[1:]
	}
	return packages
}

func requireNoImport(t *testing.T, packages map[string][]string, importer string, forbidden ...string) {
	t.Helper()
	imports, found := packages[importer]
	if !found {
		t.Errorf("package %s does not exist", importer)
	}
	for _, name := range forbidden {
		if slices.Contains(imports, name) {
			t.Errorf("%s must not depend on %s", importer, name)
		}
	}
}

// requireLayers requires that no package depends on another of its own layer or of a later one.
func requireLayers(t *testing.T, dependencies map[string][]string, layers [][]string) {
	t.Helper()
	for index, layer := range layers {
		for _, name := range layer {
			requireNoImport(t, dependencies, name, slices.Concat(layers[index:]...)...)
		}
	}
}

// stateLayers are the packages of a shard's state machine.
var stateLayers = [][]string{
	{"internal/core/stateformat"},
	{"internal/core/secret", "internal/core/kv/legacy/wallclock", "internal/core/history"},
	{"internal/core/keys", "internal/core/outcome"},
	{"internal/core/ledger"},
	{"internal/core/payment"},
	{"internal/core/kv/legacy"},
	{"internal/core/kv"},
}

func TestImportsPointOneWay(t *testing.T) {
	dependencies := listPackages(t, "Deps")
	layers := [][]string{
		{"internal/core/quorum"}, {"internal/core/replica", "internal/core/planner"}, {"internal/core/shard"}, {"internal/core/engine"}, {"internal/daemon/node"}, {"internal/daemon/server"}, {"internal/tools/cli"},
	}
	requireLayers(t, dependencies, layers)
	requireLayers(t, dependencies, slices.Concat(stateLayers, layers[2:]))
	requireLayers(t, dependencies, [][]string{
		{"internal/core/archive"}, {"internal/core/outcome"}, {"internal/core/filesync"}, {"internal/core/lookup"}, {"internal/core/shard"},
	})
	requireNoImport(t, dependencies, "internal/core/filesync", "internal/core/kv", "internal/core/planner")
	requireNoImport(t, dependencies, "internal/core/replica", append(slices.Concat(stateLayers...), "internal/core/command")...)
	requireNoImport(t, dependencies, "client", append(slices.Concat(append(layers[1:], stateLayers...)...), "internal/daemon/storage")...)
	requireNoImport(t, dependencies, "cmd/wqkv", "testing", "internal/testsupport/sim", "internal/testsupport/scripted", "internal/testsupport/kvtest",
		"internal/daemon/storage/memfs", "test/harness")
}

func TestDeterministicCoreImportsNoIO(t *testing.T) {
	imports := listPackages(t, "Imports")
	for _, name := range []string{"quorum", "replica", "shard", "health", "planner", "engine", "event",
		"archive", "historyfile", "filesync", "lookup",
		"kv", "kv/legacy", "kv/legacy/wallclock", "history", "keys", "outcome", "ledger", "payment", "coordinator", "secret", "stateformat"} {
		requireNoImport(t, imports, "internal/core/"+name, "os", "net", "net/http", "syscall", "crypto/rand", "internal/network/transport")
	}
}

func TestCodeForEarlierReleasesHasOneImporter(t *testing.T) {
	expected := map[string]string{
		"internal/core/kv/legacy":           "internal/core/kv",
		"internal/core/kv/legacy/wallclock": "internal/core/payment",
		"internal/migrate":                  "internal/tools/backup",
	}
	imports := listPackages(t, "Imports")
	for imported, allowed := range expected {
		for importer := range imports {
			if importer != allowed {
				requireNoImport(t, imports, importer, imported)
			}
		}
	}
}

// Without rapidseed, every run of a property test draws new cases.
func TestPropertyTestsAreSeeded(t *testing.T) {
	externalImports := listPackages(t, "XTestImports")
	for name, imports := range listPackages(t, "TestImports") {
		imports = slices.Concat(imports, externalImports[name])
		if slices.Contains(imports, "pgregory.net/rapid") && !slices.Contains(imports, "internal/testsupport/rapidseed") {
			t.Errorf("the tests of %s import rapid, expected internal/testsupport/rapidseed too", name)
		}
	}
}
