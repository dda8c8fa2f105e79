package bulk

// A column besides the key and the value can change what an amount means: it can hold the
// sign, the other side of a debit and credit pair, or a currency with another minor unit.

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
)

const (
	// maxCategoryCount is the most distinct cells of a column that is not free text.
	maxCategoryCount = 200
	// maxObservedColumns bounds the memory for JSON objects whose field names vary.
	maxObservedColumns = 256
	// maxCategoryBytes is the compared prefix of a cell.
	maxCategoryBytes = 64
)

// The words decide only where the structure cannot: in a short file, beside negative amounts, or among many categories.
var (
	signNamePattern = regexp.MustCompile(`^(.*_)?(sign|side|(dr?|debit)[/_-]?(cr?|credit)|(cr?|credit)[/_-]?(dr?|debit)|(s|soll)[/_-]?(h|haben)|\+/-|negative|overdrawn)(_.*)?$`)
	signCodePattern = regexp.MustCompile(`^([-+−dcsh]|[-+]?1|(dr|cr|db|od)\.?|dbit|crdt|debit|credit|soll|haben)$`)
	signWordPattern = regexp.MustCompile(`^(debit|credit|overdrawn|overdraft|negative|(\w+ )*(liability|liabilities|payable))$`)
)

// columnProfile summarizes one unused column.
type columnProfile struct {
	name      string
	firstLine int
	// positiveCounts counts the rows with a positive amount by nonempty, lower-case cell. Other
	// nonzero amounts add a cell with no count. It is nil beyond maxCategoryCount.
	positiveCounts map[string]int64
	// complementLine is the first row with a zero amount and a nonzero number in this column.
	complementLine int
	// overlapsAmounts is set if a row with a nonzero amount has anything but a zero in this column.
	overlapsAmounts bool
}

// otherColumns applies the sign column, and observes the unused ones.
type otherColumns struct {
	options      ReadOptions
	signName     string
	ignoredNames []string

	profiles                     map[string]*columnProfile
	positiveCount, negativeCount int64
}

func newOtherColumns(options ReadOptions) *otherColumns {
	columns := &otherColumns{options: options, signName: normalizeName(options.Sign.Column), profiles: map[string]*columnProfile{}}
	for _, name := range options.IgnoredColumns {
		columns.ignoredNames = append(columns.ignoredNames, normalizeName(name))
	}
	return columns
}

// namedCell is a cell, or a JSON field, under its normalized name.
type namedCell struct{ name, text string }

// readRow returns the value of the row on line, whose cells besides the key and the value are given.
func (c *otherColumns) readRow(value string, cells []namedCell, line int) (string, error) {
	if c.signName != "" {
		signCell := ""
		if index := slices.IndexFunc(cells, func(cell namedCell) bool { return cell.name == c.signName }); index >= 0 {
			signCell = cells[index].text
		}
		var err error
		if value, err = c.options.Sign.applySign(value, signCell); err != nil {
			return "", err
		}
	}
	if !isCanonicalInteger(value) {
		return value, nil
	} else if value[0] == '-' {
		c.negativeCount++
	} else if value != "0" {
		c.positiveCount++
	}
	for _, cell := range cells {
		if text := strings.TrimSpace(cell.text); text != "" && cell.name != c.signName && !slices.Contains(c.ignoredNames, cell.name) {
			c.observeCell(cell.name, text, value, line)
		}
	}
	return value, nil
}

func (c *otherColumns) observeCell(name, text, amount string, line int) {
	profile := c.profiles[name]
	if profile == nil {
		if len(c.profiles) == maxObservedColumns {
			return
		}
		profile = &columnProfile{name: name, firstLine: line, positiveCounts: map[string]int64{}}
		c.profiles[name] = profile
	}
	if amount == "0" {
		if !profile.overlapsAmounts && profile.complementLine == 0 && strings.ContainsAny(text, "123456789") && formattedNumberPattern.MatchString(text) {
			profile.complementLine = line
		}
		return
	}
	profile.overlapsAmounts = profile.overlapsAmounts || strings.Trim(text, "0.,-–—$€£ ") != ""
	if profile.positiveCounts == nil {
		return
	}
	category := strings.ToLower(text[:min(len(text), maxCategoryBytes)])
	count := profile.positiveCounts[category]
	if amount[0] != '-' {
		count++
	}
	if profile.positiveCounts[category] = count; len(profile.positiveCounts) > maxCategoryCount {
		profile.positiveCounts = nil
	}
}

// listDoubts is valid after the last row.
func (c *otherColumns) listDoubts() (doubts []doubt) {
	for _, name := range slices.Sorted(maps.Keys(c.profiles)) {
		profile := c.profiles[name]
		categories := slices.Sorted(maps.Keys(profile.positiveCounts))
		addDoubt := func(line int, changesSum bool, format string, arguments ...any) {
			cause := fmt.Errorf("the unused column %s %s; if it does not affect the amounts, pass --ignore-column %[1]s", quoteCell(name), fmt.Sprintf(format, arguments...))
			doubts = append(doubts, doubt{&LineError{line, cause}, changesSum})
		}
		examples := categories[:min(len(categories), 5)]
		scales, isCurrency := listCurrencyScales(categories)
		isNamed := looksLikeSign(name, categories)
		switch {
		case profile.complementLine > 0 && !profile.overlapsAmounts:
			addDoubt(profile.complementLine, true, "has amounts only where the value is zero, like one of a debit and a credit column; combine the two into one signed column")
		case isCurrency:
			if len(scales) > 1 && c.options.Amounts.DecimalPlaces > 0 {
				addDoubt(profile.firstLine, false, "has currencies with different minor units (%q), but --decimal-places applies to all rows; import each currency separately", examples)
			}
		case c.signName == "" && c.couldGiveSign(profile, isNamed):
			// A source's control total may be that of the unsigned amounts, so it does not overrule a named sign.
			addDoubt(profile.firstLine, !isNamed, "has the values %q, so it could give the amounts their sign; if it does, pass --sign-column %s with --negative-sign and --positive-sign", examples, quoteCell(name))
		}
	}
	return doubts
}

func looksLikeSign(name string, categories []string) bool {
	isNoCode := func(category string) bool { return !signCodePattern.MatchString(category) }
	hasOnlyCodes := !slices.ContainsFunc(categories, isNoCode) && !slices.Equal(categories, []string{"1"})
	return len(categories) > 0 && (hasOnlyCodes || signNamePattern.MatchString(name) || slices.ContainsFunc(categories, signWordPattern.MatchString))
}

// couldGiveSign reports whether the column could mark some positive amounts as negative.
func (c *otherColumns) couldGiveSign(profile *columnProfile, isNamed bool) bool {
	classCount, emptyCount := int64(0), c.positiveCount // classes of the positive amounts, by cell
	for _, count := range profile.positiveCounts {
		classCount, emptyCount = classCount+min(count, 1), emptyCount-count
	}
	classCount += min(emptyCount, 1)
	if isNamed { // beside signed amounts, a column with one class only repeats their sign
		return classCount > 1 || c.negativeCount == 0
	}
	return c.negativeCount == 0 && len(profile.positiveCounts) <= 2 && classCount > 1 && classCount < c.positiveCount
}

// listCurrencyScales returns the distinct decimal places of categories, if all are ISO 4217 codes.
func listCurrencyScales(categories []string) (scales []int, isCurrency bool) {
	for _, category := range categories {
		unit, err := currency.ParseISO(category)
		if err != nil {
			return nil, false
		}
		if scale, _ := currency.Standard.Rounding(unit); !slices.Contains(scales, scale) {
			scales = append(scales, scale)
		}
	}
	return scales, len(scales) > 0
}
