package importfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	maxTitleLines = 20
	// escapedColumnName is the column in which export names the escaped cells of a row.
	escapedColumnName = "escaped"
)

var csvDelimiters = []rune{',', ';', '\t', '|'}

// csvLayout is the dialect and the columns of a CSV file.
type csvLayout struct {
	delimiter rune
	// dataOffset and dataLine are the byte and line counts before the first data row.
	dataOffset, dataLine int
	// columnCount excludes unnamed trailing columns. escapedIndex is -1 if there is no such column.
	columnCount, keyIndex, valueIndex, escapedIndex int
	// paddedColumnCount includes them.
	paddedColumnCount int
	// keyName and valueName are normalized, and empty without a header.
	keyName, valueName string
	// otherColumns are the remaining columns, in order.
	otherColumns []csvColumn
	remarks      fileRemarks
	// header is the line as written, without its ending. It is empty if anything precedes it.
	header string
}

type csvColumn struct {
	index int
	name  string
}

// findLayout finds the header in the first bytes of a file. The delimiter is the one that
// splits a line into the expected names, so the data never influences it.
func findLayout(start []byte, options ReadOptions) (csvLayout, error) {
	keySelector, valueSelector := options.buildSelectors()
	offset, lineNumber := 0, 0
	for line := range bytes.Lines(start) {
		if offset, lineNumber = offset+len(line), lineNumber+1; lineNumber > maxTitleLines+1 {
			break
		}
		if bytes.IndexByte(line, 0) >= 0 {
			return csvLayout{}, errors.New("the file has NUL bytes: save a workbook as CSV, decompress an archive, or pass --encoding utf-16le for UTF-16 without a byte order mark")
		}
		for _, delimiter := range csvDelimiters {
			names, paddedColumnCount := splitHeader(line, delimiter)
			keyIndex, keyError := keySelector.findColumn(names)
			valueIndex, valueError := valueSelector.findColumn(names)
			isHeader := keyIndex >= 0 && valueIndex >= 0 && keyIndex != valueIndex
			switch {
			case options.NoHeader && isHeader:
				return csvLayout{}, &LineError{lineNumber, errors.New("the row is a header, but --no-header is set")}
			case options.NoHeader && (len(names) == 2 || paddedColumnCount == 2 && len(names) == 1):
				return csvLayout{delimiter: delimiter, columnCount: 2, paddedColumnCount: paddedColumnCount, valueIndex: 1, escapedIndex: -1}, checkOneDelimiter(line, lineNumber)
			case !isHeader:
				continue
			case keyError != nil || valueError != nil:
				return csvLayout{}, &LineError{lineNumber, errors.Join(keyError, valueError)}
			}
			layout := csvLayout{
				delimiter: delimiter, dataOffset: offset, dataLine: lineNumber, columnCount: len(names), keyIndex: keyIndex,
				valueIndex: valueIndex, escapedIndex: slices.Index(names, escapedColumnName), paddedColumnCount: paddedColumnCount,
				keyName: names[keyIndex], valueName: names[valueIndex],
			}
			if lineNumber == 1 {
				layout.header = string(bytes.TrimRight(line, "\r\n"))
			}
			if err := layout.setOtherColumns(names, newOtherColumns(options)); err != nil {
				return csvLayout{}, &LineError{lineNumber, err}
			}
			layout.checkTitle(start[:offset-len(line)], options.Amounts)
			return layout, nil
		}
	}
	if options.NoHeader {
		return csvLayout{}, errors.New("no row has exactly two columns, which --no-header requires")
	}
	return csvLayout{}, fmt.Errorf("no header row: expected a column named %v and one named %v; pass --no-header if the file has none, or --format jsonl", keySelector, valueSelector)
}

// checkOneDelimiter refuses a first row such as "a;1,5", which two delimiters split into two columns,
// or "a;EUR;1,5", whose comma can be part of an amount.
func checkOneDelimiter(line []byte, lineNumber int) error {
	isAmountWithComma := func(cell string) bool {
		return strings.Contains(cell, ",") && formattedNumberPattern.MatchString(strings.TrimSpace(cell))
	}
	matchCount := 0
	for _, delimiter := range csvDelimiters {
		cells := strings.Split(string(line), string(delimiter))
		if names, _ := splitHeader(line, delimiter); len(names) == 2 || len(names) > 2 && slices.ContainsFunc(cells, isAmountWithComma) {
			matchCount++
		}
	}
	if matchCount > 1 {
		return &LineError{lineNumber, errors.New("the delimiter is ambiguous; add a header row")}
	}
	return nil
}

// splitHeader returns the normalized names in line, without unnamed trailing columns, and the count with them.
func splitHeader(line []byte, delimiter rune) (names []string, paddedCount int) {
	reader := csv.NewReader(bytes.NewReader(line))
	reader.Comma, reader.TrimLeadingSpace = delimiter, delimiter != '\t'
	names, err := reader.Read()
	if err != nil {
		return nil, 0
	}
	paddedCount = len(names)
	for index, name := range names {
		names[index] = normalizeName(name)
	}
	for len(names) > 0 && names[len(names)-1] == "" {
		names = names[:len(names)-1]
	}
	return names, paddedCount
}

// checkTitle notes the lines above the header. They could be data, as when a file was sorted with its header, or state a scale, as can the header.
func (l *csvLayout) checkTitle(title []byte, amounts AmountOptions) {
	l.remarks.doubts = append(l.remarks.doubts, amounts.listNameDoubts(l.valueName, l.dataLine)...)
	if len(title) > 0 {
		l.remarks.notes = append(l.remarks.notes, fmt.Sprintf("ignored everything above the header on line %d", l.dataLine))
	}
	for index, line := range slices.Collect(bytes.Lines(title)) {
		var cause error
		cells, _ := splitHeader(line, l.delimiter)
		isRow := l.resemblesDataRow(cells)
		if isRow {
			cause = fmt.Errorf("the line looks like a row, but is above the header on line %d; move or delete it", l.dataLine)
		} else if scale := amounts.findScale(string(line)); scale != "" {
			cause = fmt.Errorf("the title has %q, so the amounts could be scaled and rounded; export them in full, or delete the line", scale)
		} else {
			continue
		}
		l.remarks.doubts = append(l.remarks.doubts, doubt{&LineError{index + 1, cause}, isRow})
	}
}

// setOtherColumns sets l.otherColumns, and notes those that are unused.
func (l *csvLayout) setOtherColumns(names []string, readers *otherColumns) error {
	signName, accounts := readers.signName, readers.accounts
	var unusedNames []string
	signCount := 0
	for index, name := range names {
		if index == l.keyIndex || index == l.valueIndex || index == l.escapedIndex {
			continue
		} else if name == "" {
			name = fmt.Sprintf("column_%d", index+1)
		}
		if l.otherColumns = append(l.otherColumns, csvColumn{index, name}); name == signName {
			signCount++
		} else if name != heldColumnName && !accounts.isUsed(name, slices.Contains(names, accounts.assetName)) {
			unusedNames = append(unusedNames, name)
		}
	}
	l.remarks.noteUnusedColumns(unusedNames)
	if signName != "" && signCount != 1 {
		return fmt.Errorf("--sign-column %q matches %d columns besides the key and the value, expected 1", signName, signCount)
	}
	return nil
}
