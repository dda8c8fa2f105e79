package importfile

// An unquoted delimiter or a missing cell moves another cell into the value column, and the
// row still parses. These checks compare each row's shape with the header and the other rows.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const minAccountNumberDigits = 5

// shapeChecker checks the data rows of one file, in order.
type shapeChecker struct {
	layout *csvLayout

	// firstLine and firstCellCount describe the first row.
	firstLine, firstCellCount int
	splits                    splitFinder
	quoteDoubt                *LineError
	// hasUnshiftedRow means that some row cannot be a row number followed by the header's columns.
	hasUnshiftedRow bool
	shiftedKeySize  int
}

func newShapeChecker(layout *csvLayout, amounts AmountOptions) *shapeChecker {
	return &shapeChecker{layout: layout, splits: splitFinder{layout: layout, amounts: amounts}}
}

// checkRow returns an error if the cell count of the row on line shows that it is damaged.
func (c *shapeChecker) checkRow(cells []string, line int, isQuoted func(index int) bool) error {
	l := c.layout
	if c.firstLine == 0 {
		c.firstLine, c.firstCellCount = line, len(cells)
	}
	isShort, isLong := len(cells) < l.columnCount, len(cells) > l.paddedColumnCount
	switch {
	case isShort && (len(cells) < 2 || max(l.keyIndex, l.valueIndex) > 1):
		return &LineError{line, fmt.Errorf("the row has %d cells, expected %d; a missing cell could shift the columns", len(cells), l.columnCount)}
	case slices.ContainsFunc(cells[min(l.columnCount, len(cells)):], hasContent):
		return c.buildExtraCellError(line, len(cells))
	// Empty extra cells are harmless if every row has them, or if no column can have taken a part of a cell.
	case l.columnCount == 2:
	case isLong && (len(cells) != c.firstCellCount || l.delimiter == ',' && l.valueIndex+1 != l.keyIndex && !isQuoted(l.valueIndex) && couldBeSplit(cells[l.valueIndex:], maxDecimalPlaces)):
		return c.buildExtraCellError(line, len(cells))
	case c.firstCellCount > l.paddedColumnCount && len(cells) != c.firstCellCount:
		return c.buildExtraCellError(c.firstLine, c.firstCellCount)
	}
	c.observeRowName(cells)
	c.splits.observeRow(cells, line, isQuoted)
	return nil
}

// observeRowName takes a row name that is no number for one only if the keys after it have the equal lengths of account numbers.
func (c *shapeChecker) observeRowName(cells []string) {
	if c.hasUnshiftedRow = c.hasUnshiftedRow || len(cells) != c.layout.paddedColumnCount+1 || !c.layout.resemblesDataRow(cells[1:]); c.hasUnshiftedRow {
		return
	}
	keySize := len(cells[c.layout.keyIndex+1])
	c.shiftedKeySize = cmp.Or(c.shiftedKeySize, keySize)
	c.hasUnshiftedRow = !isDigits(cells[0]) && (keySize != c.shiftedKeySize || keySize < minAccountNumberDigits)
}

func (c *shapeChecker) buildExtraCellError(line, cellCount int) error {
	return &LineError{line, fmt.Errorf("the row has %d cells, expected %d; a cell that contains %q must be quoted", cellCount, c.layout.columnCount, c.layout.delimiter)}
}

// observeLineBreaks notices two stray quotes that make one cell of the rows between them.
func (c *shapeChecker) observeLineBreaks(cells []string, line int) {
	for index, cell := range cells {
		if c.quoteDoubt != nil || !strings.ContainsAny(cell, "\r\n") {
			continue
		}
		// Without the quotes, the cells before this one would start its first line, and those after it would end its last.
		lines := strings.Split(strings.ReplaceAll(cell, "\r", "\n"), "\n")
		splitLine := func(text string) []string { return strings.Split(text, string(c.layout.delimiter)) }
		firstRow, lastRow := slices.Concat(cells[:index], splitLine(lines[0])), slices.Concat(splitLine(lines[len(lines)-1]), cells[index+1:])
		if c.layout.resemblesDataRow(firstRow) && c.layout.resemblesDataRow(lastRow) && (index < max(c.layout.keyIndex, c.layout.valueIndex) || len(firstRow) == len(lastRow)) ||
			slices.ContainsFunc(lines[1:], func(text string) bool { return c.layout.resemblesDataRow(splitLine(text)) }) {
			c.quoteDoubt = &LineError{line, fmt.Errorf("the quoted cell %s spans lines that look like rows; remove the stray quotes", quoteCell(cell))}
		}
	}
}

// listDoubts returns the rows that have a second plausible reading. It is valid after the last row.
func (c *shapeChecker) listDoubts() (doubts []doubt) {
	if cause := c.splits.findDoubt(); cause != nil {
		doubts = append(doubts, doubt{cause, true})
	}
	if c.firstLine > 0 && !c.hasUnshiftedRow {
		cause := errors.New("every row has one cell more than the header, so its first could be a row number or name; name that column, or the last one")
		doubts = append(doubts, doubt{&LineError{c.firstLine, cause}, true})
	}
	return doubts
}

// resemblesDataRow reports whether cells have a key and an amount in the columns of l.
func (l *csvLayout) resemblesDataRow(cells []string) bool {
	if len(cells) <= max(l.keyIndex, l.valueIndex) || !hasContent(cells[l.keyIndex]) {
		return false
	}
	value := strings.TrimSpace(cells[l.valueIndex])
	return formattedNumberPattern.MatchString(value) || isZeroDash(value) && !isZeroDash(cells[l.keyIndex])
}
