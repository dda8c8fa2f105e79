package importfile

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var (
	csvOptions  = ReadOptions{Format: FormatCSV}
	jsonOptions = ReadOptions{Format: FormatJSONLines}
	textOptions = ReadOptions{Format: FormatCSV, AllowsText: true}
)

func buildAmountOptions(separator string, decimalPlaces int) ReadOptions {
	return ReadOptions{Format: FormatCSV, Amounts: AmountOptions{DecimalSeparator: separator, DecimalPlaces: decimalPlaces}}
}

// parseFile validates content and returns its rows as "key=value ".
func parseFile(t *testing.T, content string, options ReadOptions) (rows string, err error) {
	source := Source{File: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), Options: options, Progress: func(string, float64) {}}
	if _, err := source.ValidateRows(t.Context()); err != nil {
		return "", err
	}
	_, err = readRecords(strings.NewReader(content), options, func(record Record) error {
		rows += fmt.Sprintf("%s=%s ", record.Key, record.Value)
		return nil
	})
	return rows, err
}

func TestEquivalentFilesGiveEqualRows(t *testing.T) {
	const clean, expected = "key,value\nZoë,9223372036854775807\n007,-1200\n", "Zoë=9223372036854775807 007=-1200 "
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, testCase := range map[string]struct {
		content string
		options ReadOptions
	}{
		"clean":           {clean, csvOptions},
		"BOM and CRLF":    {"\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"), csvOptions},
		"Macintosh":       {strings.ReplaceAll(clean, "\n", "\r"), csvOptions},
		"semicolons":      {"sep=;\n" + strings.ReplaceAll(clean, ",", ";"), csvOptions},
		"UTF-16 and tabs": {utf16Text, csvOptions},
		"windows-1252":    {strings.ReplaceAll(clean, "ë", "\xeb"), ReadOptions{Format: FormatCSV, Encoding: "windows-1252"}},
		"no header":       {strings.TrimPrefix(clean, "key,value\n"), ReadOptions{Format: FormatCSV, NoHeader: true}},
		"report":          {"Balances,,,\n,,,\n Balance ,Name,Account ID,\n 9223372036854775807 ,x,Zoë,\n,,,\n-1200,y,007\n", csvOptions},
		"named columns":   {"iban,eur\nZoë,9223372036854775807\n007,-1200\n", ReadOptions{Format: FormatCSV, KeyColumn: "IBAN", ValueColumn: "eur"}},
		"decimal point":   {"key,value\nZoë,\"9,223,372,036,854,775,807.00\"\n007,\"(1,200.00)\"\n", buildAmountOptions(".", 0)},
		"minor units":     {"key;value\nZoë;92.233.720.368.547.758,07\n007;-12\n", buildAmountOptions(",", 2)},
		"JSON Lines":      {"\ufeff{\"key\":\"Zo\\u00eb\",\"value\":9223372036854775807}\r\n\n{\"x\":[{}],\"balance\":\"-1200\",\"key\":\"007\"}", jsonOptions},
	} {
		if rows, err := parseFile(t, testCase.content, testCase.options); err != nil || rows != expected {
			t.Errorf("%s: rows are %q with error %v, expected %q", name, rows, err, expected)
		}
	}
}

func expectRefusal(t *testing.T, content string, options ReadOptions, expectedParts ...string) {
	t.Helper()
	rows, err := parseFile(t, content, options)
	for _, expected := range expectedParts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80q gave rows %.80q and error %v, expected an error with %q", content, rows, err, expected)
		}
	}
}

func TestBadCSVRowNamesLineAndCause(t *testing.T) {
	for row, cause := range map[string]string{
		"a,1.23E+18":                          "scientific notation",
		`a,"1,234.00"`:                        "--decimal-separator",
		"a,300-":                              "trailing minus",
		"a,１２":                                "ASCII digits",
		"a,$5":                                "formatted number",
		"a,1,234":                             "must be quoted",
		"a":                                   "has 1 cells",
		"a,":                                  "is empty",
		"a,007":                               "leading zeros",
		"a,9223372036854775808":               "outside the range",
		"4.00012E+15,1":                       "reformatted as a number",
		"1001.0,1":                            "reformatted as a number",
		"a ,1":                                "with a space",
		"a\u00a0b,1":                          "no-break",
		"Zoe\u0308,1":                         "normalization form C",
		`"=""007""",1`:                        "formula",
		"Total,1":                             "total row",
		",1":                                  "key is empty",
		"Zo\xeb,1":                            "--encoding",
		"first,1":                             "duplicate of line 3",
		"\"a,1\nb,2":                          "quoted-field",
		strings.Repeat("k", 513) + ",1":       "the limit is 512",
		"a," + strings.Repeat("v", 65537):     "the limit is 65536",
		"a,\"" + strings.Repeat("v\n", 1<<20): "is a quote not closed",
		"a," + strings.Repeat("v", 2*maxRowBytes): "the row exceeds",
	} {
		expectRefusal(t, "title\nkey,value\nfirst,\"two\nlines\"\n"+row+"\n", textOptions, "line 5: ", cause)
	}
	expectRefusal(t, "key,balance\na,ten\n", csvOptions, "line 2: ", "not an integer")
	expectRefusal(t, "key;value\na;1,5\n", buildAmountOptions(".", 2), "line 2: ", "groups of three")
	expectRefusal(t, "key;value\na;0,125\n", buildAmountOptions(".", 2), "line 2: ", "groups of three")
	expectRefusal(t, "key,value\na,1.234\n", buildAmountOptions(".", 2), "line 2: ", "is not rounded")
	expectRefusal(t, "key,amount,balance\n", csvOptions, "ambiguous")
	expectRefusal(t, "a,1\n", csvOptions, "--no-header")
	expectRefusal(t, "a;1,5\n", ReadOptions{Format: FormatCSV, NoHeader: true}, "delimiter is ambiguous")
	expectRefusal(t, "key,value\ra,1\rb,1,2\r", csvOptions, "line 3: ", "must be quoted")
	expectRefusal(t, "k\x00e\x00y\x00", csvOptions, "utf-16le")
}

func TestBadJSONRowNamesLineAndCause(t *testing.T) {
	for row, cause := range map[string]string{
		`{"key":"a","value":1.23e18}`:                  "scientific notation",
		`{"key":"a","value":null}`:                     "neither a string nor an integer",
		`{"key":1e3,"value":1}`:                        "plain digits",
		`{"key":"a","value":1,"value":2}`:              "duplicate",
		`{"key":"\ud800","value":1}`:                   "surrogate",
		`{"key":"a","value":1`:                         "complete JSON object",
		`{"key":"a","value":1}{"key":"b","value":1}`:   "text follows",
		`[{"key":"a","value":1}]`:                      "starts with",
		`{"key":"a"}`:                                  "expected either",
		`{"key":"a","value":"","value_base64":"AA=="}`: "expected either",
		`{"key":"a","value_base64":"!"}`:               "base64",
		`{"key":"first","value":2}`:                    "duplicate of line 1",
	} {
		expectRefusal(t, "{\"key\":\"first\",\"value\":1}\n\n"+row+"\n", jsonOptions, "line 3: ", cause)
	}
}

func TestVerbatimKeepsCells(t *testing.T) {
	const expected = " 1E+5=1,234.00 Total= "
	if rows, err := parseFile(t, "key,balance\n 1E+5,\"1,234.00\"\nTotal,\n", ReadOptions{Format: FormatCSV, Verbatim: true, AllowsText: true}); err != nil || rows != expected {
		t.Errorf("rows are %q with error %v, expected %q", rows, err, expected)
	}
}
