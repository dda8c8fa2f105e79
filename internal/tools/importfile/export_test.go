package importfile

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/tools/bulk"
)

func TestExportRoundTripsAnyKeyAndValue(t *testing.T) {
	fragments := []string{
		"", "a", "key", "value", "Total", "0", "7", "-", "1.23E+18", "1,234.00", "9223372036854775808", "=", "+", "@", "'", `"`, "%", "%41", ",", ";",
		" ", "\t", "\r", "\n", "\r\n", "\x00", "\ufeff", "\ufffd", "\u00a0", "\u2028", "é", "e\u0308", "#N/A", "null", "USD", "\xff", "\xc3",
	}
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func() (text string) {
		for range 1 + random.IntN(3) {
			text += fragments[random.IntN(len(fragments))]
		}
		return text
	}
	expected := [][2]string{{strings.Repeat("\x01", 512), strings.Repeat("\x01", 65536)}}
	for len(expected) < 20000 {
		if key := strings.ToValidUTF8(generateText(), ""); key != "" {
			expected = append(expected, [2]string{key, generateText()})
		}
	}
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		var file bytes.Buffer
		err := EncodeRows(&file, format, false, func(encode func(bulk.ExportRow) error) (err error) {
			for index := 0; index < len(expected) && err == nil; index++ {
				err = encode(bulk.ExportRow{Key: []byte(expected[index][0]), Value: []byte(expected[index][1]), Held: "0"})
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		rowCount := 0
		_, err = readRecords(&file, ReadOptions{Format: format}, func(record Record) error {
			if actual := [2]string{string(record.Key), string(record.Value)}; actual != expected[rowCount] {
				t.Fatalf("%s: row is %.80q, expected %.80q", format, actual, expected[rowCount])
			}
			rowCount++
			return nil
		})
		if err != nil || rowCount != len(expected) {
			t.Errorf("%s: read %d rows with error %v, expected %d", format, rowCount, err, len(expected))
		}
	}
}

func TestExportEscapesWhatSpreadsheetsConvert(t *testing.T) {
	for _, expected := range [][5]string{
		{"account/1", "-250", "account/1", "-250", ""},
		{"1001", `{"a": 1}`, "1001", `{"a": 1}`, ""},
		{"007", "5", "'007", "5", "key"},
		{"4000123412341234", "5", "'4000123412341234", "5", "key"},
		{"=1+1", "@SUM(A1)", "'=1+1", "'@SUM(A1)", "both"},
		{"-1", "+1-2", "'-1", "'+1-2", "both"},
		{"MARCH1", "TRUE", "'MARCH1", "'TRUE", "both"},
		{"a", "x;=1\n\xff", "a", "'x%3B=1%0A%FF", "value"},
	} {
		if row := buildCSVRow(expected[0], expected[1]); !slices.Equal(row, expected[2:]) {
			t.Errorf("row of %q is %q, expected %q", expected[:2], row, expected[2:])
		}
	}
}
