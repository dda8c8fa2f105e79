package importfile

import (
	"regexp"
	"testing"
)

// A report's own total has the scale of its rows, and that of a balanced ledger is 0 at any scale.
func TestMatchingSumConfirmsNoScale(t *testing.T) {
	for rows, sum := range map[string]string{"a1,5,kEUR\na2,-5,kEUR\n": "0", "a1,5,kEUR\na2,-2,kEUR\n": "3"} {
		for header, options := range map[string]ReadOptions{
			"Trial balance in thousands\naccount,balance,x\n": {Format: FormatCSV, IgnoredColumns: []string{"x"}},
			"account,balance kEUR,x\n":                        {Format: FormatCSV, IgnoredColumns: []string{"x"}, ValueColumn: "balance kEUR"},
			"account,balance,unit\n":                          csvOptions,
		} {
			if _, err := validateFile(t, header+rows, options, Expectations{Sum: sum}); err == nil {
				t.Errorf("%q was accepted with the expected sum %s", header+rows, sum)
			}
		}
	}
}

func TestKeysInOtherNumberFormatsAreRefused(t *testing.T) {
	for _, key := range []string{"1.2345678E7", "1,2345678E7", "1.0E10", "22.345.678", "1.022.345.678", "22.345.678,00", "1.234,00", "32'345'678", "2’345", "12,34,567"} {
		content := "account;balance\n" + key + ";5\n"
		expectRefusal(t, content, csvOptions, "line 2: ", "reformatted as a number", "--accept-keys")
		expectRows(t, content, ReadOptions{Format: FormatCSV, AcceptedKeys: regexp.MustCompile(".*")}, key+"=5 ")
	}
	for _, key := range []string{"12e34", "12E345", "192.168.100.200", "1.100", "1.2.3", "123.456.789-09", "1234.56.78901"} {
		expectRows(t, "account;balance\n"+key+";5\n", csvOptions, key+"=5 ")
	}
}

func TestUnnamedRowNumbersAreRefused(t *testing.T) {
	for _, content := range []string{
		"account\tbalance\tnote\n\"1\"\t700100\t1250\t\"\"\n\"2\"\t700101\t1387\t\"\"\n",
		"account;balance;note\n0;700100;1250;\n1;700101;1387;\n",
		"account;balance;note\nr1;700100;1250;\nr2;700101;1387;\n",
		"account;balance;note\n3;700100;1250;\n8;700101;1387;\n",
		"name;account;balance;note\n1;Ada;700100;1250;\n2;Bo;700101;1387;\n",
	} {
		expectRefusal(t, content, csvOptions, "line 2: ", "row number")
	}
	expectRows(t, "account;balance;note\n1;1250;x;\n2;1387;y;\n", csvOptions, "1=1250 2=1387 ")
	expectRows(t, "account;balance;limit\na1;1250;90;\na2;1387;90;\n", csvOptions, "a1=1250 a2=1387 ")
}

func TestDecimalCommaIsNoDelimiterWithoutHeader(t *testing.T) {
	options := ReadOptions{Format: FormatCSV, NoHeader: true}
	for _, row := range []string{"700100;EUR;12,50", "a\tEUR\t-1.012,50", "a|12,50|EUR", "a;b;c;1,250"} {
		expectRefusal(t, row+"\n", options, "line 1: ", "delimiter is ambiguous")
	}
	expectRows(t, "eu|shop|a7,50\n", options, "eu|shop|a7=50 ")
}

// A trial balance states its debit total, and rows with a balance of 0 add nothing.
func TestMatchingSumHidesNoCreditColumnOrRow(t *testing.T) {
	const quoted = "account,balance,note\na1,9,\"x\na2,0,y\na3,0,z\"\n"
	for content, valueColumn := range map[string]string{
		"account,debit,credit\na1,9,0\na2,0,9\n": "debit", "account,x,y\na1,4,0\na2,0,3\na3,5,0\na4,0,6\n": "x", quoted: "",
	} {
		if _, err := validateFile(t, content, ReadOptions{Format: FormatCSV, ValueColumn: valueColumn}, Expectations{Sum: "9"}); err == nil {
			t.Errorf("%q was accepted with the expected sum 9", content)
		}
	}
	if _, err := validateFile(t, quoted, csvOptions, Expectations{RowCount: new(int64(1))}); err != nil {
		t.Errorf("a matching row count gave the error %v", err)
	}
}

func TestScaleInOtherColumnIsRefused(t *testing.T) {
	for _, content := range []string{"in thousands\na1,5,", "unit\na1,5,1000", "unit\na1,5,1'000'000", "scale\na1,5,K", "multiplier\na1,5,1000"} {
		expectRefusal(t, "account,balance,"+content+"\n", csvOptions, "another unit", "--ignore-column")
	}
	for _, content := range []string{"limit in thousands\na1,5,7", "unit\na1,5,1", "unit\na1,5,Sales"} {
		expectRows(t, "account,balance,"+content+"\n", csvOptions, "a1=5 ")
	}
	expectRows(t, "account,balance,unit\na1,5,1000\na2,-6,2000\n", csvOptions, "a1=5 a2=-6 ")
}

func TestControlCharacterInJSONKeyMustBeEscaped(t *testing.T) {
	expectRefusal(t, "{\"id\": \"a\u0085\", \"balance\": 5}", jsonOptions, "invisible character")
	expectAcceptance(t, `{"id": "a\u0085", "balance": 5}`, jsonOptions)
}
