package bulk

// An unquoted delimiter or a missing cell moves another cell into the value column, and the
// row still parses. These checks compare each row's shape with the header and the other rows.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	groupedHalvesPattern = regexp.MustCompile(`^ *[-+−(]?[1-9][0-9]{0,2},[0-9]{2,3}(\.[0-9]+)?\)? *$`)
	decimalHalvesPattern = regexp.MustCompile(`^ *[-+−(]?[0-9.]+,[0-9]+\)? *$`)
)

// shapeChecker checks the data rows of one file, in order.
type shapeChecker struct {
	layout  *csvLayout
	amounts AmountOptions

	// firstLine and firstCellCount describe the first row.
	firstLine, firstCellCount int
	// firstShortLine is the first row that lacks a cell, and lastLine the last row.
	firstShortLine, lastLine int
	// splitDoubt is the first row whose value and next cell could be the halves of one amount.
	splitDoubt *LineError
	// The column after the value is numeric if some row has a number there that is no such half,
	// and no row has text there or lacks a cell.
	hasNumericNeighbor, hasIrregularNeighbor bool
	quoteDoubt                               *LineError
}

// checkRow returns an error if the cell count of the row on line shows that it is damaged.
func (c *shapeChecker) checkRow(cells []string, line int, isValueQuoted bool) error {
	l := c.layout
	if c.firstLine == 0 {
		c.firstLine, c.firstCellCount = line, len(cells)
	}
	isShort, isLong := len(cells) < l.columnCount, len(cells) > l.paddedColumnCount
	if c.lastLine = line; isShort && c.firstShortLine == 0 {
		c.firstShortLine = line
	}
	switch {
	case isShort && (len(cells) < 2 || max(l.keyIndex, l.valueIndex) > 1):
		return &LineError{line, fmt.Errorf("the row has %d cells, expected %d; a missing cell could shift the columns", len(cells), l.columnCount)}
	case slices.ContainsFunc(cells[min(l.columnCount, len(cells)):], hasContent):
		return c.buildExtraCellError(line, len(cells))
	// Empty extra cells are harmless if every row has them, or if no column can have taken a part of a cell.
	case l.columnCount == 2:
	case isLong && (len(cells) != c.firstCellCount || !isValueQuoted && c.couldBeSplit(cells, decimalHalvesPattern)):
		return c.buildExtraCellError(line, len(cells))
	case c.firstCellCount > l.paddedColumnCount && len(cells) != c.firstCellCount:
		return c.buildExtraCellError(c.firstLine, c.firstCellCount)
	}
	c.observeNeighbor(cells, line, isValueQuoted)
	c.observeLineBreaks(cells, line)
	return nil
}

func (c *shapeChecker) buildExtraCellError(line, cellCount int) error {
	return &LineError{line, fmt.Errorf("the row has %d cells, expected %d; a cell that contains %q must be quoted", cellCount, c.layout.columnCount, c.layout.delimiter)}
}

// couldBeSplit reports whether the value and the next cell form a grouped amount, or match otherPattern.
func (c *shapeChecker) couldBeSplit(cells []string, otherPattern *regexp.Regexp) bool {
	index := c.layout.valueIndex
	if c.layout.delimiter != ',' || index+1 >= len(cells) || index+1 == c.layout.keyIndex || !isDigits(cells[index+1][:min(len(cells[index+1]), 1)]) {
		return false
	}
	joined := cells[index] + "," + cells[index+1]
	return len(cells[index+1]) >= 3 && groupedHalvesPattern.MatchString(joined) || otherPattern != nil && otherPattern.MatchString(joined)
}

func (c *shapeChecker) observeNeighbor(cells []string, line int, isValueQuoted bool) {
	var otherPattern *regexp.Regexp
	if c.amounts.DecimalSeparator == "," {
		otherPattern = decimalHalvesPattern
	}
	switch index := c.layout.valueIndex + 1; {
	case len(cells) < c.layout.columnCount:
		c.hasIrregularNeighbor = true
	case index >= len(cells) || !hasContent(cells[index]):
	case !isValueQuoted && c.couldBeSplit(cells, otherPattern):
		if c.splitDoubt == nil {
			c.splitDoubt = &LineError{line, fmt.Errorf("the cells %s and %s could be one amount with an unquoted comma; quote the amount", quoteCell(cells[index-1]), quoteCell(cells[index]))}
		}
	case !c.hasIrregularNeighbor && (isDigits(cells[index]) || formattedNumberPattern.MatchString(cells[index])):
		c.hasNumericNeighbor = true
	default:
		c.hasIrregularNeighbor = true
	}
}

// observeLineBreaks notices two stray quotes that make one cell of the rows between them.
func (c *shapeChecker) observeLineBreaks(cells []string, line int) {
	for _, cell := range cells {
		_, rest, _ := strings.Cut(cell, "\n")
		for text := range strings.Lines(rest) {
			if c.quoteDoubt == nil && c.layout.resemblesDataRow(strings.Split(text, string(c.layout.delimiter))) {
				c.quoteDoubt = &LineError{line, fmt.Errorf("a quoted cell contains the line %s, which looks like a row; remove the stray quotes", quoteCell(strings.TrimSpace(text)))}
			}
		}
	}
}

// listDoubts returns the rows that have a second plausible reading. It is valid after the last row.
func (c *shapeChecker) listDoubts() (doubts []doubt) {
	if c.splitDoubt != nil && (c.hasIrregularNeighbor || !c.hasNumericNeighbor) {
		doubts = append(doubts, doubt{c.splitDoubt, true})
	}
	if c.quoteDoubt != nil {
		doubts = append(doubts, doubt{c.quoteDoubt, true})
	}
	if c.firstShortLine == c.lastLine && c.lastLine != c.firstLine && c.layout.columnCount > 2 {
		doubts = append(doubts, doubt{&LineError{c.lastLine, errors.New("only the last row lacks cells, so the file could be truncated")}, true})
	}
	return doubts
}

// resemblesDataRow reports whether cells have a key and an amount in the columns of l.
func (l *csvLayout) resemblesDataRow(cells []string) bool {
	return len(cells) > max(l.keyIndex, l.valueIndex) && hasContent(cells[l.keyIndex]) && formattedNumberPattern.MatchString(strings.TrimSpace(cells[l.valueIndex]))
}
