package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func compareKeyHashes(a, b [2]string) int {
	return cmp.Compare(command.HashKey([]byte(a[0])), command.HashKey([]byte(b[0])))
}

func encodeFile(t *testing.T, format Format, rows [][2]string) string {
	var file strings.Builder
	err := EncodeRows(&file, format, func(encode func(key, value []byte) error) (err error) {
		for _, row := range rows {
			err = errors.Join(err, encode([]byte(row[0]), []byte(row[1])))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return file.String()
}

// Each file is an export of two accounts with an added total. Some are in hash order by chance.
func TestTotalAddedToExportIsNeverSilent(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for label, isLabel := range map[string]bool{"Total": true, "Total Assets": true, "Net position": true, "fees": false} {
			orderedCount := 0
			for index := range 200 {
				rows := [][2]string{{fmt.Sprint("a/", index), "10"}, {fmt.Sprint("b/", index), "25"}}
				slices.SortFunc(rows, compareKeyHashes)
				rows = slices.Insert(rows, index%2*len(rows), [2]string{label, "35"})
				isOrdered := slices.IsSortedFunc(rows, compareKeyHashes)
				if isOrdered {
					orderedCount++
				}
				content := strings.NewReplacer("'Total,35,key", "Total,35,", `'Total,35,"key"`, `Total,35,""`).Replace(encodeFile(t, format, rows)) // an added row is not escaped
				summary, err := validateFile(t, content, ReadOptions{Format: format}, Expectations{})
				if isOrdered && !isLabel {
					if err != nil || len(summary.Notes) != 1 || !strings.Contains(summary.Notes[0], label) {
						t.Fatalf("%s: %q gave %+v with the error %v, expected a note on the label", format, rows, summary, err)
					}
				} else if err == nil || !strings.Contains(err.Error(), label) {
					t.Fatalf("%s: %q gave the error %v, expected one for the label", format, rows, err)
				}
			}
			if orderedCount == 0 {
				t.Errorf("%s: no file with %q was in hash order", format, label)
			}
		}
	}
}

func TestExportWithKeysLikeTotalsIsAccepted(t *testing.T) {
	rows := [][2]string{{"a/1", "10"}, {"a/2", "25"}, {"a/3", "40"}, {"Total", "5"}, {"total_fees", "7"}, {"Fees", "75"}, {"opened", "2027-01-08"}}
	slices.SortFunc(rows, compareKeyHashes)
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		if summary, err := validateFile(t, encodeFile(t, format, rows), ReadOptions{Format: format}, Expectations{}); err != nil || summary.Sum != "162" {
			t.Errorf("%s: the export gave %+v with the error %v, expected the sum 162", format, summary, err)
		}
	}
}

func TestExportWithSumUnderOrdinaryKeyIsAccepted(t *testing.T) {
	for _, keys := range []string{
		"wallet/%_available wallet/%_reserved wallet/%_total", "Wallet:%:1 Wallet:%:2 Wallet:%:all", "%_1 %_2 %_total", "a/1 a/2 stats/%_total", "cash_% card_% total_%", "Ada% Bo% Cy%",
	} {
		for letter := 'a'; letter <= 'z'; letter++ {
			names := strings.Fields(strings.ReplaceAll(keys, "%", string(letter)))
			rows := [][2]string{{names[0], "700"}, {names[1], "300"}, {names[2], "1000"}}
			slices.SortFunc(rows, compareKeyHashes)
			for _, format := range []Format{FormatCSV, FormatJSONLines} {
				expectAcceptance(t, encodeFile(t, format, rows), ReadOptions{Format: format})
			}
		}
	}
}
