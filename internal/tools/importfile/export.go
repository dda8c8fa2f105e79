package importfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"

	"bunting.example/wqkv/internal/tools/bulk"
)

// byteOrderMark keeps Excel from reading UTF-8 in the system's legacy encoding.
const byteOrderMark = "\ufeff"

// EncodeRows writes a file of the rows that produce passes to encode. held is a decimal integer.
func EncodeRows(output io.Writer, format Format, produce func(encode func(key, value []byte, held string) error) error) error {
	w := rowWriter{output: bufio.NewWriterSize(output, 256<<10), format: format}
	jsonEncoder, csvEncoder := json.NewEncoder(&w.pendingRow), csv.NewWriter(&w.pendingRow)
	jsonEncoder.SetEscapeHTML(false)
	err := produce(func(key, value []byte, held string) error {
		if err := w.writePendingRow(false); err != nil {
			return err
		}
		w.pendingHeld = held
		w.hasPendingText = !isCanonicalInteger(string(value))
		if format == FormatJSONLines {
			return jsonEncoder.Encode(jsonRow{string(key), bulk.BuildJSONValue(value)})
		}
		return csvEncoder.WriteAll([][]string{buildCSVRow(string(key), string(value))})
	})
	if err != nil {
		return err
	}
	if format == FormatCSV && w.pendingRow.Len() == 0 {
		_, err = w.output.WriteString(byteOrderMark + emptyExportHeader + "\n")
	} else {
		err = w.writePendingRow(true)
	}
	if err != nil {
		return err
	}
	return w.output.Flush()
}

// rowWriter adds the held amount and the marks. It keeps each row until it is known whether another follows.
type rowWriter struct {
	output *bufio.Writer
	format Format
	// pendingRow is a complete row without the held amount, or is empty.
	pendingRow     bytes.Buffer
	pendingHeld    string
	hasPendingText bool
	hasStarted     bool
}

func (w *rowWriter) writePendingRow(isLast bool) error {
	if w.pendingRow.Len() == 0 {
		return nil
	}
	complete := w.completeCSVRow
	if w.format == FormatJSONLines {
		complete = w.completeJSONRow
	}
	_, err := w.output.Write(complete(isLast))
	w.pendingRow.Reset()
	w.hasStarted = true
	return err
}

func (w *rowWriter) completeCSVRow(isLast bool) []byte {
	row := bytes.TrimSuffix(w.pendingRow.Bytes(), []byte("\n"))
	if !w.hasStarted {
		row = append([]byte(byteOrderMark+markedExportHeader+"\n"), row...)
	}
	if isLast {
		return fmt.Appendf(row, ",\"%s\"\n", w.pendingHeld)
	}
	return append(append(append(row, ','), w.pendingHeld...), '\n')
}

func (w *rowWriter) completeJSONRow(isLast bool) []byte {
	separator, padding := jsonAmountSeparator, ""
	if w.hasPendingText {
		separator = jsonTextSeparator
	}
	if !w.hasStarted {
		padding += jsonStartPadding
	}
	if isLast {
		padding += jsonEndPadding
	}
	return fmt.Appendf(bytes.TrimSuffix(w.pendingRow.Bytes(), []byte("\"}\n")), "%s%s\"%s}\n", separator, w.pendingHeld, padding)
}

// jsonRow holds an amount as a string, which parsers with floating-point numbers keep exact.
type jsonRow struct {
	Key string `json:"key"`
	bulk.JSONValue
}

func buildCSVRow(key, value string) []string {
	switch isKeyPlain, isValuePlain := isPlainKey(key), isPlainValue(value); {
	case isKeyPlain && isValuePlain:
		return []string{key, value, ""}
	case isKeyPlain:
		return []string{key, escapeCell(value), "value"}
	case isValuePlain:
		return []string{escapeCell(key), value, "key"}
	}
	return []string{escapeCell(key), escapeCell(value), "both"}
}
