package importfile

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/bojanz/currency"
	cldr "golang.org/x/text/currency"
)

var (
	currencyNamePattern = regexp.MustCompile(`^(\pL+_)?(currency|curr?|ccy|währung|waehrung|waers|devise|divisa|moneda|moeda|valuta|waluta|валюта|通貨|币种)(_?(code|id|iso|name|symbol))*$`)
	// currencyShapePattern also matches the codes that ISO 4217 lacks, such as BTC.
	currencyShapePattern = regexp.MustCompile(`^([A-Z]{3,4}|[A-Z]{0,2}\p{Sc})$`)
)

// getMinorUnitDigits returns the decimal places of an upper-case ISO 4217 code, or of a symbol that implies them.
func getMinorUnitDigits(code string) (digitCount uint8, isKnown bool) {
	if code == "€" || code == "$" || code == "£" {
		return 2, true
	}
	return currency.GetDigits(code)
}

// isCurrency reports whether word is an upper-case ISO 4217 code or a currency symbol.
func isCurrency(word string) bool {
	_, isKnown := getMinorUnitDigits(word)
	return isKnown || currencyShapePattern.MatchString(word) && strings.ContainsFunc(word, isNoLetter)
}

// currencyProfile is a column read as currencies.
type currencyProfile struct {
	// hasOnlyCurrencies excludes any other meaning of the column.
	hasOnlyCurrencies bool
	// conflictingCells are currencies whose minor units differ or are unknown. It is empty if one scale fits all rows.
	conflictingCells []string
}

// hasOnlyISOCodes also knows withdrawn codes such as ITL, which getMinorUnitDigits lacks.
func (p *columnProfile) hasOnlyISOCodes() bool {
	for name := range p.categories {
		if _, err := cldr.ParseISO(name); err != nil {
			return false
		}
	}
	return true
}

// profileCurrencies judges a column by its recognized cells, so that an unknown one does not hide the others.
func (p *columnProfile) profileCurrencies() currencyProfile {
	isCertain := currencyNamePattern.MatchString(p.name) || p.hasOnlyISOCodes()
	cellsByDigits := map[uint8]string{}
	var unknownCells []string
	var knownCount, categoryCount int
	var knownRowCount, rowCount int64
	for _, name := range slices.Sorted(maps.Keys(p.categories)) {
		if missingValuePattern.MatchString(name) {
			continue
		}
		category := p.categories[name]
		categoryCount, rowCount = categoryCount+1, rowCount+category.rowCount
		if digitCount, isKnown := getMinorUnitDigits(strings.ToUpper(name)); isKnown {
			cellsByDigits[digitCount] = category.firstCell
			knownCount, knownRowCount = knownCount+1, knownRowCount+category.rowCount
		} else if isCertain || currencyShapePattern.MatchString(category.firstCell) {
			unknownCells = append(unknownCells, category.firstCell)
		}
	}
	// Some names and country codes are currency codes too, such as Bob and CHE.
	isMostlyKnown := 2*knownRowCount > rowCount+p.uncategorizedCount || p.uncategorizedCount == 0 && 2*knownCount >= categoryCount
	profile := currencyProfile{hasOnlyCurrencies: categoryCount > 0 && (p.hasOnlyISOCodes() || knownCount == categoryCount)}
	if !isCertain && !isMostlyKnown && (len(cellsByDigits) < 2 || 2*(knownCount+len(unknownCells)) < categoryCount || p.uncategorizedCount > 0) {
		return profile
	}
	if cells := append(slices.Sorted(maps.Values(cellsByDigits)), unknownCells...); len(cells) > 1 {
		profile.conflictingCells = cells
	}
	return profile
}
