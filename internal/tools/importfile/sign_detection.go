package importfile

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// The words decide only where the structure cannot: in a short file, beside negative amounts, or among many categories.
var (
	signNamePattern = regexp.MustCompile(`^(.*_)?(sign|side|(dr?|debit)[/_-]?(cr?|credit)|(cr?|credit)[/_-]?(dr?|debit)|(s|soll)[/_-]?(h|haben)|\+/-|negative|overdrawn)(_.*)?$`)
	signWordPattern = regexp.MustCompile(`^(debit|credit|overdrawn|overdraft|negative|(\w+ )*(liability|liabilities|payable))$`)
)

// signNotation is one way to name the two sides of a ledger, in lower case.
type signNotation struct {
	debitCodes, creditCodes []string
	// requiresBothSides is set if a code alone usually means something else, as a country or a state.
	requiresBothSides bool
}

var signNotations = []signNotation{
	{strings.Fields("dr db od dbt dbit debit debits débit débito debet"), strings.Fields("cr cdt crdt credit credits crédit crédito kredit"), false},
	{strings.Fields("soll debe дебет 借 借方"), strings.Fields("haben haber кредит 贷 貸 贷方 貸方"), false},
	{strings.Fields("- − -1 neg minus"), strings.Fields("+ 1 +1 pos plus"), true},
	{strings.Fields("- − -1"), strings.Fields("+ +1"), false},
	{[]string{"d"}, []string{"c"}, false},
	{[]string{"s"}, []string{"h"}, false},
	{[]string{"d"}, []string{"h", "k"}, true},
	{[]string{"dt"}, []string{"ct"}, true},
	{[]string{"af"}, []string{"bij"}, true},
	{[]string{"wn"}, []string{"ma"}, true},
	{[]string{"dare"}, []string{"avere"}, true},
}

func isSignCode(word string) bool {
	return slices.ContainsFunc(signNotations, func(n signNotation) bool {
		return slices.Contains(n.debitCodes, word) || slices.Contains(n.creditCodes, word)
	})
}

// looksLikeSign judges a column by its name and its recognized cells, so that an irregular cell does not hide the others.
func (p *columnProfile) looksLikeSign() bool {
	names := slices.Collect(maps.Keys(p.categories))
	return len(names) > 0 && p.uncategorizedCount == 0 && (signNamePattern.MatchString(p.name) || slices.ContainsFunc(names, signWordPattern.MatchString)) ||
		slices.ContainsFunc(signNotations, p.usesNotation) || p.mixesNotations()
}

// mixesNotations reports whether the column has several codes of any notation, as a file merged from two sources does,
// and at most a tenth as many other cells.
func (p *columnProfile) mixesNotations() bool {
	var distinctCount, codeCount int64
	otherCount := p.uncategorizedCount
	for name, category := range p.categories {
		switch {
		case name == "1" || name == "-": // beside other cells, a count or a placeholder
			distinctCount++
		case isSignCode(name):
			distinctCount, codeCount = distinctCount+1, codeCount+category.rowCount
		case !missingValuePattern.MatchString(name):
			otherCount += category.rowCount
		}
	}
	return distinctCount > 1 && 10*otherCount <= codeCount
}

func (p *columnProfile) usesNotation(notation signNotation) bool {
	// Another single character suggests grades or counts, so it weighs more than a remark.
	const characterWeight = 5
	var debitCount, creditCount int64
	otherWeight, hasWord := p.uncategorizedCount, false
	for name, category := range p.categories {
		isCharacter := utf8.RuneCountInString(strings.TrimLeft(name, "+-")) <= 1
		switch {
		case slices.Contains(notation.debitCodes, name):
			debitCount, hasWord = debitCount+category.rowCount, hasWord || !isCharacter
		case slices.Contains(notation.creditCodes, name):
			creditCount += category.rowCount
		case missingValuePattern.MatchString(name):
		case isCharacter && name != "?":
			otherWeight += characterWeight * category.rowCount
		default:
			otherWeight += category.rowCount
		}
	}
	switch codeCount := debitCount + creditCount; {
	case debitCount > 0 && creditCount > 0:
		return codeCount >= 2*otherWeight || hasWord && p.uncategorizedCount == 0
	case codeCount == 0 || notation.requiresBothSides:
		return false
	case slices.Contains(notation.debitCodes, "-") && codeCount == p.categories["-"].rowCount: // among other cells, a dash is a placeholder
		return len(p.categories) == 1
	default:
		return otherWeight == 0 || hasWord && codeCount >= 2*otherWeight
	}
}

// couldGiveSign reports whether the column could mark some positive amounts as negative.
func (c *otherColumns) couldGiveSign(profile *columnProfile, isNamed bool) bool {
	classCount, emptyCount := int64(0), c.positiveCount // classes of the positive amounts, by cell
	for _, category := range profile.categories {
		classCount, emptyCount = classCount+min(category.positiveCount, 1), emptyCount-category.positiveCount
	}
	classCount += min(emptyCount, 1)
	if isNamed { // beside signed amounts, a column with one class only repeats their sign
		return classCount > 1 || c.negativeCount == 0
	}
	return c.negativeCount == 0 && (len(profile.categories) <= 2 || profile.hasTwoDominantCategories()) && classCount > 1 && classCount < c.positiveCount
}

// hasTwoDominantCategories reports whether the other cells are fewer placeholders, one outlier, or at most 2% of the second largest category.
func (p *columnProfile) hasTwoDominantCategories() bool {
	var largestCount, secondCount, placeholderCount int64
	rowCount := p.uncategorizedCount
	for name, category := range p.categories {
		if missingValuePattern.MatchString(name) {
			placeholderCount += category.rowCount
			continue
		}
		rowCount += category.rowCount
		largestCount, secondCount = max(largestCount, category.rowCount), max(secondCount, min(largestCount, category.rowCount))
	}
	outlierCount := rowCount - largestCount - secondCount
	return placeholderCount < secondCount && (outlierCount == 1 && secondCount >= 5 || 50*outlierCount <= secondCount)
}

// areOppositeSides reports whether two normalized column names are those of a debit and a credit column.
func areOppositeSides(firstName, secondName string) bool {
	containsCode := func(name string, codes []string) bool {
		return slices.ContainsFunc(strings.FieldsFunc(name, isNoLetter), func(word string) bool { return len(word) > 1 && slices.Contains(codes, word) })
	}
	return slices.ContainsFunc(signNotations, func(n signNotation) bool {
		return containsCode(firstName, n.debitCodes) && containsCode(secondName, n.creditCodes) || containsCode(firstName, n.creditCodes) && containsCode(secondName, n.debitCodes)
	})
}
