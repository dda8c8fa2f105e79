package importfile

// A row is an account if it has an asset. An account is never deleted, so a column makes accounts only under the name that
// export gives it, or by a flag: many files have an unrelated column "asset".

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"bunting.example/wqkv/internal/core/command"
)

const (
	assetColumnName          = "account_asset"
	minBalanceColumnName     = "min_balance"
	maxBalanceColumnName     = "max_balance"
	debitsBlockedColumnName  = "debits_blocked"
	creditsBlockedColumnName = "credits_blocked"
	closedColumnName         = "closed"
)

// ruleColumnNames are in the order of an export. They have a meaning only beside an asset.
var ruleColumnNames = []string{minBalanceColumnName, maxBalanceColumnName, debitsBlockedColumnName, creditsBlockedColumnName, closedColumnName}

// missingAssetPattern adds to missingValuePattern what other programs write for no value, and a failed lookup in a spreadsheet.
var missingAssetPattern = regexp.MustCompile(missingValuePattern.String() + `|^(nil|NaT|undefined|true|false|n\.a\.?)$`)

// AccountOptions make every row an account. At most one field is set.
type AccountOptions struct {
	Asset       string
	AssetColumn string
}

func (o AccountOptions) validate() error {
	if o.Asset == "" {
		return nil
	}
	if o.AssetColumn != "" {
		return errors.New("--asset and --asset-column are mutually exclusive")
	}
	return command.ValidateAsset(o.Asset)
}

// accountColumns reads the accounts of one file.
type accountColumns struct {
	options      AccountOptions
	amounts      AmountOptions
	assetName    string
	ignoredNames []string
	// firstAsset is that of the first account, or empty.
	firstAsset string
}

func newAccountColumns(options ReadOptions, ignoredNames []string) *accountColumns {
	assetName := cmp.Or(normalizeName(options.Accounts.AssetColumn), assetColumnName)
	return &accountColumns{options: options.Accounts, amounts: options.Amounts, assetName: assetName, ignoredNames: ignoredNames}
}

// isUsed reports whether the column called name is read, in a row or a header with or without the column of the asset.
func (c *accountColumns) isUsed(name string, hasAssetColumn bool) bool {
	hasAccounts := c.options != AccountOptions{} || hasAssetColumn && !slices.Contains(c.ignoredNames, c.assetName)
	return hasAccounts && (name == c.assetName || slices.Contains(ruleColumnNames, name)) && !slices.Contains(c.ignoredNames, name)
}

// readAccount returns the account with the balance value, or nil for a plain key. It removes the cells that it has read.
func (c *accountColumns) readAccount(value string, cells []namedCell) (_ *command.Account, otherCells []namedCell, err error) {
	hasAssetColumn := slices.ContainsFunc(cells, func(cell namedCell) bool { return cell.name == c.assetName })
	if !hasAssetColumn && c.options == (AccountOptions{}) {
		return nil, cells, nil
	}
	account := &command.Account{Asset: c.options.Asset, Rules: command.InitialRules}
	var usedNames []string
	otherCells = cells[:0]
	for _, cell := range cells {
		text := strings.TrimSpace(cell.text)
		switch {
		case !c.isUsed(cell.name, hasAssetColumn):
			otherCells = append(otherCells, cell)
		case slices.Contains(usedNames, cell.name):
			return nil, nil, fmt.Errorf("column %q occurs twice", cell.name)
		case text != "":
			usedNames = append(usedNames, cell.name)
			if err := c.readCell(account, cell.name, text, cell.jsonKind); err != nil {
				return nil, nil, fmt.Errorf("column %q: %s %w", cell.name, quoteCell(text), err)
			}
		}
	}
	if account.Asset == "" && c.options.AssetColumn == "" && len(usedNames) == 0 {
		return nil, otherCells, nil
	}
	return account, otherCells, c.completeAccount(account, value)
}

// readCell returns an error that completes the sentence "X ...".
func (c *accountColumns) readCell(account *command.Account, name, text string, kind jsontext.Kind) (err error) {
	rules := &account.Rules
	switch name {
	case c.assetName:
		if kind == 't' || kind == 'f' {
			return errors.New("is a JSON Boolean, expected the name of an asset")
		}
		if c.options.Asset != "" && text != c.options.Asset {
			return fmt.Errorf("differs from --asset %s", c.options.Asset)
		}
		account.Asset = strings.Clone(text)
	case minBalanceColumnName:
		rules.MinBalance, err = c.parseBound(text, kind)
	case maxBalanceColumnName:
		rules.MaxBalance, err = c.parseBound(text, kind)
	case debitsBlockedColumnName:
		rules.DebitsBlocked, err = parseSwitch(text)
	case creditsBlockedColumnName:
		rules.CreditsBlocked, err = parseSwitch(text)
	case closedColumnName:
		rules.Closed, err = parseSwitch(text)
	}
	return err
}

func (c *accountColumns) parseBound(text string, kind jsontext.Kind) (int64, error) {
	if isZeroDash(text) {
		return 0, errors.New("could mean 0 or no bound; write 0, or leave the cell empty")
	}
	canonical, err := c.amounts.parseField(text, kind)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(canonical, 10, 64)
}

// parseSwitch also takes the TRUE and FALSE of a spreadsheet, and 1 and 0.
func parseSwitch(text string) (bool, error) {
	isSet, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("is neither true nor false")
	}
	return isSet, nil
}

// completeAccount sets the balance, and checks the whole account.
func (c *accountColumns) completeAccount(account *command.Account, value string) error {
	balance, isBalance := command.ParseBalance([]byte(value))
	account.Balance = balance
	c.firstAsset = cmp.Or(c.firstAsset, account.Asset)
	switch {
	case account.Asset == "":
		return c.buildMissingAssetError()
	case !isBalance:
		return fmt.Errorf("value %s is not an integer, as the balance of an account must be", quoteCell(value))
	case account.Asset != c.firstAsset && c.amounts.DecimalPlaces > 0:
		return fmt.Errorf("the file has the assets %s and %s, but --decimal-places applies to all rows; import each asset separately", quoteCell(c.firstAsset), quoteCell(account.Asset))
	}
	// The decoder calls an oversized asset malformed.
	if err := command.ValidateAsset(account.Asset); err != nil {
		return err
	}
	_, err := command.DecodeImportedAccount(account.AppendTo(nil))
	return err
}

func (c *accountColumns) buildMissingAssetError() error {
	return fmt.Errorf("column %q is empty or missing, expected the asset of the row's account", c.assetName)
}

// isDroppedRule reports whether an unused cell called name is a rule in a file that has accounts. Only a JSON row can
// have one, because it can omit its asset. It is valid after the last row.
func (c *accountColumns) isDroppedRule(name string) bool {
	return c.firstAsset != "" && slices.Contains(ruleColumnNames, name)
}
