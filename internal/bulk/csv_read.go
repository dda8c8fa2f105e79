package bulk

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

const readBufferBytes = 64 << 10

func readCSV(source io.Reader, options ReadOptions, visit func(Record) error) (notes []string, err error) {
	limited := &io.LimitedReader{R: source, N: maxRowBytes}
	buffered := bufio.NewReaderSize(limited, readBufferBytes)
	start, err := buffered.Peek(readBufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	layout, err := findLayout(start, options)
	if err != nil {
		return nil, err
	}
	if _, err := buffered.Discard(layout.dataOffset); err != nil {
		return nil, err
	}
	options.Amounts.Required = options.Amounts.Required || layout.hasAmounts
	reader := csv.NewReader(buffered)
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
			return layout.notes, nil
		case !slices.ContainsFunc(cells, hasContent):
			continue
		}
		key, value, err := layout.parseRow(cells, &options)
		if err != nil {
			return nil, &LineError{line, err}
		}
		if err := visit(Record{Key: []byte(key), Value: []byte(value), Line: line}); err != nil {
			return nil, err
		}
	}
}

func hasContent(cell string) bool { return strings.TrimSpace(cell) != "" }

func (l *csvLayout) parseRow(cells []string, options *ReadOptions) (key, value string, err error) {
	if len(cells) <= max(l.keyIndex, l.valueIndex) || slices.ContainsFunc(cells[min(l.columnCount, len(cells)):], hasContent) {
		return "", "", fmt.Errorf("the row has %d cells, expected %d; a cell that contains %q must be quoted", len(cells), l.columnCount, l.delimiter)
	}
	key, value = cells[l.keyIndex], cells[l.valueIndex]
	// A decoder replaces invalid input with RuneError, and ContainsRune also matches invalid UTF-8.
	if !utf8.ValidString(key) || !utf8.ValidString(value) || !options.Verbatim && strings.ContainsRune(key+value, utf8.RuneError) {
		return "", "", errors.New("the row is not valid text in the file's encoding; save the file as CSV UTF-8, or pass --encoding, such as windows-1252")
	}
	escaped := ""
	if l.escapedIndex >= 0 && l.escapedIndex < len(cells) {
		escaped = strings.TrimSpace(cells[l.escapedIndex])
	}
	isKeyEscaped, isValueEscaped := escaped == "key" || escaped == "both", escaped == "value" || escaped == "both"
	if escaped != "" && !isKeyEscaped && !isValueEscaped {
		return "", "", fmt.Errorf("column %q is %s, expected key, value, both or nothing; a cell that contains %q must be quoted", escapedColumnName, quoteCell(escaped), l.delimiter)
	}

	if isKeyEscaped {
		key, err = unescapeCell(key)
	} else if !options.Verbatim {
		err = checkKeyCell(key)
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
	return fmt.Errorf("%s %s %w (--verbatim stores cells unchanged, as text)", columnName, quoteCell(cell), cause)
}
