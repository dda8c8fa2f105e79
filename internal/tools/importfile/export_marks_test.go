package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

func compareKeyHashes(a, b [2]string) int {
	return cmp.Compare(command.HashKey([]byte(a[0])), command.HashKey([]byte(b[0])))
}

func encodeFile(t *testing.T, format Format, rows [][2]string) string {
	var file strings.Builder
	err := EncodeRows(&file, format, false, func(encode func(bulk.ExportRow) error) (err error) {
		for _, row := range rows {
			err = errors.Join(err, encode(bulk.ExportRow{Key: []byte(row[0]), Value: []byte(row[1]), Held: "0"}))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return file.String()
}

// isImportedWithoutTotals reports whether content is valid, and needs no control totals.
func isImportedWithoutTotals(t *testing.T, content string, format Format) bool {
	summary, err := validateFile(t, content, ReadOptions{Format: format}, Expectations{})
	return err == nil && Expectations{}.ConfirmsFile(summary)
}

func TestOnlyBothTotalsConfirmAnotherFile(t *testing.T) {
	for expected, isConfirmed := range map[Expectations]bool{{}: false, {Sum: "5"}: false, {RowCount: new(int64(1))}: false, {RowCount: new(int64(1)), Sum: "5"}: true} {
		summary, err := validateFile(t, "key,value,escaped,held\na,5,,0\n", csvOptions, expected)
		if err != nil || expected.ConfirmsFile(summary) != isConfirmed {
			t.Errorf("%+v gave %+v with the error %v, expected the confirmation %t", expected, summary, err, isConfirmed)
		}
	}
}

// Each file is an export of two accounts with an added total. Some are in hash order by chance.
func TestTotalAddedToExportNeedsControlTotals(t *testing.T) {
	for format, rowFormat := range map[Format]string{FormatCSV: "%s,35,,0\n", FormatJSONLines: `{"key":%q,"value":"35","held":"0"}` + "\n"} {
		for _, label := range []string{"Total", "Total Assets", "Net position", "fees", "everyone"} {
			for index := range 50 {
				rows := [][2]string{{fmt.Sprint("a/", index), "10"}, {fmt.Sprint("b/", index), "25"}}
				slices.SortFunc(rows, compareKeyHashes)
				export, total := encodeFile(t, format, rows), fmt.Sprintf(rowFormat, label)
				for _, content := range []string{export + total, total + export} {
					if isImportedWithoutTotals(t, content, format) {
						t.Fatalf("%q needs no control totals", content)
					}
				}
			}
		}
	}
}

func TestAmountThatAnEditorDamagedInAnExportIsRefused(t *testing.T) {
	rows := [][2]string{{"a/1", "1200"}, {"a/2", "text"}, {"a/3", "13O0"}}
	slices.SortFunc(rows, compareKeyHashes)
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		content := encodeFile(t, format, rows)
		if !isImportedWithoutTotals(t, content, format) {
			t.Errorf("the export %q is refused", content)
		}
		for _, value := range []string{"12O0", "NULL"} {
			expectRefusal(t, strings.Replace(content, "1200", value, 1), ReadOptions{Format: format}, "--allow-text")
		}
	}
}

func TestExportOfVersion4NeedsNoControlTotals(t *testing.T) {
	rows := buildOrderedRows(3)
	for format, template := range map[Format]string{
		FormatCSV:       "\ufeffkey,value,\"escaped\"\n%s,5,\n%s,text,\n%s,7,\"\"\n",
		FormatJSONLines: `{"key":%q,"value":"5"  }` + "\n" + `{"key":%q,"value":"text"}` + "\n" + `{"key":%q,"value":"7" }` + "\n",
	} {
		if content := fmt.Sprintf(template, rows[0][0], rows[1][0], rows[2][0]); !isImportedWithoutTotals(t, content, format) {
			t.Errorf("the export %q is refused", content)
		}
	}
}

func TestRowWithHeldAmountIsRefused(t *testing.T) {
	for format, content := range map[Format]string{
		FormatCSV:       "key,value,Held\na,5,0\nb,6,\nc,700,300\n",
		FormatJSONLines: "\n" + `{"key":"a","value":5,"held":0}` + "\n" + `{"key":"b","value":6}` + "\n" + `{"key":"c","value":"700","held":"300"}`,
	} {
		expectRefusal(t, content, ReadOptions{Format: format}, "line 4: ", "held or in transit", "--ignore-column held")
		expectRefusal(t, content, ReadOptions{Format: format, Verbatim: true}, "line 4: ")
		expectRows(t, content, ReadOptions{Format: format, IgnoredColumns: []string{"held"}}, "a=5 b=6 c=700 ")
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
