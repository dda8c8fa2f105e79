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

func TestImportsPointOneWay(t *testing.T) {
	dependencies := listPackages(t, "Deps")
	layers := [][]string{
		{"internal/core/quorum"}, {"internal/core/replica", "internal/core/planner"}, {"internal/core/shard"}, {"internal/core/engine"}, {"internal/daemon/node"}, {"internal/daemon/server"}, {"internal/tools/cli"},
	}
	for index, layer := range layers {
		for _, name := range layer {
			requireNoImport(t, dependencies, name, slices.Concat(layers[index:]...)...)
		}
	}
	requireNoImport(t, dependencies, "internal/core/replica", "internal/core/kv", "internal/core/command")
	requireNoImport(t, dependencies, "client", append(slices.Concat(layers[1:]...), "internal/daemon/storage", "internal/core/kv")...)
	requireNoImport(t, dependencies, "cmd/wqkv", "testing", "internal/testsupport/sim", "internal/testsupport/scripted", "internal/daemon/storage/memfs", "test/harness")
}

func TestDeterministicCoreImportsNoIO(t *testing.T) {
	imports := listPackages(t, "Imports")
	for _, name := range []string{"quorum", "replica", "shard", "kv", "health", "planner", "engine", "event"} {
		requireNoImport(t, imports, "internal/core/"+name, "os", "net", "net/http", "syscall", "crypto/rand", "internal/network/transport")
	}
}
