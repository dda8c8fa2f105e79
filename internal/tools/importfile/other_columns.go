package importfile

// A column besides the key and the value can change what an amount means: it can hold the
// sign, the other side of a debit and credit pair, or a currency with another minor unit.

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// maxCategoryCount is the most distinct cells of a column that is not free text.
	maxCategoryCount = 200
	// maxObservedColumns bounds the memory for JSON objects whose field names vary.
	maxObservedColumns = 256
	// maxCategoryBytes is the compared prefix of a cell.
	maxCategoryBytes = 64
	maxExampleCount  = 5
	nonzeroDigits    = "123456789"
)

// unitNamePattern matches the name of a column whose cells can state a scale.
var unitNamePattern = regexp.MustCompile(`^(units?|scale|denomination|multiplier|factor|faktor|einheit|unité|unidad)$`)

// factorPattern matches a scale that could also be the code of a business unit.
var factorPattern = regexp.MustCompile(`^(k|mm?|1([.,'’\pZ]?000)+)$`)

// cellCategory counts the rows with a nonzero amount and an equal cell in one column.
type cellCategory struct {
	firstCell               string
	rowCount, positiveCount int64
}

// columnProfile summarizes one unused column.
type columnProfile struct {
	name      string
	firstLine int
	// categories is indexed by nonempty, lower-case cell. Beyond maxCategoryCount, other cells add to uncategorizedCount.
	categories         map[string]cellCategory
	uncategorizedCount int64
	// zeroRowCells has up to maxCategoryCount cells of the rows with a zero amount, indexed like categories.
	// They say nothing about signs or scales, but such a row becomes an account like any other.
	zeroRowCells map[string]string
	// complementCount rows have a zero amount and a nonzero number in this column, first on complementLine.
	complementCount int64
	complementLine  int
}

// otherColumns applies the sign column, reads those of accounts, and observes the unused ones.
type otherColumns struct {
	options      ReadOptions
	signName     string
	ignoredNames []string
	accounts     *accountColumns

	profiles                     map[string]*columnProfile
	positiveCount, negativeCount int64
}

func newOtherColumns(options ReadOptions) *otherColumns {
	columns := &otherColumns{options: options, signName: normalizeName(options.Sign.Column), profiles: map[string]*columnProfile{}}
	for _, name := range options.IgnoredColumns {
		columns.ignoredNames = append(columns.ignoredNames, normalizeName(name))
	}
	columns.accounts = newAccountColumns(options, columns.ignoredNames)
	return columns
}

// namedCell is a cell, or a JSON field, under its normalized name.
type namedCell struct {
	name, text string
	// jsonKind is zero in a CSV file.
	jsonKind jsontext.Kind
}

// readRow returns the value and the account of the row on line, whose cells besides the key and the value are given. It modifies cells.
func (c *otherColumns) readRow(value string, cells []namedCell, line int) (string, *command.Account, error) {
	if err := c.checkHeldAmount(cells); err != nil {
		return "", nil, err
	}
	if c.signName != "" {
		signCell := ""
		if index := slices.IndexFunc(cells, func(cell namedCell) bool { return cell.name == c.signName }); index >= 0 {
			signCell = cells[index].text
		}
		var err error
		if value, err = c.options.Sign.applySign(value, signCell); err != nil {
			return "", nil, err
		}
	}
	account, cells, err := c.accounts.readAccount(value, cells)
	if err != nil || !isCanonicalInteger(value) {
		return value, nil, err
	} else if value[0] == '-' {
		c.negativeCount++
	} else if value != "0" {
		c.positiveCount++
	}
	for _, cell := range cells {
		if text := strings.TrimSpace(cell.text); text != "" && cell.name != c.signName && cell.name != heldColumnName && !slices.Contains(c.ignoredNames, cell.name) {
			c.observeCell(cell.name, text, value, line)
		}
	}
	return value, account, nil
}

// checkHeldAmount refuses a row whose value lacks a part of the key's money. An import cannot recreate a hold or a transfer.
func (c *otherColumns) checkHeldAmount(cells []namedCell) error {
	for _, cell := range cells {
		if cell.name != heldColumnName || !hasContent(cell.text) || slices.Contains(c.ignoredNames, heldColumnName) {
			continue
		}
		if amount, err := c.options.Amounts.parseField(cell.text, cell.jsonKind); err != nil || amount != "0" {
			return fmt.Errorf("column %q is %s, expected 0: an import would lose money that is held or in transit. Use backup and restore, "+
				"or export again once it has settled; --ignore-column %[1]s imports the value alone", heldColumnName, quoteCell(cell.text))
		}
	}
	return nil
}

func (c *otherColumns) observeCell(name, text, amount string, line int) {
	profile := c.profiles[name]
	if profile == nil {
		if len(c.profiles) == maxObservedColumns {
			return
		}
		profile = &columnProfile{name: name, firstLine: line, categories: map[string]cellCategory{}, zeroRowCells: map[string]string{}}
		c.profiles[name] = profile
	}
	if amount == "0" && strings.ContainsAny(text, nonzeroDigits) && formattedNumberPattern.MatchString(text) {
		profile.complementCount, profile.complementLine = profile.complementCount+1, cmp.Or(profile.complementLine, line)
	}
	text = text[:min(len(text), maxCategoryBytes)]
	categoryName := strings.TrimSuffix(strings.ToLower(text), ".")
	if amount == "0" {
		if profile.zeroRowCells[categoryName] == "" && len(profile.zeroRowCells) < maxCategoryCount {
			profile.zeroRowCells[strings.Clone(categoryName)] = strings.Clone(text)
		}
		return
	}
	category, exists := profile.categories[categoryName]
	if !exists && len(profile.categories) == maxCategoryCount {
		profile.uncategorizedCount++
		return
	} else if !exists {
		category.firstCell = strings.Clone(text)
	}
	if category.rowCount++; amount[0] != '-' {
		category.positiveCount++
	}
	profile.categories[categoryName] = category
}

// complementsAmounts reports whether the column has amounts where the value is zero, and in at most a tenth as many other rows.
func (p *columnProfile) complementsAmounts(nonzeroCount int64) bool {
	overlapCount := p.uncategorizedCount
	for _, category := range p.categories {
		cell := category.firstCell
		isZero := strings.Trim(cell, "0.,-–—$€£ ") == "" || !strings.ContainsAny(cell, nonzeroDigits) && formattedNumberPattern.MatchString(cell)
		if !isZero && !missingValuePattern.MatchString(cell) {
			overlapCount += category.rowCount
		}
	}
	return p.complementCount > 0 && 10*overlapCount <= min(p.complementCount, nonzeroCount)
}

// listCurrencies returns the sorted categories of all rows, also of those with a zero amount, if the column has currencies or assets.
func (p *columnProfile) listCurrencies() []string {
	allRows := columnProfile{name: p.name, categories: maps.Clone(p.categories)}
	for name, cell := range p.zeroRowCells {
		allRows.categories[name] = cmp.Or(p.categories[name], cellCategory{firstCell: cell})
	}
	isNamed := p.name == "asset" || currencyNamePattern.MatchString(p.name)
	if !isNamed && !p.profileCurrencies().hasOnlyCurrencies && !allRows.profileCurrencies().hasOnlyCurrencies {
		return nil
	}
	return slices.Sorted(maps.Keys(allRows.categories))
}

// findScale returns the scale that a unit or currency column states, or "".
func (p *columnProfile) findScale(amounts AmountOptions) (scale string) {
	if unitNamePattern.MatchString(p.name) || currencyNamePattern.MatchString(p.name) {
		for name, category := range p.categories {
			if len(p.categories) == 1 && factorPattern.MatchString(name) {
				return category.firstCell
			}
			scale = max(scale, amounts.findScale(category.firstCell)) // the same one in any order
		}
	}
	return scale
}

// listCaptionDoubts finds a header cell that states a scale and has no column below it. It is valid after the last row.
func (c *otherColumns) listCaptionDoubts(layout *csvLayout) (doubts []doubt) {
	for _, column := range layout.otherColumns {
		if scale := c.options.Amounts.findScale(column.name); scale != "" && c.profiles[column.name] == nil && !slices.Contains(c.ignoredNames, column.name) {
			cause := fmt.Errorf("the header has %q, so the amounts could be in another unit; export them in full, or pass --ignore-column %s", scale, quoteCell(column.name))
			doubts = append(doubts, doubt{&LineError{layout.dataLine, cause}, false})
		}
	}
	return doubts
}

// listUnusedNames returns the columns that had an unused cell beside an integer. It is valid after the last row.
func (c *otherColumns) listUnusedNames() []string { return slices.Sorted(maps.Keys(c.profiles)) }

// noteUnusedColumns lets the user notice a misspelled name.
func (r *fileRemarks) noteUnusedColumns(names []string) {
	var quotedNames []string
	for _, name := range names {
		quotedNames = append(quotedNames, quoteCell(name))
	}
	if len(quotedNames) > 0 {
		r.notes = append(r.notes, "ignored the columns "+strings.Join(quotedNames, ", "))
	}
}

// listDoubts is valid after the last row.
func (c *otherColumns) listDoubts() (doubts []doubt) {
	for _, name := range c.listUnusedNames() {
		profile := c.profiles[name]
		if c.accounts.isDroppedRule(name) {
			doubts = append(doubts, doubt{&LineError{profile.firstLine, c.accounts.buildMissingAssetError()}, false})
			continue
		}
		categories := slices.Sorted(maps.Keys(profile.categories))
		addDoubt := func(line int, changesSum bool, format string, arguments ...any) {
			cause := fmt.Errorf("the unused column %s %s; if it does not affect the amounts, pass --ignore-column %[1]s", quoteCell(name), fmt.Sprintf(format, arguments...))
			doubts = append(doubts, doubt{&LineError{line, cause}, changesSum})
		}
		asset := c.options.Accounts.Asset
		statedAssets := profile.listCurrencies()
		examples := categories[:min(len(categories), maxExampleCount)]
		currencies, scale, isNamed := profile.profileCurrencies(), profile.findScale(c.options.Amounts), profile.looksLikeSign()
		hasAmounts := profile.complementCount > 0 || strings.ContainsAny(strings.Join(categories, ""), nonzeroDigits)
		switch { // A trial balance states the total of one side, so no sum overrules the first two.
		case profile.complementsAmounts(c.positiveCount + c.negativeCount):
			addDoubt(profile.complementLine, false, "has amounts where the value is zero, like one of a debit and a credit column; combine the two into one signed column")
		case hasAmounts && areOppositeSides(normalizeName(c.options.ValueColumn), name):
			addDoubt(profile.firstLine, false, "and the value column are a debit and a credit column; combine the two into one signed column")
		case scale != "":
			addDoubt(profile.firstLine, false, "has %q, so the amounts could be in another unit; export them in full", scale)
		case len(currencies.conflictingCells) > 0 && c.options.Amounts.DecimalPlaces > 0:
			addDoubt(profile.firstLine, false, "has currencies with unknown or different minor units (%q), but --decimal-places applies to all rows; import each currency separately",
				currencies.conflictingCells[:min(len(currencies.conflictingCells), maxExampleCount)])
		case asset != "" && statedAssets != nil && !slices.Equal(statedAssets, []string{strings.ToLower(asset)}):
			addDoubt(profile.firstLine, false, "has the values %q, but --asset gives every row the asset %s; pass --asset-column %s instead",
				statedAssets[:min(len(statedAssets), maxExampleCount)], asset, quoteCell(name))
		case currencies.hasOnlyCurrencies:
		case c.signName == "" && c.couldGiveSign(profile, isNamed):
			// A source's control total may be that of the unsigned amounts, so it does not overrule a named sign.
			addDoubt(profile.firstLine, !isNamed, "has the values %q, so it could give the amounts their sign; if it does, pass --sign-column %s with --negative-sign and --positive-sign", examples, quoteCell(name))
		}
	}
	return doubts
}
