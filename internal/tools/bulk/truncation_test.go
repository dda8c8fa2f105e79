package bulk

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestExportCutInsideRowIsRefused(t *testing.T) {
	rows := [][2]string{{"a/1", "125000"}, {"007", "-31"}, {"a/2", "=1+1"}, {"a/3", "some text"}, {"a,4", `{"a": 1}`}, {"-1", "\xff"}, {"a/5", ""}}
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for firstIndex := range rows {
			content := encodeFile(t, format, rows[firstIndex:])
			for size := len("\ufeffkey,value,"); size < len(content); size++ {
				if content[size-1] == '\n' || content[size] == '\n' {
					continue
				}
				for _, isVerbatim := range []bool{false, true} {
					expectRefusal(t, content[:size], ReadOptions{Format: format, Verbatim: isVerbatim}, "line ")
				}
			}
		}
	}
}

// removeBoundaryMarks turns an export into that of an earlier release, or into one that a spreadsheet has saved.
var removeBoundaryMarks = strings.NewReplacer(`"escaped"`, "escaped", ",\"\"\n", ",\n", `"  }`, `"}`, `" }`, `"}`).Replace

func buildOrderedRows(rowCount int) (rows [][2]string) {
	for index := range rowCount {
		rows = append(rows, [2]string{fmt.Sprintf("a%d/%d", rowCount, index), "5"})
	}
	slices.SortFunc(rows, compareKeyHashes)
	return rows
}

func TestExportCutAtAnyByteIsRefused(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for rowCount := range 7 {
			rows := buildOrderedRows(rowCount)
			for index := range rows {
				rows[index][1] = []string{"125000", `say "a"`, "=1", "", "\xff", `" }`}[(index+rowCount)%6]
			}
			content, options := encodeFile(t, format, rows), ReadOptions{Format: format}
			for size := 1; size < len(content)-1; size++ {
				// Both prefixes are also complete files, without a row.
				if part := content[:size]; part != "\ufeffkey,value" && part != "\ufeff" {
					expectRefusal(t, part, options, "")
				}
			}
			expectAcceptance(t, content, options)
		}
	}
}

func TestEditedExportIsAccepted(t *testing.T) {
	rows := buildOrderedRows(4)
	for format, addedRow := range map[Format]string{FormatCSV: "b/1,7,\n", FormatJSONLines: `{"key": "b/1", "value": 7}`} {
		content, options := encodeFile(t, format, rows), ReadOptions{Format: format}
		lines := slices.Collect(strings.Lines(content))
		part := strings.Join(lines[:len(lines)-1], "")
		slices.Reverse(lines[len(lines)-len(rows):])
		for _, edited := range []string{
			strings.TrimSuffix(content, "\n"), strings.TrimPrefix(content, "\ufeff"), strings.ReplaceAll(content, "\n", "\r\n"),
			content + "\n\x1a", content + addedRow, strings.Join(lines, ""), removeBoundaryMarks(content),
		} {
			expectAcceptance(t, edited, options)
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
		if _, err := validateFile(t, part, options, Expectations{RowCount: new(int64(len(rows) - 1))}); err != nil {
			t.Errorf("%s: a matching --expect-rows gave the error %v", format, err)
		}
	}
}

// A cluster that has imported the first part of an export has only low key hashes.
func TestCompleteExportOfLowKeyHashesIsAccepted(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		expectAcceptance(t, encodeFile(t, format, buildOrderedRows(200)[:100]), ReadOptions{Format: format})
	}
}

func TestExportCutBetweenRowsIsRefused(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for rowCount := 100; rowCount < 2000; rowCount += 190 {
			rows := buildOrderedRows(rowCount)
			options, part := ReadOptions{Format: format}, removeBoundaryMarks(encodeFile(t, format, rows[:rowCount-40]))
			expectAcceptance(t, strings.TrimSuffix(removeBoundaryMarks(encodeFile(t, format, rows)), "\n"), options)
			expectRefusal(t, part, options, "truncated export", "--expect-rows")
			if _, err := validateFile(t, part, options, Expectations{RowCount: new(int64(rowCount - 40))}); err != nil {
				t.Errorf("a matching --expect-rows gave the error %v", err)
			}
		}
	}
}

func TestFileCutWithinFixedDecimalsIsRefused(t *testing.T) {
	content, options := "account,balance\n", buildAmountOptions(".", 2)
	for index := range 10 {
		content += fmt.Sprintf("a%d,7.50\n", index)
	}
	for _, amount := range []string{"12", "1250.7"} {
		expectRefusal(t, content+"b1,"+amount, options, "line 12: ", "truncated")
		expectAcceptance(t, content+"b1,"+amount+"\n", options)
	}
	expectAcceptance(t, content+"b1,1250.75", options)
}
