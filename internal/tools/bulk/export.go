package bulk

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"unicode/utf8"
)

// byteOrderMark keeps Excel from reading UTF-8 in the system's legacy encoding.
const byteOrderMark = "\ufeff"

// EncodeRows writes a file of the rows that produce passes to encode.
func EncodeRows(output io.Writer, format Format, produce func(encode func(key, value []byte) error) error) error {
	w := rowWriter{output: bufio.NewWriterSize(output, 256<<10), format: format}
	jsonEncoder, csvEncoder := json.NewEncoder(&w.pendingRow), csv.NewWriter(&w.pendingRow)
	jsonEncoder.SetEscapeHTML(false)
	err := produce(func(key, value []byte) error {
		if err := w.writePendingRow(false); err != nil {
			return err
		}
		if format == FormatJSONLines {
			return jsonEncoder.Encode(jsonRow{string(key), BuildJSONValue(value)})
		}
		return csvEncoder.WriteAll([][]string{buildCSVRow(string(key), string(value))})
	})
	if err != nil {
		return err
	}
	if format == FormatCSV && w.pendingRow.Len() == 0 {
		_, err = w.output.WriteString(byteOrderMark + exportHeader + "\n")
	} else {
		err = w.writePendingRow(true)
	}
	if err != nil {
		return err
	}
	return w.output.Flush()
}

// rowWriter adds the boundary marks. It keeps each row until it is known whether another follows.
type rowWriter struct {
	output     *bufio.Writer
	format     Format
	pendingRow bytes.Buffer
	hasStarted bool
}

func (w *rowWriter) writePendingRow(isLast bool) (err error) {
	row, isFirst := w.pendingRow.Bytes(), !w.hasStarted
	if len(row) == 0 {
		return nil
	}
	switch {
	case w.format == FormatCSV:
		if isLast {
			cellStart := bytes.LastIndexByte(row, ',') + 1
			row = fmt.Appendf(nil, "%s\"%s\"\n", row[:cellStart], row[cellStart:len(row)-1])
		}
		if isFirst {
			row = append([]byte(byteOrderMark+markedExportHeader+"\n"), row...)
		}
	case isFirst && !isLast:
		row = append(bytes.TrimSuffix(row, []byte("}\n")), jsonStartPadding+"}\n"...)
	case isLast && !isFirst:
		row = append(bytes.TrimSuffix(row, []byte("}\n")), jsonEndPadding+"}\n"...)
	}
	_, err = w.output.Write(row)
	w.pendingRow.Reset()
	w.hasStarted = true
	return err
}

// JSONValue contains a value as text if it is UTF-8, and otherwise in base64.
type JSONValue struct {
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

// BuildJSONValue returns the form of value in exports and command output.
func BuildJSONValue(value []byte) JSONValue {
	if utf8.Valid(value) {
		return JSONValue{Value: new(string(value))}
	}
	return JSONValue{ValueBase64: value}
}

// jsonRow holds an amount as a string, which parsers with floating-point numbers keep exact.
type jsonRow struct {
	Key string `json:"key"`
	JSONValue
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
