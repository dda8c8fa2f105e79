package importfile

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
)

func TestAccountsAreReadOnlyWhereTheyAreMeant(t *testing.T) {
	byColumn, byFlag := AccountOptions{AssetColumn: "Currency"}, AccountOptions{Asset: "USD"}
	cents := AmountOptions{DecimalSeparator: ".", DecimalPlaces: 2}
	jsonLines := ReadOptions{Format: FormatJSONLines}
	const accountRow = `{"key":"a/2","value":7,"account_asset":"USD"}` + "\n"
	for _, test := range []struct {
		content  string
		options  ReadOptions
		expected string
	}{
		{"key,value,asset,closed\na/1,5,USD,true\n", ReadOptions{}, "0 accounts"},
		{"key,value,account_asset\na/1,5,USD\na/2,7,\na/3,-1,USD\n", ReadOptions{}, "2 accounts map[USD:4]"},
		{"key,value,account_asset\na/1,5,USD\n", ReadOptions{IgnoredColumns: []string{"account_asset"}}, "0 accounts"},
		{"key,value,currency\na/1,5,gold\na/2,7,points\n", ReadOptions{Accounts: byColumn}, "2 accounts map[gold:5 points:7]"},
		{"key,value,currency\na/1,5,USD\n", ReadOptions{Accounts: byFlag}, "1 accounts map[USD:5]"},
		{`{"key":"a/1","value":5,"account_asset":"USD","closed":false,"max_balance":null}`, jsonLines, "1 accounts"},
		{accountRow + `{"key":"a/1","value":5,"account_asset":null,"min_balance":null}`, jsonLines, "1 accounts"},
		{`{"key":"a/1","value":5,"closed":true}`, jsonLines, "0 accounts"},
		{"key,value,currency\na/1,0,USD\na/2,0,USD\n", ReadOptions{Accounts: byFlag}, "2 accounts map[USD:0]"},
		{"key,value,name\na/1,5,Alice\na/2,0,Bob\n", ReadOptions{Accounts: byFlag}, "2 accounts map[USD:5]"},
		{"key,value,currency\na/1,5,NULL\n", ReadOptions{Accounts: byColumn, Verbatim: true}, "1 accounts map[NULL:5]"},

		{"key,value,currency\na/1,5,USD\na/2,0,EUR\n", ReadOptions{Accounts: byFlag}, `has the values ["eur" "usd"]`},
		{"key,value,held_in\na/1,5,USD\na/2,0,gold\n", ReadOptions{Accounts: byFlag}, "pass --asset-column"},
		{"key,value,held_in\na/1,0,EUR\n", ReadOptions{Accounts: byFlag}, "pass --asset-column"},
		{"key,value,currency\na/1,5,USD\na/2,7,NULL\n", ReadOptions{Accounts: byColumn}, `line 3: asset "NULL" marks a missing value`},
		{"key,value,account_asset\na/1,5,nan\n", ReadOptions{}, `asset "nan" marks a missing value`},
		{"key,value,account_asset\na/1,5,FALSE\n", ReadOptions{}, `asset "FALSE" marks a missing value`},
		{`{"key":"a/1","value":5,"account_asset":"None"}`, jsonLines, `asset "None" marks a missing value`},
		{`{"key":"a/1","value":5,"account_asset":false}`, jsonLines, "is a JSON Boolean"},
		{"key,value,currency\na/1,5,USD\na/2,7,JPY\n", ReadOptions{Accounts: byFlag}, "pass --asset-column"},
		{"key,value,account_asset\na/1,5,JPY\n", ReadOptions{Accounts: byFlag}, "differs from --asset USD"},
		{"key,value,currency\na/1,5,USD\na/2,7,\n", ReadOptions{Accounts: byColumn}, `line 3: column "currency" is empty`},
		{"key,value,currency\na/1,5,USD\na/2,7,usd.\n", ReadOptions{Accounts: byColumn}, `line 3: asset "usd." would be another one than "USD"`},
		{"key,value\na/1,5\n", ReadOptions{Accounts: byColumn}, `column "currency" is empty or missing`},
		{"key,value,account_asset,debits_blocked\na/1,5,,true\n", ReadOptions{}, `column "account_asset" is empty`},
		{accountRow + `{"key":"a/1","value":5,"account_asset":null,"min_balance":-9}`, jsonLines, `line 2: column "account_asset" is empty or missing`},
		{`{"key":"a/1","value":0,"debits_blocked":true}` + "\n" + accountRow, jsonLines, `line 1: column "account_asset" is empty or missing`},
		{"key,value,currency\na/1,5," + strings.Repeat("X", 300) + "\n", ReadOptions{Accounts: byColumn}, "asset has 300 bytes"},
		{"key,value,currency\na/1,5.00,USD\na/2,7,JPY\n", ReadOptions{Accounts: byColumn, Amounts: cents}, "import each asset separately"},
		{"key,value,currency\na/1,5,US$\n", ReadOptions{Accounts: byColumn}, `asset is "US$"`},
		{"key,value\na/1,text\n", ReadOptions{Accounts: byFlag, AllowsText: true}, "is not an integer"},
		{"key,value,closed\na/1,5,true\n", ReadOptions{Accounts: byFlag}, "closed and has the balance 5"},
		{"key,value,closed\na/1,0,no\n", ReadOptions{Accounts: byFlag}, "neither true nor false"},
		{"key,value,closed,Closed\na/1,0,true,false\n", ReadOptions{Accounts: byFlag}, "occurs twice"},
		{"key,value,max_balance\na/1,5,-\n", ReadOptions{Accounts: byFlag}, "could mean 0 or no bound"},
		{"key,value,min_balance\na/1,5,-9.22E+18\n", ReadOptions{Accounts: byFlag}, `column "min_balance"`},
		{"key,value,min_balance,max_balance\na/1,5,9,1\n", ReadOptions{Accounts: byFlag}, "min_balance is 9 and max_balance is 1"},
	} {
		source := Source{File: io.NewSectionReader(strings.NewReader(test.content), 0, int64(len(test.content))), Options: test.options, Progress: func(string, float64) {}}
		summary, err := source.ValidateRows(t.Context())
		actual := fmt.Sprint(summary.AccountCount, " accounts ", summary.SumsByAsset)
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%q gave %q, expected %q", test.content, actual, test.expected)
		}
	}
}

func TestJSONNumberInARuleHasNoLocale(t *testing.T) {
	const content = `{"key":"a/1","balance":1.500,"held":0.0,"min_balance":-1.500,"max_balance":"2.000,5"}`
	options := ReadOptions{Format: FormatJSONLines, Accounts: AccountOptions{Asset: "KWD"}, Amounts: AmountOptions{DecimalSeparator: ",", DecimalPlaces: 3}}
	var actual []int64
	_, err := readJSONLines(strings.NewReader(content), options, func(record Record) error {
		actual = append(actual, record.Account.Balance, record.Account.Rules.MinBalance, record.Account.Rules.MaxBalance)
		return nil
	})
	if expected := []int64{1500, -1500, 2000500}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the balance and its bounds are %v with error %v, expected %v", actual, err, expected)
	}
}

func TestIgnoredFieldsAreNamedInBothFormats(t *testing.T) {
	for format, content := range map[Format]string{
		FormatCSV:       "key,value,account_asset,held,debit_blocked\na/1,5,USD,0,true\n",
		FormatJSONLines: `{"key":"a/1","value":5,"account_asset":"USD","held":0,"debit_blocked":true}`,
	} {
		source := Source{File: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), Options: ReadOptions{Format: format}, Progress: func(string, float64) {}}
		summary, err := source.ValidateRows(t.Context())
		if expected := []string{`ignored the columns "debit_blocked"`}; err != nil || !slices.Equal(summary.Notes, expected) {
			t.Errorf("%q gave the notes %q and error %v, expected %q", content, summary.Notes, err, expected)
		}
	}
}
