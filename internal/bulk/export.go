package bulk

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"io"
	"math"
	"unicode/utf8"

	"bunting.example/wqkv/internal/command"
)

const progressIntervalRows = 4096

// ExportRows writes the keys that start with prefix to output, in hash order, and returns their count.
func (c Cluster) ExportRows(ctx context.Context, prefix string, format Format, output io.Writer, progress Progress) (rowCount int64, err error) {
	err = encodeRows(output, format, func(encode func(key, value []byte) error) error {
		return c.ScanEntries(ctx, prefix, func(entry command.ScanEntry) error {
			if rowCount++; rowCount%progressIntervalRows == 1 {
				progress("exporting", float64(command.HashKey(entry.Key))/math.MaxUint64)
			}
			return encode(entry.Key, entry.Value)
		})
	})
	if err == nil {
		progress("exporting", 1)
	}
	return rowCount, err
}

// encodeRows writes a file of the rows that produce passes to encode.
func encodeRows(output io.Writer, format Format, produce func(encode func(key, value []byte) error) error) error {
	buffered := bufio.NewWriterSize(output, 256<<10)
	if format == FormatJSONLines {
		encoder := json.NewEncoder(buffered)
		encoder.SetEscapeHTML(false)
		if err := produce(func(key, value []byte) error { return encoder.Encode(buildJSONRow(key, value)) }); err != nil {
			return err
		}
		return buffered.Flush()
	}
	// Without a byte order mark, Excel reads UTF-8 in the system's legacy encoding.
	if _, err := buffered.WriteString("\ufeffkey,value," + escapedColumnName + "\n"); err != nil {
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

// jsonRow holds an amount as a string, which parsers with floating-point numbers keep exact.
type jsonRow struct {
	Key         string  `json:"key"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

func buildJSONRow(key, value []byte) jsonRow {
	if utf8.Valid(value) {
		return jsonRow{Key: string(key), Value: new(string(value))}
	}
	return jsonRow{Key: string(key), ValueBase64: value}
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
