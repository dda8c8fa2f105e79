package bulk

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
)

// Sum is an exact total of amounts, which can exceed 64 bits. The zero value is 0.
type Sum struct{ total, scratch big.Int }

// AddAmount adds amount to the total.
func (s *Sum) AddAmount(amount int64) { s.total.Add(&s.total, s.scratch.SetInt64(amount)) }

// AddSum adds other to the total.
func (s *Sum) AddSum(other *Sum) { s.total.Add(&s.total, &other.total) }

// AddValue adds value and returns it as amount, if it is an integer in the form that Add accepts.
func (s *Sum) AddValue(value []byte) (amount int64, isInteger bool) {
	if !isCanonicalInteger(string(value)) {
		return 0, false
	}
	amount, _ = strconv.ParseInt(string(value), 10, 64) // checked above
	s.AddAmount(amount)
	return amount, true
}

func (s *Sum) String() string { return s.total.String() }

// Expectations are the control totals of a file, as its source states them. An empty field is not checked.
type Expectations struct {
	RowCount *int64
	// Sum is in stored units, in the form of Sum.String.
	Sum string
}

// ParseSum returns the stored units of a control total. A plain integer is in those units
// already, as import prints it. Any other text is read like an amount in the file.
func (o AmountOptions) ParseSum(text string) (string, error) {
	if total, isInteger := new(big.Int).SetString(strings.TrimSpace(text), 10); isInteger {
		return total.String(), nil
	}
	sum, err := o.parseAmount(text)
	if err != nil {
		return "", fmt.Errorf("--expect-sum %s %w", quoteCell(text), err)
	}
	return sum, nil
}

func (e Expectations) checkSummary(summary FileSummary) error {
	switch {
	case e.RowCount != nil && *e.RowCount != summary.RowCount:
		return fmt.Errorf("the file has %d rows with the sum %s, but --expect-rows is %d", summary.RowCount, summary.Sum, *e.RowCount)
	case e.Sum != "" && e.Sum != summary.Sum:
		return fmt.Errorf("the file has %d rows with the sum %s, but --expect-sum is %s, both in stored units", summary.RowCount, summary.Sum, e.Sum)
	}
	return nil
}
