package importfile

// An amount with an unquoted comma becomes two cells. If its row also omits an empty last cell, the
// cell count is right, so only a comparison with the other rows shows the shift.

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

var (
	// Both patterns capture what follows the number.
	groupedHalvesPattern = regexp.MustCompile(`^[-+−(\p{Sc} ]*[1-9][0-9]{0,2}(?:,[0-9]{2})*,(?:[0-9]{3}(?:\.[0-9]*)?|[0-9]{2} )([^0-9]*)$`)
	decimalHalvesPattern = regexp.MustCompile(`^[-+−(\p{Sc} ]*[0-9][0-9.'’\pZ]*,[0-9]+(?:\.[0-9]+)?([^0-9]*)$`)
)

// splitFinder looks for an amount that was split at a comma, in the rows of one file.
type splitFinder struct {
	layout  *csvLayout
	amounts AmountOptions

	// The neighbor is the column after the value. valueDoubt is the first row in which the two could be one amount.
	valueDoubt *LineError
	// hasRegularNeighbor means that some row shows such a number to belong in the neighbor.
	hasRegularNeighbor, hasTextNeighbor, hasShortRow bool
	// If the neighbor is the key, these say what follows a possible half: a key such as d2, or a number.
	hasDisplacedKey, hasDisplacedNumber bool
	hasNumericNeighbor                  bool
	// weakDoubt is the first row with a less likely split. It counts only if such splits explain every number in the neighbor.
	weakDoubt                           *LineError
	hasUnexplainedNumber, hasEarlySplit bool
}

// observeRow takes isQuoted, which reports whether the cell at an index was quoted.
func (f *splitFinder) observeRow(cells []string, line int, isQuoted func(index int) bool) {
	valueIndex, neighborIndex := f.layout.valueIndex, f.layout.valueIndex+1
	f.hasShortRow = f.hasShortRow || len(cells) < f.layout.columnCount
	if f.layout.delimiter != ',' || neighborIndex >= len(cells) || !hasContent(cells[neighborIndex]) {
		return
	}
	neighbor, isKey := cells[neighborIndex], neighborIndex == f.layout.keyIndex
	decimalLimit, weakDecimalLimit := 0, 0
	switch f.amounts.DecimalSeparator {
	case ",":
		decimalLimit = max(f.amounts.DecimalPlaces, 2)
	case "":
		weakDecimalLimit = 2
	}
	isSplitAt := func(index, decimalLimit int) bool {
		// After a split, the key is one cell further on.
		hasKey := index > f.layout.keyIndex || f.layout.keyIndex+1 < len(cells) && hasContent(cells[f.layout.keyIndex+1])
		return hasKey && index != f.layout.keyIndex && couldBeSplit(cells[index:], decimalLimit) && !isQuoted(index) && !isQuoted(index+1)
	}
	switch {
	case isSplitAt(valueIndex, decimalLimit) || decimalLimit > 0 && !isKey && isSplitAt(valueIndex, len(neighbor)):
		if f.valueDoubt == nil {
			f.valueDoubt = buildSplitError(cells[valueIndex:], line)
		}
		if isKey {
			next := cells[neighborIndex+1]
			f.hasDisplacedNumber = f.hasDisplacedNumber || isDigits(next)
			f.hasDisplacedKey = f.hasDisplacedKey || isNumberedKey(next) && strings.ContainsFunc(next, unicode.IsLetter)
		}
		return
	case !isDigits(neighbor) && !formattedNumberPattern.MatchString(neighbor):
		f.hasTextNeighbor = true
		return
	}
	f.hasNumericNeighbor, f.hasRegularNeighbor = true, f.hasRegularNeighbor || !isKey || len(neighbor) <= 3
	for index := 0; index <= valueIndex && !f.hasUnexplainedNumber; index++ {
		if isSplitAt(index, decimalLimit) || index == valueIndex && isSplitAt(index, weakDecimalLimit) {
			if f.hasEarlySplit = f.hasEarlySplit || index < valueIndex; f.weakDoubt == nil {
				f.weakDoubt = buildSplitError(cells[index:], line)
			}
			return
		}
	}
	f.hasUnexplainedNumber = true
}

// findDoubt is valid after the last row. It returns nil if no amount seems split.
func (f *splitFinder) findDoubt() (splitDoubt *LineError) {
	isKey := f.layout.valueIndex+1 == f.layout.keyIndex
	if f.hasTextNeighbor || (f.hasShortRow || !f.hasRegularNeighbor) && (!isKey || f.hasDisplacedKey || f.hasDisplacedNumber && f.hasNumericNeighbor) {
		splitDoubt = f.valueDoubt
	}
	if !f.hasUnexplainedNumber && (f.hasShortRow && !isKey || f.hasTextNeighbor && (isKey || f.hasEarlySplit)) {
		splitDoubt = cmp.Or(splitDoubt, f.weakDoubt)
	}
	return splitDoubt
}

func buildSplitError(cells []string, line int) *LineError {
	return &LineError{line, fmt.Errorf("the cells %s and %s could be one amount with an unquoted comma; quote the amount", quoteCell(cells[0]), quoteCell(cells[1]))}
}

// couldBeSplit reports whether cells start with the parts of one amount, with at most decimalLimit significant digits after a decimal comma.
func couldBeSplit(cells []string, decimalLimit int) bool {
	if len(cells) < 2 || cells[1] == "" || !isDigits(cells[1][:1]) {
		return false
	}
	lastIndex := 1
	for lastIndex+1 < len(cells) && len(cells[lastIndex]) == 2 { // Indian grouping, as in 1,23,456
		lastIndex++
	}
	if len(cells[lastIndex]) >= 3 && matchesAmount(groupedHalvesPattern, cells[:lastIndex+1]) {
		return true
	}
	fraction := strings.TrimSuffix(cells[1], strings.TrimLeft(cells[1], "0"+nonzeroDigits))
	return decimalLimit > 0 && len(strings.TrimRight(fraction, "0")) <= decimalLimit && matchesAmount(decimalHalvesPattern, cells[:2])
}

// matchesAmount reports whether the joined cells match pattern, with only signs and currencies after the number.
func matchesAmount(pattern *regexp.Regexp, cells []string) bool {
	groups := pattern.FindStringSubmatch(strings.Join(cells, ","))
	if groups == nil {
		return false
	}
	for word := range strings.FieldsFuncSeq(groups[1], isNoLetter) {
		if !isSignCode(strings.ToLower(word)) && !isCurrency(strings.ToUpper(word)) && !currencyShapePattern.MatchString(word) && !unitWordPattern.MatchString(word) {
			return strings.Contains(strings.TrimSuffix(cells[len(cells)-1], groups[1]), ".") // no address or note starts with 234.00
		}
	}
	return true
}
