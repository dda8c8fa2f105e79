package importfile

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestRewrittenFileYieldsOnlyValidatedRows(t *testing.T) {
	for format, rowFormat := range map[Format]string{FormatCSV: "a%d,1234567\n", FormatJSONLines: `{"key": "a%d", "value": 1234567}` + "\n"} {
		var content []byte
		for index := 0; len(content) < 600<<10; index++ {
			content = fmt.Appendf(content, rowFormat, index)
		}
		offset := len(content)/2 + bytes.Index(content[len(content)/2:], []byte("1234567")) + 2
		for name, changed := range map[string][]byte{
			"cut": content[:offset], "empty": nil,
			"edited": append(bytes.Clone(content[:offset]), bytes.ReplaceAll(content[offset:], []byte("34567"), []byte("00000"))...),
		} {
			file := bytes.NewReader(content)
			source := Source{File: io.NewSectionReader(file, 0, file.Size()), Options: ReadOptions{Format: format, NoHeader: format == FormatCSV}, Progress: func(string, float64) {}}
			if _, err := source.ValidateRows(t.Context()); err != nil {
				t.Fatal(err)
			}
			file.Reset(changed)
			_, err := source.visitRecords(t.Context(), "importing", func(record Record) error {
				if string(record.Value) != "1234567" {
					return fmt.Errorf("key %s has the value %s", record.Key, record.Value)
				}
				return nil
			})
			if err == nil || !strings.Contains(err.Error(), "file changed") {
				t.Errorf("%s, %s: the error is %v, expected that the file changed", format, name, err)
			}
		}
	}
}
