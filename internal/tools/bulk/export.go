package bulk

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"io"
	"unicode/utf8"
)

// EncodeRows writes a file of the rows that produce passes to encode.
func EncodeRows(output io.Writer, format Format, produce func(encode func(key, value []byte) error) error) error {
	buffered := bufio.NewWriterSize(output, 256<<10)
	if format == FormatJSONLines {
		encoder := json.NewEncoder(buffered)
		encoder.SetEscapeHTML(false)
		if err := produce(func(key, value []byte) error { return encoder.Encode(jsonRow{string(key), BuildJSONValue(value)}) }); err != nil {
			return err
		}
		return buffered.Flush()
	}
	// Without a byte order mark, Excel reads UTF-8 in the system's legacy encoding.
	if _, err := buffered.WriteString("\ufeff" + exportHeader + "\n"); err != nil {
		return err
	}
	encoder := csv.NewWriter(buffered)
	if err := produce(func(key, value []byte) error { return encoder.Write(buildCSVRow(string(key), string(value))) }); err != nil {
		return err
	}
	encoder.Flush()
	if err := encoder.Error(); err != nil {
		return err
	}
	return buffered.Flush()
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
