package bulk

// A report's total or trailer row has a key and an amount like any account. It is recognized
// by its label or, in any language, by its arithmetic.

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	totalWords   = `(?:grand|sub|net|running|control|hash|batch|file|check)?[- _]?(?:totals?|sum)|totale|totaal|totaux|summe|gesamt(?:summe|betrag)?|zwischensumme|somme|suma|soma|合計|合计|总计|итого`
	trailerWords = `trailer|footer|trl|eof|end of (?:file|report|data)|(?:row|record)[- _]?count|(?:number of|no\.? of) (?:rows|records|accounts)|(?:opening|closing) balance|(?:balance )?(?:carried|brought) forward`
	// labelSuffix is what follows such a word in a label, but not in a name or in a key such as total:2027.
	labelSuffix = `(?:[ _](?:(?:balances?|amounts?|rows?|records?|accounts?|general|général|(?-i:[A-Z]{3}))|(?:of|for) .*))? ?(?:\(.*\))?`
)

var (
	summaryLabelPattern = regexp.MustCompile(`(?i)^[-=*#<\[ ]*(?:(?:` + totalWords + `|` + trailerWords + `)` + labelSuffix + `|.* (?:sub)?total|(?:count|rows|records|end) ?:|(?-i:COUNT|END))[-=*#>\]:. ]*$`)
)

func isSummaryLabel(key string) bool {
	isAccountNumber := isDigits(key[len(key)-1:]) && !strings.Contains(key, " ") // the usual key, which needs no pattern
	return !isAccountNumber && summaryLabelPattern.MatchString(key)
}

// keyStyle is what the keys of one file usually have in common, and a label does not.
type keyStyle struct{ hasDigit, startsUpper, startsLower bool }

func getKeyStyle(key []byte) keyStyle {
	first, _ := utf8.DecodeRune(key)
	return keyStyle{strings.ContainsAny(string(key), "0123456789"), unicode.IsUpper(first), unicode.IsLower(first)}
}

// summaryRowFinder looks for a first or last row that states the sum or the count of the others.
type summaryRowFinder struct {
	first, last  amountRow
	styleCounts  map[keyStyle]int64
	nonzeroCount int64
}

type amountRow struct {
	Record
	amount int64
}

func (f *summaryRowFinder) observeRow(record Record, amount int64) {
	if f.last = (amountRow{record, amount}); f.styleCounts == nil {
		f.first, f.styleCounts = f.last, map[keyStyle]int64{}
	}
	f.styleCounts[getKeyStyle(record.Key)]++
	if amount != 0 {
		f.nonzeroCount++
	}
}

// listDoubts is valid after the last row. sum covers all rowCount rows.
func (f *summaryRowFinder) listDoubts(rowCount int64, sum *Sum) (doubts []*LineError) {
	if rowCount < 3 || len(f.styleCounts) != 2 {
		return nil
	}
	for _, row := range []amountRow{f.first, f.last} {
		if f.styleCounts[getKeyStyle(row.Key)] != 1 {
			continue
		}
		statistic := ""
		if doubled := new(big.Int).Lsh(big.NewInt(row.amount), 1); f.nonzeroCount >= 2 && doubled.Cmp(&sum.total) == 0 {
			statistic = "sum"
		} else if row.amount == rowCount-1 {
			statistic = "count"
		} else {
			continue
		}
		doubts = append(doubts, &LineError{row.Line, fmt.Errorf("key %s is unlike the others, and its value is the %s of the other rows; delete a total or trailer row", quoteCell(string(row.Key)), statistic)})
	}
	return doubts
}
