package bulk

// An export marks its start and its last row, so that import detects a missing end. The marks are syntax
// without a meaning: other programs read the same rows, and one that rewrites the file drops both marks.
// CSV quotes the last cell of the header and of the last row. JSON Lines has spaces before a closing brace.

import (
	"bytes"
	"errors"
)

const (
	markedExportHeader = `key,value,"` + escapedColumnName + `"`
	jsonStartPadding   = "  "
	jsonEndPadding     = " "
)

var errMissingLastRow = errors.New("the file is a truncated export: it lacks the export's last row; " + truncationRemedy)

// boundaryMarks are counts, because a file can be sorted, or consist of several exports.
type boundaryMarks struct{ startCount, endCount int }

// observeJSONRow counts the mark of row, and reports whether EncodeRows could have written row.
func (m *boundaryMarks) observeJSONRow(row []byte, fieldCount int) (hasExportSyntax bool) {
	if fieldCount != 2 || !bytes.HasPrefix(row, []byte(`{"key":"`)) ||
		!bytes.Contains(row, []byte(`","value":"`)) && !bytes.Contains(row, []byte(`","`+base64FieldName+`":"`)) {
		return false
	}
	switch string(row[bytes.LastIndexByte(row, '"')+1:]) {
	case jsonStartPadding + "}":
		m.startCount++
	case jsonEndPadding + "}":
		m.endCount++
	case "}":
	default:
		return false
	}
	return true
}

// finalQuoteCounter counts the lines that end with a quote in the text written to it.
type finalQuoteCounter struct {
	count         int
	endsWithQuote bool
}

func (c *finalQuoteCounter) Write(text []byte) (int, error) {
	for _, character := range text {
		if c.endsWithQuote && (character == '\n' || character == '\r') {
			c.count++
		}
		c.endsWithQuote = character == '"'
	}
	return len(text), nil
}

// getMarks is valid at the end of a file that has markedExportHeader.
func (c *finalQuoteCounter) getMarks() boundaryMarks {
	marks := boundaryMarks{startCount: 1, endCount: c.count - 1}
	if c.endsWithQuote {
		marks.endCount++
	}
	return marks
}
