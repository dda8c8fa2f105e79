package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportOutsideItsGrantWritesNothing(t *testing.T) {
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		failOnError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	grantsPath := writeFile("grants.toml", `grant = [{name = "loader", prefixes = ["account/", "fee/"], operations = ["import"]}]`)
	addresses, runAs := startTLSNodes(t, 5, "--tls-grants", grantsPath)
	runAs("admin", exitSuccess, append([]string{"init", "--replicas=5", "--shards=3"}, addresses...)...)
	var rows strings.Builder
	rows.WriteString("key,balance\n")
	for index := range 99 {
		fmt.Fprintf(&rows, "account/%d,7\n", index)
	}
	importRows := func(expectedExitCode int, lastRow string, flags ...string) commandOutput {
		t.Helper()
		arguments := []string{"import", writeFile("rows.csv", rows.String()+lastRow), "--expect-rows=100", "--expect-sum=700", "--max-in-flight=1"}
		return runAs("loader", expectedExitCode, append(arguments, flags...)...)
	}

	requireSubstring(t, importRows(exitFailure, "bank,7\n").stderr, `line 101: the certificate has no grant of import for "bank"`)
	requireSubstring(t, importRows(exitFailure, "fee/1,7\n", "--asset=USD").stderr, `line 2: the certificate has no grant of create_account for "account/0"`)
	requireSubstring(t, importRows(exitSuccess, "fee/1,7\n", "--json").stdout, `"written":100`)
}
