package importfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// SignOptions name a column that gives each amount its sign, such as DR/CR. There is no
// default, since a debit is negative on a bank statement and positive in a general ledger.
type SignOptions struct {
	Column string
	// Negative and Positive list the column's values, in any case.
	Negative, Positive []string
}

func (o SignOptions) validate() error {
	if (o.Column == "") != (len(o.Negative) == 0) || (o.Column == "") != (len(o.Positive) == 0) {
		return errors.New("--sign-column, --negative-sign and --positive-sign require each other")
	}
	for _, sign := range o.Negative {
		if containsSign(o.Positive, sign) {
			return fmt.Errorf("%q is both a --negative-sign and a --positive-sign", sign)
		}
	}
	return nil
}

func containsSign(signs []string, cell string) bool {
	return slices.ContainsFunc(signs, func(sign string) bool { return strings.EqualFold(strings.TrimSpace(sign), strings.TrimSpace(cell)) })
}

// applySign returns the canonical amount with the sign that cell gives it.
func (o SignOptions) applySign(amount, cell string) (string, error) {
	switch {
	case amount == "0":
		return amount, nil
	case strings.HasPrefix(amount, "-"):
		return "", fmt.Errorf("the amount is negative and also has the sign %s; with --sign-column, amounts must be unsigned", quoteCell(cell))
	case containsSign(o.Negative, cell):
		return "-" + amount, nil
	case containsSign(o.Positive, cell):
		return amount, nil
	}
	return "", fmt.Errorf("the sign %s is neither a --negative-sign %q nor a --positive-sign %q", quoteCell(cell), o.Negative, o.Positive)
}
