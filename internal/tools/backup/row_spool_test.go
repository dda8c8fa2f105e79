package backup

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

func TestSpoolJoinsRowsAndHeldAmountsInHashOrder(t *testing.T) {
	var files SpoolFiles
	var err error
	for _, file := range []**os.File{&files.Rows, &files.Accounts} {
		if *file, err = os.Create(filepath.Join(t.TempDir(), "spool")); err != nil {
			t.Fatal(err)
		}
		defer (*file).Close()
	}
	var keys []string
	for index := range 60 {
		keys = append(keys, fmt.Sprint("account/", index))
	}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(command.HashKey([]byte(a)), command.HashKey([]byte(b))) })
	var spool *RowSpool
	var expected []string
	// The second attempt is shorter, and must leave nothing of the first.
	for _, valueBytes := range []int{command.MaxValueBytes, command.MaxValueBytes / 2} {
		expected = nil
		spool, err = SpoolRows(files, func(visit, visitAccount RowVisitor) (ExportSummary, error) {
			summary := ExportSummary{heldByKey: bulk.Sums{}}
			for index, key := range keys {
				// The first and the last key are deleted, and have money on hold.
				isDeleted, held, value := index%3 != 1, int64((index+1)%4), strings.Repeat("x", valueBytes)
				if index == len(keys)-1 {
					held = 9
				}
				if held != 0 {
					summary.heldByKey.AddAmount(key, held)
				}
				if index%2 == 0 { // without a snapshot, an account can lack its row
					err = cmp.Or(err, visitAccount([]byte(key), (&command.Account{Asset: "USD"}).AppendTo(nil)))
				}
				if isDeleted {
					value = "0"
				} else {
					summary.RowCount++
					err = cmp.Or(err, visit([]byte(key), []byte(value)))
				}
				if !isDeleted || held != 0 {
					expected = append(expected, fmt.Sprintln(key, len(value), held, !isDeleted && index%2 == 0))
				}
			}
			return summary, err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	var actual []string
	summary, err := spool.VisitRows(func(row bulk.ExportRow) error {
		actual = append(actual, fmt.Sprintln(string(row.Key), len(row.Value), row.Held, row.Account != nil))
		return nil
	})
	if err != nil || !slices.Equal(actual, expected) || summary.RowCount != int64(len(expected)) {
		t.Errorf("the spool has the %d rows %q with the error %v, expected %q", summary.RowCount, actual, err, expected)
	}
}

func TestRetryVisitsOnlyLaterRows(t *testing.T) {
	keys := []string{"a", "b", "c", "d"}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(command.HashKey([]byte(a)), command.HashKey([]byte(b))) })
	var cursor rowCursor
	var visited []string
	// The first key is deleted between the two attempts.
	for _, key := range slices.Concat(keys[:2], keys[1:]) {
		if cursor.advanceTo(key) {
			visited = append(visited, key)
		}
	}
	if !slices.Equal(visited, keys) {
		t.Errorf("the visited keys are %q, expected %q", visited, keys)
	}
}
