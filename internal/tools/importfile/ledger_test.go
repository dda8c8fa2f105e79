package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

func compileTestPattern(t *testing.T, expression string) *regexp.Regexp {
	t.Helper()
	pattern, err := CompileKeyPattern(expression)
	if err != nil {
		t.Fatal(err)
	}
	return pattern
}

func expectRows(t *testing.T, content string, options ReadOptions, expected string) {
	t.Helper()
	if rows, err := parseFile(t, content, options); err != nil || rows != expected {
		t.Errorf("%.80q gave rows %.80q and error %v, expected %.80q", content, rows, err, expected)
	}
}

func TestTotalRowsAreRefusedInAnyLanguage(t *testing.T) {
	for rows, line := range map[string]int{
		"1001,500|1002,70|2001,-570|Total Assets,570|Total Liabilities,-570":       5,
		"1001,500|1002,70|Aktywa,570|2001,30|2002,9|Pasywa,39":                     4,
		"1001,500|1002,70|Varat,570|Velat,31|Netto,539":                            4,
		"1001,500|1002,70|1003,9|rounded to whole units,580":                       5,
		"1001,500|1002,70|1003,9|差引,0":                                             5,
		"1001,500|Branch North,9000|1002,70|1003,9":                                3,
		"1000 Cash,500|1010 Bank,70|Yhteensä 1000,570|2000 Loan,9|2010 Card,4":     4,
		"Cash,500|Trade Debtors,70|Total Current Assets,570|Bank Loan,9|Equity,4":  4,
		"Cash,500|Bank Loan,9|Trade Debtors,70|Total Assets,570":                   5,
		"Kassa,500|Bank,70|Lager,8|Tillgångar,578|Lån,9":                           5,
		"Kassa,500|Lån,-9|Bank,70|Lager,8|Tillgångar,578|Skulder,-9":               6,
		"assets,570|assets:cash,500|assets:bank,70|debts,9|debts:a,5|debts:b,4":    2,
		"alice,500|bob,70|carol,8|Razem,577":                                       5,
		"100001,500|100002,70|100003,8|999999,578":                                 5,
		"a/1,500|a/2,70|total_assets,570|a/3,8|a/4,1|total_liabilities,9|a/5,1000": 4,
	} {
		expectRefusal(t, "account,balance\n"+strings.ReplaceAll(rows, "|", "\n"), csvOptions, fmt.Sprintf("line %d: ", line), "--skip-keys", "--accept-keys")
	}
	expectRefusal(t, `{"id":"a1","balance":5}`+"\n"+`{"id":"a2","balance":6}`+"\n"+`{"id":"ALL","balance":11}`, jsonOptions, "line 3: ", "--skip-keys")
}

func TestManySubtotalsAreRefused(t *testing.T) {
	content := "account,balance\n"
	for branch := range 100 {
		content += fmt.Sprintf("%[1]d-1,5\n%[1]d-2,%[1]d\nOddział %[1]d,%d\n", branch, branch+5)
	}
	expectRefusal(t, content, csvOptions, "line 4: ", "the sum of the other rows")
}

func TestOptionsSettleTotalRows(t *testing.T) {
	const content = "account,balance\n1001,570\n2001,-570\nTotal Assets,570\nTotal Liabilities,-570\n"
	if _, err := validateFile(t, content, csvOptions, Expectations{Sum: "0"}); err == nil {
		t.Error("--expect-sum 0 confirmed two totals that cancel")
	}
	options := csvOptions
	options.SkippedKeys = compileTestPattern(t, "Total.*|ASSETS|100|")
	expectRows(t, content+"ASSETS\n,0\n  Total,n/a\n", options, "1001=570 2001=-570 ")
	options.Format = FormatJSONLines
	expectRows(t, `{"id":"Total"}`+"\n"+`{"id":"1001","balance":5}`, options, "1001=5 ")

	const withFees = "account,balance\n1001,5\n1002,6\nfees,7\n"
	expectRefusal(t, withFees, csvOptions, "line 4: ", "--expect-sum")
	if _, err := validateFile(t, withFees, csvOptions, Expectations{Sum: "18"}); err != nil {
		t.Errorf("a matching --expect-sum gave the error %v", err)
	}
	options = csvOptions
	options.AcceptedKeys = compileTestPattern(t, "fees|Total")
	expectRows(t, withFees+"Total,18\n", options, "1001=5 1002=6 fees=7 Total=18 ")
	expectRefusal(t, withFees+"Razem,18\n", options, "line 5: ")
}

func TestOrdinaryKeysAreNoTotals(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	names := []string{"Acme", "Ada Byrne", "Blue Fern Ltd", "Okoro", "Li Wei"}
	for name, generateKey := range map[string]func(index int) string{
		"numbers":     func(index int) string { return fmt.Sprint(1000 + index) },
		"hexadecimal": func(int) string { return fmt.Sprintf("%016x", random.Uint64()) },
		"two kinds":   func(index int) string { return fmt.Sprint([]string{"user/", "Merchant-"}[index/190], index) },
		"names": func(index int) string {
			return fmt.Sprintf("%s%c%c", names[random.IntN(len(names))], 'a'+index%26, 'a'+index/26)
		},
	} {
		for range 20 {
			content := "account,balance,currency,opened\n"
			for index := range 200 {
				content += fmt.Sprintf("%s,%d,%s,2026-01-%02d\n", generateKey(index), random.IntN(100000), []string{"EUR", "USD"}[index%2], 1+index%28)
			}
			if _, err := parseFile(t, content, csvOptions); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
	}
}

func TestColumnsThatCouldBeSignsAreRefused(t *testing.T) {
	for column, cells := range map[string][3]string{
		"DR/CR": {"CR", "DR", "CR"}, "x": {"", "OD", ""}, "S/H": {"H", "S", "H"}, "Af Bij": {"Bij", "Af", "Bij"}, "方向": {"贷", "借", "贷"},
		"factor": {"1", "-1", "1"}, "in red": {"false", "true", "false"}, "constant": {"Dr", "Dr", "Dr"}, "type": {"Asset", "Current Liability", "Equity"}, "": {"K", "W", "K"},
	} {
		content := fmt.Sprintf("account,%s,balance\na,%s,5\nb,%s,70\nc,%s,900\n", column, cells[0], cells[1], cells[2])
		expectRefusal(t, content, csvOptions, "--sign-column", "--ignore-column")
		expectRows(t, content, ReadOptions{Format: FormatCSV, IgnoredColumns: []string{column, "column_2"}}, "a=5 b=70 c=900 ")
	}
	expectRefusal(t, "account,balance,x\na,5,C\nb,70,D\nc,-9,C\n", csvOptions, "--sign-column")
	expectRefusal(t, `{"id":"a","balance":5}`+"\n"+`{"id":"b","balance":7,"side":"debit"}`, jsonOptions, "line 2: ", "--sign-column")
	expectRefusal(t, "account,balance\na,5.00 DR\n", buildAmountOptions(".", 2), "line 2: ", "--sign-column")
	if _, err := validateFile(t, "account,balance,dc\na,5,C\nb,70,D\n", csvOptions, Expectations{Sum: "75"}); err == nil {
		t.Error("the total of the unsigned amounts overruled a sign column")
	}
	expectRows(t, "account,balance,dc,status\na,5,C,open\nb,-70,D,open\nc,9,C,closed\n", csvOptions, "a=5 b=-70 c=9 ")
}

func TestSignColumnIsApplied(t *testing.T) {
	options := buildAmountOptions(".", 2)
	options.Sign = SignOptions{Column: "Dr/Cr", Negative: []string{"DR"}, Positive: []string{"CR"}}
	const content = "account,value,DR/CR\na,5.00,CR\nb,.70, dr\nc,-,\n"
	expectRows(t, content, options, "a=500 b=-70 c=0 ")
	expectRefusal(t, content+"d,1,\n", options, "line 5: ", "neither a --negative-sign")
	expectRefusal(t, content+"d,-1,DR\n", options, "line 5: ", "must be unsigned")
	expectRefusal(t, "account,balance\na,5\n", options, "line 1: ", "matches 0 columns")
	options.Format = FormatJSONLines
	expectRows(t, `{"id":"a","balance":5,"dr/cr":"DR"}`, options, "a=-500 ")
	for _, sign := range []SignOptions{{Column: "x"}, {Negative: []string{"D"}}, {Column: "x", Negative: []string{"D"}, Positive: []string{"d"}}} {
		if sign.validate() == nil {
			t.Errorf("%+v is valid, expected an error", sign)
		}
	}
}

func TestOtherUnitsAndSidesAreRefused(t *testing.T) {
	options := buildAmountOptions(".", 2)
	expectRefusal(t, "account,balance,ccy\na,5.00,EUR\nb,700,JPY\n", options, "different minor units")
	expectRefusal(t, "Balances (in thousands)\naccount,balance\na,5\n", options, "line 1: ", "scaled")
	options.ValueColumn = "debit"
	expectRefusal(t, "account,debit,credit\na,5.00,-\nb,-,7.00\n", options, "line 3: ", "one signed column")
}

func TestAccountingFormsAreAccepted(t *testing.T) {
	expectRows(t, "account,balance\na,.50\nb,-.05\nc,(.5)\nd, -   \ne,—\nf,.00\n", buildAmountOptions(".", 2), "a=50 b=-5 c=-50 d=0 e=0 f=0 ")
	expectRows(t, "account;balance\na;,50\n", buildAmountOptions(",", 2), "a=50 ")
	for _, cell := range []string{".", "-.", "()", "+", "--", ".505", `",500"`} {
		expectRefusal(t, "account,balance\na,"+cell+"\n", buildAmountOptions(".", 2), "line 2: ")
	}
	expectRefusal(t, "account,balance\n-,-\na,5\n", csvOptions, "line 2: ", "placeholder")
	for _, end := range []string{"\x1a", "\r\n\x1a", "\r\n\x1a\r\n", "\n\x1a\x1a\x1a"} {
		for padding := 4070; padding < 4090; padding++ { // the marker crosses a buffer's end
			expectRows(t, "account,balance\n"+strings.Repeat("\n", padding)+"a,5"+end, csvOptions, "a=5 ")
		}
		expectRows(t, `{"key":"a","value":5}`+end, jsonOptions, "a=5 ")
	}
	expectRefusal(t, "account,balance\na,5\n\x1a\nb,6\n", csvOptions, "line 3: ")
}

func TestOnlyAnExportInJSONLinesSkipsTheCheckForTotals(t *testing.T) {
	for _, rowFormat := range []string{`{"key":%q,"value":%d}`, `{"key": %q, "value": "%d"}`, `{"key":%q,"value":"%d"}`} {
		for _, label := range []string{"Total", "Net position"} {
			content := fmt.Sprintf(strings.Repeat(rowFormat+"\n", 4), "a/1", 10, "a/2", 25, "a/3", 40, label, 75)
			if _, err := validateFile(t, content, jsonOptions, Expectations{}); err == nil || !strings.Contains(err.Error(), "line 4") {
				t.Errorf("%q gave the error %v, expected one for line 4", content, err)
			}
		}
	}
	keys := []string{"a/1", "a/2", "a/3", "Total"}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(command.HashKey([]byte(a)), command.HashKey([]byte(b))) })
	var export strings.Builder
	err := EncodeRows(&export, FormatJSONLines, false, func(encode func(bulk.ExportRow) error) (err error) {
		for _, key := range keys {
			err = errors.Join(err, encode(bulk.ExportRow{Key: []byte(key), Value: []byte("5"), Held: "0"}))
		}
		return err
	})
	if summary, validationError := validateFile(t, export.String(), jsonOptions, Expectations{}); errors.Join(err, validationError) != nil || summary.RowCount != 4 {
		t.Errorf("the export gave %+v with the error %v, expected 4 rows", summary, errors.Join(err, validationError))
	}
}
