package importfile

import "testing"

func TestScaleBeforeCapitalizedWordIsRefused(t *testing.T) {
	const rows = "\naccount,balance\na,5\n"
	for _, scale := range []string{"Thousands", "Millions", "Tausend", "Milliers", "Thousand", "Million", "Mio", "Lakhs", "Teur", "teur"} {
		for _, title := range []string{"Scale: " + scale + ",Currency: USD", "Scale: " + scale + " Date: today", "Trial Balance (" + scale + ") December", scale + " - Unaudited"} {
			expectRefusal(t, title+rows, csvOptions, "line 1: ", "scaled")
		}
	}
	for _, title := range []string{"Balances Thousands Unaudited", "Salden Tausend Stand Dezember", "单位thousands", "Million Euros"} {
		expectRefusal(t, title+rows, csvOptions, "line 1: ", "scaled")
	}
	for _, title := range []string{"Branch: Thousand Oaks", "Balances (Thousand Oaks)", "Compte débiteur", "Amateur league"} {
		expectAcceptance(t, title+rows, csvOptions)
	}
}

func TestScaleInValueNameIsRefusedInBothFormats(t *testing.T) {
	for name, isScaled := range map[string]bool{
		"Saldo (TEUR)": true, "Value (kEUR)": true, "kEUR": true, "Balance (EUR m)": true, "Saldo MZAR": true, "EURbn": true, "Balance (k)": true, "USD 000": true,
		"balance_keur": true, "balance_in_thousands": true, "balanceInThousands": true, "amountKEur": true, "netMillions": true,
		"Saldo (EUR)": false, "balance_usdt": false, "balanceINR": false, "amount_cents": false, "closing_balance": false, "balance_all": false,
	} {
		for format, content := range map[Format]string{FormatCSV: "account," + name + "\na,5\n", FormatJSONLines: `{"account": "a", "` + name + `": 5}`} {
			if options := (ReadOptions{Format: format, ValueColumn: name}); isScaled {
				expectRefusal(t, content, options, "line 1: ", "another unit")
			} else {
				expectRows(t, content, options, "a=5 ")
			}
		}
	}
}
