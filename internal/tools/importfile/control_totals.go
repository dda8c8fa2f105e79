package importfile

import (
	"fmt"
	"math/big"
	"strings"
)

// Expectations are the control totals of a file, as its source states them. An empty field is not checked.
type Expectations struct {
	RowCount *int64
	// Sum is in stored units, in the form of bulk.Sum.String.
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

// ConfirmsFile reports whether summary is known to cover all that the source wrote. Any other file could be a
// truncated one, or have a total among its accounts, so an operator must confirm it.
func (e Expectations) ConfirmsFile(summary FileSummary) bool {
	return summary.IsCompleteExport || e.RowCount != nil && e.Sum != ""
}
