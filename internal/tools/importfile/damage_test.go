package importfile

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func validateFile(t *testing.T, content string, options ReadOptions, expected Expectations) (FileSummary, error) {
	source := Source{File: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), Options: options, Expected: expected, Progress: func(string, float64) {}}
	return source.ValidateRows(t.Context())
}

func TestShiftedCellsAreRefusedByLine(t *testing.T) {
	for content, line := range map[string]int{
		"account,balance,note\na,5,x\nb,1,234.56,\n":        3,
		"account,balance,note\nb,1,234.56,\n":               2,
		"account,balance,note\nb,12,50,\n":                  2,
		"account,balance,note\na,5,x,\nb,1,234.56,,\n":      3,
		"account,balance,note\na,5\nb,1,234.56\n":           3,
		"account,balance,note\na,5,x\nb,1,234.56\n":         3,
		"account,balance,note\na,5,\nb,-1,234\n":            3,
		"account,balance,note,\na,5,x\nb,1,234.56,\n":       3,
		"account,name,balance,note\nb,Shop,24,7,\na,x,5,\n": 2,
		"account,name,balance,note\na,x,5,\nb,Shop,24,7,\n": 3,
		"account,name,balance,limit\na,x,5,90\nb,6,1000\n":  3,
		"account,balance,note\na,5,\"x\nb,6,y\nc,7,z\"\n":   2,
		"a,5\naccount,balance\nb,6\n":                       1,
		"account,value\na,5\nAccount,Value\nb,6\n":          3,
		"account,balance\na,5\n# exported in,2027\n":        3,
		"account,balance\n\"a,5\nb\",6\n":                   2,
	} {
		expectRefusal(t, content, buildAmountOptions(".", 2), fmt.Sprintf("line %d: ", line))
	}
	expectRefusal(t, "account,balance,note\na,5,x\nb,12,50\n", buildAmountOptions(",", 2), "line 3: ", "unquoted comma")
}

func TestUnambiguousShapesAreAccepted(t *testing.T) {
	for _, content := range []string{
		"account,balance,note\na,1,x,\nb,250,,\n",
		"account,balance,note\na,1\nb,250,\"two\nlines\"\n",
		"account,balance,limit\na,1,500\nb,250,10000\n",
		"account,balance,age\na,1,34\nb,250,27\n",
		"account,balance,branch\na,\"1\",500\nb,\"250\",x\n",
		"account;balance;branch\na;1;500\nb;250;x\n",
		"account,balance\na,1,,\nb,250\n",
	} {
		if rows, err := parseFile(t, content, csvOptions); err != nil || rows != "a=1 b=250 " {
			t.Errorf("%q gave rows %q and error %v", content, rows, err)
		}
	}
}

func TestSummaryRowsAreRefusedByLine(t *testing.T) {
	for _, label := range []string{"Total:", "TRAILER", "TOTAL EUR", "Grand Total", "Sub-total", "Total (2 accounts)", "Berlin Total", "Summe", "** EOF **", "record_count", "Rows:", "Total balance:"} {
		expectRefusal(t, "account,balance\na,100\n"+label+",7\nb,98\n", csvOptions, "line 3: ", "total row")
	}
	expectRefusal(t, "account,balance\na1,100\na2,98\nRazem,198\n", csvOptions, "line 4: ", "the sum of the other rows")
	expectRefusal(t, "account,balance\nAll,198\na,100\nb,98\n", csvOptions, "line 2: ", "the sum of the other rows")
	expectRefusal(t, "account,balance\n1001,100\n1002,98\nT,2\n", csvOptions, "line 4: ", "the count of the other rows")
	if _, err := parseFile(t, "account,balance\nsummer,1\ntotal/7,2\ntotal:2027,3\nTotal Energies,4\ncount,5\n", csvOptions); err != nil {
		t.Errorf("ordinary keys were refused: %v", err)
	}
	if _, err := parseFile(t, "account,balance\na,1\nb,2\nc,3\n", csvOptions); err != nil {
		t.Errorf("a coincidental sum was refused: %v", err)
	}
}

func TestTwoCandidateColumnsAreRefused(t *testing.T) {
	expectRefusal(t, "account,value,balance\na,1,2\n", csvOptions, "line 1: ", "--value-column")
	expectRefusal(t, "key,account,balance\n1,a,2\n", csvOptions, "line 1: ", "--key-column")
	expectRefusal(t, `{"key":"a","value":1,"balance":2}`, jsonOptions, "line 1: ", "--value-column")
}

func TestControlTotals(t *testing.T) {
	const content, sum = "key,value\na,9223372036854775807\nb,9223372036854775807\nc,text\n", "18446744073709551614"
	if summary, err := validateFile(t, content, textOptions, Expectations{RowCount: new(int64(3)), Sum: sum}); err != nil || summary.Sum != sum {
		t.Errorf("summary is %+v with error %v, expected the sum %s", summary, err, sum)
	}
	for flag, expected := range map[string]Expectations{"--expect-rows is 0": {RowCount: new(int64(0))}, "--expect-sum is -2": {Sum: "-2"}} {
		if _, err := validateFile(t, content, textOptions, expected); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("error is %v, expected one with %q", err, flag)
		}
	}
	// A matching total settles a doubt, and another total does not.
	for sum, isValid := range map[string]bool{"6": true, "1239": false} {
		if _, err := validateFile(t, "account,balance,note\na,5,x\nb,1,234\n", csvOptions, Expectations{Sum: sum}); (err == nil) != isValid {
			t.Errorf("--expect-sum %s gave the error %v", sum, err)
		}
	}
	for text, expected := range map[string]string{"123456": "123456", "1,234.56": "123456", "-0.50": "-50"} {
		if actual, err := (AmountOptions{DecimalSeparator: ".", DecimalPlaces: 2}).ParseSum(text); err != nil || actual != expected {
			t.Errorf("--expect-sum %s is %q with error %v, expected %q", text, actual, err, expected)
		}
	}
}

func TestVerbatimKeepsQuotedCarriageReturns(t *testing.T) {
	value := strings.Repeat("x\r\n\"\r\r\n\ry\n", 2000) + "\r"
	row := "a,\"" + strings.ReplaceAll(value, `"`, `""`) + "\"\r\nb,1\r\n"
	for content, noHeader := range map[string]bool{"key,value\r\n" + row: false, "c,\"\r\"\r\n" + row: true} {
		rows, err := parseFile(t, content, ReadOptions{Format: FormatCSV, Verbatim: true, AllowsText: true, NoHeader: noHeader})
		if err != nil || !strings.HasSuffix(rows, "a="+value+" b=1 ") {
			t.Errorf("rows are %.60q with error %v, expected %.60q", rows, err, value)
		}
	}
}

func TestJSONNumberIgnoresDecimalComma(t *testing.T) {
	options := buildAmountOptions(",", 3)
	options.Format = FormatJSONLines
	if rows, err := parseFile(t, `{"key":"a","balance":1.234}`+"\n"+`{"key":"b","balance":"1.234"}`, options); err != nil || rows != "a=1234 b=1234000 " {
		t.Errorf("rows are %q with error %v", rows, err)
	}
}
