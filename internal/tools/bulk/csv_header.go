package bulk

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
	remarks            fileRemarks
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
			layout.remarks = fileRemarks{notes: layout.describeIgnoredParts(names), doubts: layout.findRowsAboveHeader(start[:offset-len(line)])}
			return layout, nil
		}
	}
	if options.NoHeader {
		return csvLayout{}, errors.New("no row has exactly two columns, which --no-header requires")
	}
	return csvLayout{}, fmt.Errorf("no header row: expected a column named %v and one named %v; pass --no-header if the file has none, or --format jsonl", keySelector, valueSelector)
}

// checkOneDelimiter refuses a first row such as "a;1,5", which two delimiters split into two columns.
func checkOneDelimiter(line []byte, lineNumber int) error {
	matchCount := 0
	for _, delimiter := range csvDelimiters {
		if names, _ := splitHeader(line, delimiter); len(names) == 2 {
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

// findRowsAboveHeader returns the title lines that could be data, as when a file was sorted with its header.
func (l *csvLayout) findRowsAboveHeader(title []byte) (doubts []*LineError) {
	for index, line := range slices.Collect(bytes.Lines(title)) {
		if cells, _ := splitHeader(line, l.delimiter); l.resemblesDataRow(cells) {
			doubts = append(doubts, &LineError{index + 1, fmt.Errorf("the line looks like a row, but is above the header on line %d; move or delete it", l.dataLine)})
		}
	}
	return doubts
}

func (l *csvLayout) describeIgnoredParts(names []string) (notes []string) {
	if l.dataLine > 1 {
		notes = append(notes, fmt.Sprintf("ignored everything above the header on line %d", l.dataLine))
	}
	var ignored []string
	for index, name := range names {
		if index != l.keyIndex && index != l.valueIndex && index != l.escapedIndex {
			ignored = append(ignored, quoteCell(name))
		}
	}
	if len(ignored) > 0 {
		notes = append(notes, "ignored the columns "+strings.Join(ignored, ", "))
	}
	return notes
}
