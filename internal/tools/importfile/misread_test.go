package importfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// buildColumnFile returns unsigned amounts beside a column with the given name and cells.
func buildColumnFile(name string, cells ...string) string {
	var file strings.Builder
	file.WriteString("account,balance," + name + "\n")
	for index, cell := range cells {
		fmt.Fprintf(&file, "a%d,%d,%s\n", index, 1000+index, cell)
	}
	return file.String()
}

func expectAcceptance(t *testing.T, content string, options ReadOptions) {
	t.Helper()
	if _, err := validateFile(t, content, options, Expectations{}); err != nil {
		t.Errorf("%.120q gave the error %v, expected none", content, err)
	}
}

func TestUnknownCurrencyHidesNoOtherMinorUnit(t *testing.T) {
	options := buildAmountOptions(".", 2)
	for _, cells := range []string{"EUR|JPY|VES", "USD|KWD|SLE", "eur|jpy|n/a", "EUR|BTC", "EUR|JPY|BTC|ETH|USDT|SOL", "IQD|JPY", "€|¥", "EUR|KRW|see note", "GBP||CLP|?"} {
		for _, name := range []string{"currency", "x"} {
			expectRefusal(t, buildColumnFile(name, strings.Split(cells, "|")...), options, "different minor units")
		}
	}
	expectRefusal(t, buildColumnFile("Currency Name", "Euro", "Yen", "Dinar"), options, "different minor units")
	expectRefusal(t, buildColumnFile("currencyCode", "978", "392", "840"), options, "different minor units")
	for _, cells := range []string{"EUR|USD|VES|MRU|IDR", "EUR|EUR|n/a|USD", "BTC|BTC|BTC", "€|$|€"} {
		expectAcceptance(t, buildColumnFile("currency", strings.Split(cells, "|")...), options)
	}
	for _, cells := range []string{"Bob|Alice", "CHE|DEU|FRA", "MAD|NYC|LON"} {
		expectAcceptance(t, buildColumnFile("x", strings.Split(cells, "|")...), options)
	}
}

func TestIrregularCellHidesNoSignColumn(t *testing.T) {
	for _, pair := range [][]string{{"DR", "CR"}, {"D", "C"}, {"S", "H"}, {"-", "+"}, {"Af", "Bij"}, {"Dr.", ""}, {"owes", "owns"}, {"借", "贷"}} {
		for _, irregular := range []string{"n/a", "?", "unknown", "X", "0"} {
			expectRefusal(t, buildColumnFile("type", append(slices.Repeat(pair, 10), irregular)...), csvOptions, "--sign-column")
		}
	}
	expectRefusal(t, buildColumnFile("type", "DR", "CR", "tbd", "?")+"b,-5,DR\n", csvOptions, "--sign-column")
	cells := slices.Repeat([]string{"DR", "CR"}, 500)
	for index := range 2 * maxCategoryCount {
		cells = append(cells, fmt.Sprint("note ", index))
	}
	expectRefusal(t, buildColumnFile("type", cells...), csvOptions, "--sign-column")
	for _, cells := range []string{"A|B|C|D", "S|M|L", "Dr|Mr|Ms", "CR|US|DE|AF|FR|GB", "1|1|1|1|2|3", "-|-|-|-|-|-|late|new|moved", "open|closed|frozen"} {
		expectAcceptance(t, buildColumnFile("x", slices.Repeat(strings.Split(cells, "|"), 10)...), csvOptions)
	}
}

func TestIrregularCellHidesNoCreditColumn(t *testing.T) {
	for _, cell := range []string{"n/a", "0.00 EUR", "¥0"} {
		expectRefusal(t, "account,in,out\na,5,"+cell+"\nb,0,7\n", ReadOptions{Format: FormatCSV, ValueColumn: "in"}, "one signed column")
	}
	expectRefusal(t, "account,Soll,Haben\na,5,2\nb,1,7\n", ReadOptions{Format: FormatCSV, ValueColumn: "Soll"}, "one signed column")
}

// visitColumnOrders passes visit a formatter of rows for each order of three columns.
func visitColumnOrders(visit func(formatRow func(key, value, other string) string)) {
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		visit(func(key, value, other string) string {
			cells := [...]string{key, value, other}
			return cells[order[0]] + "," + cells[order[1]] + "," + cells[order[2]]
		})
	}
}

func TestStrayQuotesAreRefusedInAnyColumnOrder(t *testing.T) {
	visitColumnOrders(func(formatRow func(key, value, other string) string) {
		for _, dialect := range []*strings.Replacer{strings.NewReplacer(), strings.NewReplacer(",", ";", "\n", "\r\n"), strings.NewReplacer(",", "\t", "\n", "\r")} {
			start := formatRow("account", "balance", "name") + "\n" + formatRow("c1", "-1000", "Acme") + "\n"
			for _, amount := range []string{"200", "-"} {
				expectRefusal(t, dialect.Replace(start+formatRow("c2", amount, `"`)+"\n"+formatRow("c3", "900", `"`)+"\n"), csvOptions, "line 3: ", "stray quotes")
			}
			expectRows(t, dialect.Replace(start+formatRow("c2", "200", "\"1 Main St\nSpringfield, IL\"")+"\n"), csvOptions, "c1=-1000 c2=200 ")
		}
	})
}

func TestSplitAmountsAreRefusedInAnyColumnOrder(t *testing.T) {
	visitColumnOrders(func(formatRow func(key, value, other string) string) {
		for separator, amounts := range map[string][]string{
			".": {"1,234", "-1,234.50", "1,234.00 CR", "1,234Dr", "1,234 EUR", "1,234.00 €", "1,234-", "1,234 zł", "1,234.00 Taka"},
			",": {"12,50", "1.234,50 EUR", "1 234,50", "12,50-"},
		} {
			for _, amount := range amounts {
				for _, prefix := range []string{"d", "100"} {
					content := formatRow("account", "balance", "name") + ",note\n" + formatRow(prefix+"1", "950", "Ada") + ",\n" +
						formatRow(prefix+"2", amount, "Li") + "\n" + formatRow(prefix+"3", "-5", "Okoro") + ",\n"
					expectRefusal(t, content, buildAmountOptions(separator, 2), "line 3: ")
				}
			}
		}
	})
	for _, content := range []string{
		"account,balance,x,y\na,5,,\nb,1,23,456\n", "account,limit,balance,note\na,900,5,x\nb,1,500,70\n", "account,balance,note\na,5\nb,12,50\n", "balance,account,note\n5,a,\n12,50,b\n",
	} {
		expectRefusal(t, content, csvOptions, "line 3: ", "unquoted comma")
	}
	for _, content := range []string{
		"balance,account\n5,101\n70,102\n", "balance,account,name\n5,101,Ada\n70,102,Li\n", "balance,account,opened\n5,101,2026-01-02\n7000,102,2026-01-03\n",
		"account,balance,address\na,5,123 Main St\nb,70,Elm Rd\n", "account,branch,balance,age\na,12,500,34\nb,13,700,27\n",
	} {
		expectAcceptance(t, content, csvOptions)
	}
}

func TestStatedScalesAreRefused(t *testing.T) {
	const rows = "\naccount,balance\na,5\n"
	for _, title := range []string{
		"Amounts in EUR thousand", "in million", "USD Million", "(In Thousands Except Shares)", "in kEUR", "in keur", "TCHF", "MSEK", "EURm", "€m", "$ MM", "k€", "£bn", "USD '000", "EUR 000s", "$000", "(000)",
		"x 1.000", "in 1000 EUR", "Angaben in Tsd. Euro", "Mio. €", "Rs. in lakhs", "en miles de euros", "w tys. zł", "тыс. руб.", "単位:千円", "单位:万元",
	} {
		expectRefusal(t, title+rows, csvOptions, "line 1: ", "scaled")
	}
	for _, title := range []string{"Balances in EUR", "Thousand Oaks branch", "CITY MALL", "Balances in USDT", "Top 1000 accounts", "Export of 1,000 accounts", "Report 2000", "Run 2027-01-08T10:00:00.000Z", "Branch 000", "in cents"} {
		expectRows(t, `"`+title+`"`+rows, csvOptions, "a=5 ")
	}
	expectRefusal(t, "Amounts in cents"+rows, buildAmountOptions(".", 2), "line 1: ", "scaled")
	expectRefusal(t, "account,Balance (kEUR)\na,5\n", ReadOptions{Format: FormatCSV, ValueColumn: "Balance (kEUR)"}, "line 1: ", "another unit")
	expectRefusal(t, buildColumnFile("unit", "TEUR", "TEUR"), csvOptions, "another unit")
}

func TestTotalsAmongNamesAreRefusedInAnyPosition(t *testing.T) {
	for rows, line := range map[string]int{
		"All accounts,2600|Fee income,100|Card float,1200|Bank reserve,900|Fraud losses,400": 2,
		"Whole book,800|Fee income,100|Card float,1200|Bank loan,-500":                       2,
		"Bank reserve,900|Card float,1200|Entire ledger,2200|Fee income,100":                 4,
		"Assets,570|Cash,500|Bank,70|Debts,9|Loan,5|Card,4":                                  2,
		"Kassa,500|Pankki,70|Yhteensä,570":                                                   4,
	} {
		expectRefusal(t, "account,balance\n"+strings.ReplaceAll(rows, "|", "\n"), csvOptions, fmt.Sprintf("line %d: ", line), "--skip-keys")
	}
	expectAcceptance(t, "account,balance\nAda,100\nBo,100\nCy,100\nDi,100\nEd,100\nFay,100\n", csvOptions)
	expectAcceptance(t, "account,balance\nAda,300\nBo,100\nCy,200\n", csvOptions)
}

func TestHiddenCharactersInKeysAreRefused(t *testing.T) {
	for _, character := range "\u00ad\u200e\u200d\u202e\u2066\u034f\ufe0f\u3164\u2028\U000e0041" {
		key := "ac" + string(character) + "count"
		expectRefusal(t, "key,value\n"+key+",5\n", csvOptions, "line 2: ", "invisible")
		expectRefusal(t, `{"key": "`+key+`", "value": 5}`, jsonOptions, "line 1: ", "invisible")
		for _, format := range []Format{FormatCSV, FormatJSONLines} {
			expectRows(t, encodeFile(t, format, [][2]string{{key, "5"}}), ReadOptions{Format: format}, key+"=5 ")
		}
	}
	expectRows(t, `{"key": "a\u00adb", "value": 5}`, jsonOptions, "a\u00adb=5 ")
	for _, key := range []string{"علی\u200cرضا", "a❤\ufe0f", "a1\ufe0f\u20e3"} {
		expectRows(t, "key,value\n"+key+",5\n", csvOptions, key+"=5 ")
	}
}

func TestDecoderReplacesNoText(t *testing.T) {
	for _, encoding := range []string{"utf-8", "shift_jis"} {
		for _, isVerbatim := range []bool{false, true} {
			for content, format := range map[string]Format{"{\"key\":\"jos\xff\",\"value\":\"5\"}": FormatJSONLines, "{\"key\": \"a\", \"value\": \"\xff\"}": FormatJSONLines, "key,value\njos\xff,5\n": FormatCSV} {
				expectRefusal(t, content, ReadOptions{Format: format, Encoding: encoding, Verbatim: isVerbatim}, "--encoding")
			}
		}
	}
}

func TestTextNeedsAllowTextUnderAnyHeader(t *testing.T) {
	values := []string{"12O0", "approx. 1250", "~1250", "EUR1250", "R$ 12.50", "DR 1250", "-Infinity", "v2", "NULL", `\N`, "<null>", "#VALUE!", "5\u200b"}
	for _, value := range values {
		for _, name := range []string{"value", "balance", "amount"} {
			for format, content := range map[Format]string{
				FormatCSV:       fmt.Sprintf("key,%s,escaped\na,5,\nb,%s,\n", name, value),
				FormatJSONLines: fmt.Sprintf("\n{\"key\":\"a\",%q:\"5\"}\n{\"key\":\"b\",%[1]q:%q}\n", name, value),
			} {
				expectRefusal(t, content, ReadOptions{Format: format}, "line 3: ", "--allow-text")
				expectRefusal(t, content, ReadOptions{Format: format, Verbatim: true}, "line 3: ", "--allow-text")
				expectRows(t, content, ReadOptions{Format: format, AllowsText: true}, "a=5 b="+value+" ")
			}
		}
	}
}

func TestMixedSignCodesAreRefused(t *testing.T) {
	for _, debit := range strings.Fields("D S DR DB OD DBIT Soll - -1") {
		for _, credit := range strings.Fields("C H CR CRDT Haben + 1") {
			expectRefusal(t, buildColumnFile("type", debit, credit)+"b,-5,"+credit+"\n", csvOptions, "--sign-column")
			cells := slices.Repeat([]string{debit, credit, "D", "H"}, 10)
			for _, irregular := range []string{"", "n/a", "unknown"} {
				expectRefusal(t, buildColumnFile("type", append(cells, irregular)...), csvOptions, "--sign-column")
			}
		}
	}
}

func TestCurrencyNameHidesNoSignColumn(t *testing.T) {
	for _, pair := range [][]string{{"D", "C"}, {"DBIT", "CRDT"}, {"EUR DR", "EUR CR"}, {"-EUR", "EUR"}, {"asset", "liability"}} {
		expectRefusal(t, buildColumnFile("cur", slices.Repeat(pair, 5)...), csvOptions, "--sign-column")
	}
	expectAcceptance(t, buildColumnFile("cur", "EUR", "USD", "EUR"), csvOptions)
}

func TestWithdrawnCurrenciesAreRefused(t *testing.T) {
	for _, cells := range []string{"DEM ITL FRF", "eur byr usd"} {
		expectRefusal(t, buildColumnFile("x", strings.Fields(cells)...), buildAmountOptions(".", 2), "different minor units")
	}
}

func TestSplitAmountWithIrregularDecimalsIsRefused(t *testing.T) {
	expectRefusal(t, "account,balance,note\na,5,x\nb,12,50 \n", csvOptions, "line 3: ", "unquoted comma")
	expectRefusal(t, "account,balance,note\na,5,x\nb,1234,5678\n", buildAmountOptions(",", 2), "line 3: ", "unquoted comma")
}
