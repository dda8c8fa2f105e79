package importfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"bunting.example/wqkv/internal/core/command"
)

const readBufferBytes = 64 << 10

// errUnterminatedText is the one truncation that control totals miss: a shorter key or text has the same row count and sum.
var errUnterminatedText = errors.New("the file ends in a key or a text value without a line ending, so it could be truncated; " +
	"if it is complete, add the line ending")

func readCSV(source io.Reader, options ReadOptions, visit func(Record) error) (*fileRemarks, error) {
	var ending lineEndObserver
	limited := &io.LimitedReader{R: io.TeeReader(source, &ending), N: maxRowBytes}
	buffered := bufio.NewReaderSize(limited, readBufferBytes)
	start, err := buffered.Peek(readBufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if hasReturnLineEndings(start) && bytes.IndexByte(start, 0) < 0 {
		buffered = bufio.NewReaderSize(transform.NewReader(buffered, &returnRewriter{endsRows: true}), readBufferBytes)
		if start, err = buffered.Peek(readBufferBytes); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	layout, err := findLayout(start, options)
	if err != nil {
		return nil, err
	}
	if _, err := buffered.Discard(layout.dataOffset); err != nil {
		return nil, err
	}
	options.Amounts.Required = options.Amounts.Required || isAmountColumn(layout.valueName) && !options.AllowsText
	var rows io.Reader = buffered
	if options.Verbatim {
		rows = transform.NewReader(buffered, &returnRewriter{keepsQuoted: true})
	}
	shapes := newShapeChecker(&layout, options.Amounts)
	others := newOtherColumns(options)
	var otherCells []namedCell
	// endsWithText means that the last cell of the row on lastLine is a key or a text value.
	lastLine, endsWithText := 0, false
	reader := csv.NewReader(rows)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = layout.delimiter, -1, true
	for line := layout.dataLine; ; {
		limited.N = maxRowBytes
		cells, err := reader.Read()
		parseError, isParseError := errors.AsType[*csv.ParseError](err)
		switch {
		case isParseError && limited.N > 0:
			return nil, &LineError{layout.dataLine + parseError.StartLine, parseError.Err}
		case isParseError:
			line = layout.dataLine + parseError.StartLine
		case err == nil:
			line, _ = reader.FieldPos(0)
			line += layout.dataLine
		case !errors.Is(err, io.EOF):
			return nil, err
		}
		switch {
		case limited.N == 0:
			return nil, &LineError{line, fmt.Errorf("the row exceeds %d bytes; is a quote not closed?", maxRowBytes)}
		case err != nil:
			layout.remarks.marks.observeCSVFile(layout.header, lastLine > 0, ending)
			if endsWithText && !ending.endsLine {
				layout.remarks.doubts = append(layout.remarks.doubts, doubt{&LineError{lastLine, errUnterminatedText}, false})
			}
			layout.remarks.doubts = slices.Concat(layout.remarks.doubts, shapes.listDoubts(), others.listDoubts(), others.listCaptionDoubts(&layout))
			layout.remarks.quoteDoubt = shapes.quoteDoubt
			return &layout.remarks, nil
		}
		shapes.observeLineBreaks(cells, line) // also in a skipped row, which could contain others
		switch {
		case !slices.ContainsFunc(cells, hasContent):
			continue
		case layout.keyIndex < len(cells) && matchesKey(options.SkippedKeys, strings.TrimSpace(cells[layout.keyIndex])):
			layout.remarks.skippedCount++
			continue
		}
		if err := shapes.checkRow(cells, line, func(index int) bool { return isCellQuoted(reader, cells, index) }); err != nil {
			return nil, err
		}
		key, value, err := layout.parseRow(cells, &options)
		var account *command.Account
		if err == nil {
			otherCells = layout.appendOtherCells(otherCells[:0], cells)
			value, account, err = others.readRow(value, otherCells, line)
		}
		if err != nil {
			return nil, &LineError{line, err}
		}
		isEscaped, isBalance := layout.getEscapeMark(cells) != "", isCanonicalInteger(value)
		if len(cells) != layout.columnCount || !isBalance && !isEscaped && layout.escapedIndex >= 0 && !isPlainValue(value) {
			layout.remarks.marks.hasForeignRow = true
		}
		lastLine = line
		endsWithText = len(cells)-1 == layout.keyIndex || len(cells)-1 == layout.valueIndex && !isBalance
		if err := visit(Record{Key: []byte(key), Value: []byte(value), Line: line, Account: account, isEscaped: isEscaped}); err != nil {
			return nil, err
		}
	}
}

func (l *csvLayout) getEscapeMark(cells []string) string {
	if l.escapedIndex < 0 || l.escapedIndex >= len(cells) {
		return ""
	}
	return strings.TrimSpace(cells[l.escapedIndex])
}

func (l *csvLayout) appendOtherCells(otherCells []namedCell, cells []string) []namedCell {
	for _, column := range l.otherColumns {
		if column.index < len(cells) {
			otherCells = append(otherCells, namedCell{name: column.name, text: cells[column.index]})
		}
	}
	return otherCells
}

// isCellQuoted reports whether cells[index] of the last row is quoted. It is false for the last cell.
func isCellQuoted(reader *csv.Reader, cells []string, index int) bool {
	if index+1 >= len(cells) {
		return false
	}
	_, start := reader.FieldPos(index)
	_, nextStart := reader.FieldPos(index + 1)
	return nextStart != start+len(cells[index])+1
}

func hasContent(cell string) bool { return strings.TrimSpace(cell) != "" }

func (l *csvLayout) parseRow(cells []string, options *ReadOptions) (key, value string, err error) {
	key, value = cells[l.keyIndex], cells[l.valueIndex]
	if l.valueName != "" && l.escapedIndex < 0 && !options.Verbatim && !isCanonicalInteger(value) && normalizeName(value) == l.valueName && normalizeName(strings.TrimPrefix(key, "\ufeff")) == l.keyName {
		return "", "", errors.New("the row repeats the header; delete it")
	}
	// A decoder replaces invalid input with RuneError, and ContainsRune also matches invalid UTF-8.
	if !utf8.ValidString(key) || !utf8.ValidString(value) || (!options.Verbatim || options.Encoding != "") && strings.ContainsRune(key+value, utf8.RuneError) {
		return "", "", errInvalidText
	}
	escaped := l.getEscapeMark(cells)
	isKeyEscaped, isValueEscaped := escaped == "key" || escaped == "both", escaped == "value" || escaped == "both"
	if escaped != "" && !isKeyEscaped && !isValueEscaped {
		return "", "", fmt.Errorf("column %q is %s, expected key, value, both or nothing; a cell that contains %q must be quoted", escapedColumnName, quoteCell(escaped), l.delimiter)
	}
	if l.escapedIndex >= 0 && escaped == "" && (strings.HasPrefix(key, "'") || strings.HasPrefix(value, "'")) {
		return "", "", fmt.Errorf("a cell starts with an apostrophe, but column %q is empty: the export is truncated, or the cell has a spreadsheet's text marker", escapedColumnName)
	}

	if isKeyEscaped {
		key, err = unescapeCell(key)
	} else if !options.Verbatim {
		if label := strings.TrimSpace(key); isReportLabel(label) && !matchesKey(options.AcceptedKeys, label) {
			return "", "", fmt.Errorf("key %s marks a repeated header, a trailer or a total row; %s", quoteCell(key), summaryRowRemedy)
		}
		if err = checkKeyCell(key); errors.Is(err, errReformattedKey) && matchesKey(options.AcceptedKeys, key) {
			err = nil
		}
	}
	if err != nil {
		return "", "", describeCellError("key", cells[l.keyIndex], err)
	}
	if isValueEscaped {
		if value, err = unescapeCell(value); err == nil && options.Amounts.isRequired() {
			value, err = options.Amounts.parseAmount(value)
		}
	} else if !options.Verbatim {
		value, err = parseValueCell(value, options.Amounts)
	}
	if err != nil {
		return "", "", describeCellError("value", cells[l.valueIndex], err)
	}
	return key, value, nil
}

func describeCellError(columnName, cell string, cause error) error {
	if errors.Is(cause, errText) {
		return fmt.Errorf("%s %s %w", columnName, quoteCell(cell), cause)
	}
	return fmt.Errorf("%s %s %w (--verbatim stores cells unchanged, as text)", columnName, quoteCell(cell), cause)
}
