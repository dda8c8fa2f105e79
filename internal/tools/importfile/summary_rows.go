package importfile

// A report's total, subtotal or trailer row has a key and an amount like any account. No list
// of labels is complete, so such a row is also recognized by traits that its key has and the
// other keys lack, by its position, and by its arithmetic.

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

const (
	totalWords   = `(?:grand|sub|net|running|control|hash|batch|file|check)?[- _]?(?:totals?|sum)|totale|totaal|totaux|summe|gesamt(?:summe|betrag)?|zwischensumme|somme|suma|soma|合計|合计|总计|итого`
	trailerWords = `trailer|footer|trl|eof|end of (?:file|report|data)|(?:row|record)[- _]?count|(?:number of|no\.? of) (?:rows|records|accounts)|(?:opening|closing) balance|(?:balance )?(?:carried|brought) forward`
	// labelSuffix is what follows such a word in a label, but not in a name or in a key such as total:2027.
	labelSuffix = `(?:[ _](?:(?:balances?|amounts?|rows?|records?|accounts?|general|général|(?-i:[A-Z]{3}))|(?:of|for) .*))? ?(?:\(.*\))?`

	// maxRareRowCount is the most rows that can share a trait and still be unlike the others.
	maxRareRowCount = 10
	// minAddendCount is the fewest nonzero amounts whose sum is evidence by itself: 100, 200, 300 is none.
	minAddendCount = 3

	summaryRowRemedy = "if it is a total row, delete it or pass --skip-keys; if it is an account, pass --accept-keys (both take a regular expression)"
)

var (
	summaryLabelPattern = regexp.MustCompile(`(?i)^[-=*#<\[ ]*(?:(?:` + totalWords + `|` + trailerWords + `)` + labelSuffix + `|.* (?:sub)?total|(?:count|rows|records|end) ?:|(?-i:COUNT|END))[-=*#>\]:. ]*$`)
	totalWordPattern    = regexp.MustCompile(`(?i)(?:^|[ _-])(?:` + totalWords + `)(?:$|[ _-]|: )`)
	// totalHintPattern has the words that are evidence only together with a matching sum.
	totalHintPattern = regexp.MustCompile(`(?i)(?:^|\PL)(?:all|alle|tous|todos|todas|tutti|overall|combined|consolidated|aggregate|insgesamt|razem|ogółem|yhteensä|summa|totalt|i alt|összesen|celkem|spolu|toplam|ukupno|jumlah|tổng|σύνολο|всего|всього|разом|المجموع|الإجمالي|कुल|รวม)(?:$|\PL)|[合总總総小][计計]|[합총소]계`)
)

// isNumberedKey reports whether key has the usual form, which needs no pattern to tell it from a label.
func isNumberedKey(key string) bool { return isDigits(key[len(key)-1:]) && !strings.Contains(key, " ") }

func isSummaryLabel(key string) bool {
	return key != "" && !isNumberedKey(key) && summaryLabelPattern.MatchString(key)
}

func isNamedLikeTotal(key string) bool {
	return isSummaryLabel(key) || !isNumberedKey(key) && (totalWordPattern.MatchString(key) || totalHintPattern.MatchString(key))
}

// keyTrait is a property that labels tend to have and account keys tend to lack.
type keyTrait int

const (
	traitTotalWord keyTrait = iota
	traitNoDigit
	traitOnlyWords
	traitSpace
	traitCapitalizedWord
	// traitLabel is no digit, together with a space or a capitalized word.
	traitLabel
	traitCount
)

func getKeyTraits(key string) (traits [traitCount]bool) {
	firstWord, _, hasSpace := strings.Cut(key, " ")
	traits[traitTotalWord] = !isNumberedKey(key) && totalWordPattern.MatchString(key)
	traits[traitNoDigit] = !strings.ContainsFunc(key, unicode.IsDigit)
	traits[traitOnlyWords] = !strings.ContainsFunc(key, func(character rune) bool { return character != ' ' && isNoLetter(character) })
	traits[traitSpace] = hasSpace
	traits[traitCapitalizedWord] = !strings.ContainsFunc(firstWord, isNoLetter) && strings.IndexFunc(firstWord, unicode.IsUpper) == 0
	traits[traitLabel] = traits[traitNoDigit] && (hasSpace || traits[traitCapitalizedWord])
	return traits
}

// amountRow is a row whose value is an integer. The zero value is no row.
type amountRow struct {
	Record
	amount int64
}

// runningSum wraps around on overflow, which is harmless since it is only compared for equality.
type runningSum struct{ total, addendCount int64 }

func (s *runningSum) addAmount(amount int64) {
	if amount != 0 {
		s.total, s.addendCount = s.total+amount, s.addendCount+1
	}
}

func (s runningSum) isStatedBy(amount int64) bool {
	return s.addendCount >= minAddendCount && s.total == amount
}

// rowGroup describes the rows that share a trait.
type rowGroup struct {
	rowCount, positiveCount, negativeCount int64
	first, last                            amountRow
	// trailingCount of them end the file, starting with firstTrailing.
	trailingCount int64
	firstTrailing amountRow
	// subtotalCount of them state the sum of the other rows directly before or after them.
	subtotalCount int64
	firstSubtotal amountRow
	// sectionSum covers the rows after last.
	sectionSum int64
}

func (g *rowGroup) addRow(row amountRow) {
	g.closeSection(row)
	if g.rowCount++; g.rowCount == 1 {
		g.first = row
	}
	if g.trailingCount++; g.trailingCount == 1 {
		g.firstTrailing = row
	}
	if row.amount > 0 {
		g.positiveCount++
	} else if row.amount < 0 {
		g.negativeCount++
	}
	g.last = row
}

// closeSection compares the sum of the rows between g.last and next with both.
func (g *rowGroup) closeSection(next amountRow) {
	for _, row := range [...]amountRow{next, g.last} {
		if row.amount != 0 && (row.amount == g.sectionSum || row.amount == -g.sectionSum) {
			if g.subtotalCount++; g.subtotalCount == 1 {
				g.firstSubtotal = row
			}
			break
		}
	}
	g.sectionSum = 0
}

// headedSections reads a file as sections that each start with their own sum.
type headedSections struct {
	// remainder is the part of the current section's sum that its rows have not yet reached.
	remainder, sectionCount, addendCount int64
}

func (s *headedSections) addAmount(amount int64) {
	switch {
	case amount == 0:
	case s.remainder == 0:
		s.remainder, s.sectionCount = amount, s.sectionCount+1
	default:
		s.remainder, s.addendCount = s.remainder-amount, s.addendCount+1
	}
}

// coversFile excludes sections of one row, which any file of equal amounts has.
func (s *headedSections) coversFile() bool {
	return s.remainder == 0 && s.addendCount >= max(minAddendCount, 2*s.sectionCount)
}

// summaryRowFinder looks for rows that could be totals, in constant memory.
type summaryRowFinder struct {
	acceptedKeys *regexp.Regexp

	firstRow, lastRow amountRow
	// largestRow has the amount of the highest magnitude, as a total does wherever a sort has moved it.
	largestRow amountRow
	sections   headedSections
	rowCount   int64
	groups     [traitCount]rowGroup
	// The sums cover all rows so far.
	netSum, positiveSum, negativeSum runningSum
	// statedSum states one of those sums. It is the first such row with a label's key, or else the last row.
	statedSum        amountRow
	isStatedSumLabel bool
}

func (f *summaryRowFinder) observeRow(record Record, amount int64) {
	row, key := amountRow{record, amount}, string(record.Key)
	isAccepted := f.isAccepted(row)
	traits := getKeyTraits(key)
	for trait, hasTrait := range traits {
		if group := &f.groups[trait]; hasTrait && !isAccepted {
			group.addRow(row)
		} else {
			group.sectionSum, group.trailingCount = group.sectionSum+amount, 0
		}
	}
	if !f.isStatedSumLabel {
		f.statedSum = amountRow{}
		if !isAccepted && amount != 0 && (f.netSum.isStatedBy(amount) || f.positiveSum.isStatedBy(amount) || f.negativeSum.isStatedBy(amount)) {
			f.statedSum, f.isStatedSumLabel = row, traits[traitLabel]
		}
	}
	if f.lastRow, f.rowCount = row, f.rowCount+1; f.rowCount == 1 {
		f.firstRow = row
	}
	if max(amount, -amount) > max(f.largestRow.amount, -f.largestRow.amount) {
		f.largestRow = row
	}
	f.sections.addAmount(amount)
	f.netSum.addAmount(amount)
	f.positiveSum.addAmount(max(amount, 0))
	f.negativeSum.addAmount(min(amount, 0))
}

func (f *summaryRowFinder) isAccepted(row amountRow) bool {
	return row.isEscaped || matchesKey(f.acceptedKeys, string(row.Key))
}

// statesSumOfOthers is valid after the last row.
func (f *summaryRowFinder) statesSumOfOthers(row amountRow) bool {
	return row.amount != 0 && f.netSum.total == 2*row.amount && !f.isAccepted(row)
}

// findGrandTotal returns a row in any position that states the sum of all others, or that heads the first of several sections, or the zero value.
func (f *summaryRowFinder) findGrandTotal() amountRow {
	if f.sections.coversFile() && !f.isAccepted(f.firstRow) && f.firstRow.amount != 0 {
		return f.firstRow
	}
	for _, row := range [...]amountRow{f.firstRow, f.lastRow, f.largestRow} {
		if addendCount := f.netSum.addendCount - 1; f.statesSumOfOthers(row) &&
			(addendCount > 1 && isNamedLikeTotal(string(row.Key)) || addendCount >= minAddendCount && !isNumberedKey(string(row.Key))) {
			return row
		}
	}
	return amountRow{}
}

func buildSummaryDoubt(row amountRow, cause string, changesSum bool) doubt {
	return doubt{&LineError{row.Line, fmt.Errorf("key %s %s; %s", quoteCell(string(row.Key)), cause, summaryRowRemedy)}, changesSum}
}

// findSuspect returns a row with the trait that could be a total, and why. The cause is empty if there is none.
func (f *summaryRowFinder) findSuspect(trait keyTrait) (row amountRow, cause string) {
	group := f.groups[trait]
	group.closeSection(amountRow{})
	otherCount := f.rowCount - group.rowCount
	isMinority, isRare := group.rowCount <= otherCount, group.rowCount <= maxRareRowCount
	switch {
	case trait == traitTotalWord && (group.rowCount > 1 || group.trailingCount > 0 || group.subtotalCount > 0):
		return group.first, "is named like a total row"
	case group.rowCount == 0 || otherCount < 2:
	case isMinority && 2*group.subtotalCount >= group.rowCount:
		return group.firstSubtotal, "is unlike the others, and its value is the sum of the other rows of its section"
	case group.rowCount == 1 && group.first.amount == otherCount && (group.trailingCount == 1 || group.first.Line == f.firstRow.Line):
		return group.first, "is unlike the others, and its value is the count of the other rows"
	case isRare && (group.trailingCount == group.rowCount || isMinority && group.trailingCount > 0):
		return group.firstTrailing, "is unlike the others, and is at the end of the file"
	case isMinority && trait == traitLabel && group.rowCount == f.groups[traitNoDigit].rowCount:
		return group.first, "is a label among numbered keys"
	}
	return row, ""
}

// listDoubts is valid after the last row.
func (f *summaryRowFinder) listDoubts() (doubts []doubt) {
	addDoubt := func(row amountRow, cause string, changesSum bool) {
		doubts = append(doubts, buildSummaryDoubt(row, cause, changesSum))
	}
	for trait, group := range f.groups {
		if row, cause := f.findSuspect(keyTrait(trait)); cause != "" {
			// The totals of assets and of liabilities cancel, so a control total cannot reveal them.
			addDoubt(row, cause, max(group.positiveCount, group.negativeCount) == group.rowCount)
		}
	}
	if f.statedSum.amount != 0 {
		addDoubt(f.statedSum, "has a value that is the sum of the other rows above it", f.negativeSum.addendCount == 0 || !f.isStatedSumLabel)
	}
	if row := f.findGrandTotal(); row.amount != 0 {
		addDoubt(row, "has a value that is the sum of the other rows of the file or of its section", true)
	}
	return doubts
}

func matchesKey(pattern *regexp.Regexp, key string) bool {
	return pattern != nil && pattern.MatchString(key)
}

// CompileKeyPattern returns a pattern that matches a whole key against expression.
func CompileKeyPattern(expression string) (*regexp.Regexp, error) {
	if _, err := regexp.Compile(expression); err != nil { // so that the error quotes the user's text
		return nil, err
	}
	return regexp.Compile(`^(?:` + expression + `)$`)
}
