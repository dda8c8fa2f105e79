package bulk

import (
	"fmt"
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

func TestExportCutBetweenRowsIsRefused(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for rowCount := 100; rowCount < 2000; rowCount += 190 {
			var rows [][2]string
			for index := range rowCount {
				rows = append(rows, [2]string{fmt.Sprintf("a%d/%d", rowCount, index), "5"})
			}
			slices.SortFunc(rows, compareKeyHashes)
			options, part := ReadOptions{Format: format}, encodeFile(t, format, rows[:rowCount-40])
			expectAcceptance(t, strings.TrimSuffix(encodeFile(t, format, rows), "\n"), options)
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
