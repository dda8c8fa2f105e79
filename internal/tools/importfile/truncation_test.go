package importfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func buildOrderedRows(rowCount int) (rows [][2]string) {
	for index := range rowCount {
		rows = append(rows, [2]string{fmt.Sprintf("a%d/%d", rowCount, index), "5"})
	}
	slices.SortFunc(rows, compareKeyHashes)
	return rows
}

func TestExportCutAtAnyByteIsRefused(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for rowCount := range 8 {
			rows := buildOrderedRows(rowCount)
			for index := range rows {
				rows[index][1] = []string{"125000", `say "a"`, "=1", "", "\xff", `" }`, "some text"}[(index+rowCount)%7]
			}
			content := encodeFile(t, format, rows)
			for size := range len(content) - 1 {
				if isImportedWithoutTotals(t, content[:size], format) {
					t.Errorf("%q is imported without control totals", content[:size])
				}
			}
			if content != "" && !isImportedWithoutTotals(t, content, format) {
				t.Errorf("the export %q is refused", content)
			}
		}
	}
}

func TestFileCutAtAnyByteFailsItsControlTotals(t *testing.T) {
	for content, sum := range map[string]string{
		"account,balance\ncut/1,500\ncut/2,125000\n":         "125500",
		"account,balance,note\ncut/1,500,x\ncut/2,125000,\n": "125500",
		"balance,account\n500,cut/1\n125000,cut/25\n":        "125500",
		"key,value\ncut/1,500\ncut/2,some text\n":            "500",
	} {
		expectedRows, err := parseFile(t, content, textOptions)
		if err != nil {
			t.Fatal(err)
		}
		for size := range len(content) {
			if _, err := validateFile(t, content[:size], textOptions, Expectations{RowCount: new(int64(2)), Sum: sum}); err == nil {
				expectRows(t, content[:size], textOptions, expectedRows)
			}
		}
	}
}

func TestEditedExportNeedsControlTotals(t *testing.T) {
	rows := buildOrderedRows(4)
	for format, addedRow := range map[Format]string{FormatCSV: "b/1,7,\n", FormatJSONLines: `{"key": "b/1", "value": 7}`} {
		content, options := encodeFile(t, format, rows), ReadOptions{Format: format}
		lines := slices.Collect(strings.Lines(content))
		part := strings.Join(lines[:len(lines)-1], "")
		slices.Reverse(lines[len(lines)-len(rows):])
		for edited, isComplete := range map[string]bool{
			strings.TrimSuffix(content, "\n"): true, strings.TrimPrefix(content, "\ufeff") + "\n": true,
			strings.ReplaceAll(content, "\n", "\r\n"): true, content + "\n\x1a": true,
			content + addedRow: false, strings.Join(lines, ""): false, removeMarks(content): false,
		} {
			if summary, err := validateFile(t, edited, options, Expectations{}); err != nil || summary.IsCompleteExport != isComplete {
				t.Errorf("%q gave %+v with the error %v, expected IsCompleteExport %t", edited, summary, err, isComplete)
			}
		}
		for _, row := range rows {
			expectAcceptance(t, content, ReadOptions{Format: format, SkippedKeys: regexp.MustCompile(row[0])})
		}
		for _, edited := range []string{part, strings.ReplaceAll(part, "\n", "\r\n"), part + addedRow} {
			expectRefusal(t, edited, options, "truncated export", "--expect-rows")
		}
		if _, err := validateFile(t, part, options, Expectations{Sum: "15"}); err == nil {
			t.Errorf("%s: a matching --expect-sum confirmed the lack of a row", format)
		}
		if _, err := validateFile(t, part, options, Expectations{RowCount: new(int64(len(rows) - 1)), Sum: "15"}); err != nil {
			t.Errorf("%s: matching control totals gave the error %v", format, err)
		}
	}
}

// removeMarks turns an export into one that a spreadsheet or jq has saved.
var removeMarks = strings.NewReplacer(`,"held"`+"\n", ",held\n", ",\"0\"\n", ",0\n", `"  }`, `"}`, `" }`, `"}`).Replace
