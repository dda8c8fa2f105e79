package cli

import (
	"encoding/csv"
	"maps"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
)

func TestExportHasHeldAmounts(t *testing.T) {
	store := openBackupTestClient(t, startTestCluster(t, 5))
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, "key,value\na/1,1000\na/2,50\na/3,7\nb/1,9\n"))...)
	for _, hold := range []client.TransferRequest{{From: "a/1", Amount: 100}, {From: "a/1", Amount: 200}, {From: "a/2", Amount: 50}, {From: "b/1", Amount: 4}} {
		hold.To, hold.HoldTimeout = "a/3", time.Hour
		_, err := store.Hold(t.Context(), hold)
		failOnError(t, err)
	}
	runCommand(t, exitSuccess, "delete", "a/2", "--overwrite")
	expected := map[string]string{"a/1": "700 300", "a/2": "0 50", "a/3": "7 0"}
	for _, flag := range []string{"--no-snapshot", "--max-pause=0s"} {
		content := runCommand(t, exitSuccess, "export", "--prefix=a/", flag).stdout
		rows, err := csv.NewReader(strings.NewReader(content)).ReadAll()
		failOnError(t, err)
		actual := map[string]string{}
		for _, row := range rows[1:] {
			actual[row[0]] = row[1] + " " + row[3]
		}
		if !maps.Equal(actual, expected) || len(rows) != len(expected)+1 {
			t.Errorf("the export with %s is %q, expected the values and held amounts %v", flag, content, expected)
		}
		path := writeImportFile(t, content)
		requireSubstring(t, runCommand(t, exitUsage, "import", path).stderr, "held or in transit")
		requireSubstring(t, runCommand(t, exitSuccess, "import", path, "--dry-run", "--json", "--ignore-column=held").stdout, `"complete_export":true`)
	}
}
