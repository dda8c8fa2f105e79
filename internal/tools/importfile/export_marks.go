package importfile

// An export marks its start and its last row, so that import needs no control totals for it. The marks are syntax
// without a meaning: other programs read the same rows, and one that rewrites the file drops both marks.
// CSV quotes the last cell of the header and of the last row. JSON Lines has spaces before a closing brace.

import (
	"bytes"
	"errors"
)

const (
	// heldColumnName is the column in which export states what a key has on hold or in transit.
	heldColumnName = "held"
	// emptyExportHeader is a whole export without rows. It is no prefix of markedExportHeader.
	emptyExportHeader  = `key,value,"` + escapedColumnName + `","` + heldColumnName + `"`
	markedExportHeader = `key,value,` + escapedColumnName + `,"` + heldColumnName + `"`
	// accountExportHeader is markedExportHeader in an export that has accounts.
	accountExportHeader = `key,value,` + escapedColumnName + `,` + assetColumnName + `,` + minBalanceColumnName + `,` + maxBalanceColumnName + `,` +
		debitsBlockedColumnName + `,` + creditsBlockedColumnName + `,` + closedColumnName + `,"` + heldColumnName + `"`
	// version4ExportHeader is markedExportHeader in the exports of commit ef65440.
	version4ExportHeader = `key,value,"` + escapedColumnName + `"`

	// The only row of a file has both paddings.
	jsonStartPadding = "  "
	jsonEndPadding   = " "
	// A row with a text value has jsonTextSeparator, so that an amount that an editor has damaged differs from it.
	jsonAmountSeparator = `","` + heldColumnName + `":"`
	jsonTextSeparator   = `", "` + heldColumnName + `":"`
)

var errMissingLastRow = errors.New("the file is a truncated export: it lacks the export's last row; " +
	"copy it again or, if the part is intended, pass --expect-rows and --expect-sum")

// exportMarks describes how far a file is one that EncodeRows has written.
type exportMarks struct {
	// These are counts, because a file can be sorted, or consist of several exports.
	startCount, endCount int
	// hasForeignRow means that some row is outside the marks, or is not as EncodeRows writes it.
	hasForeignRow bool
}

func (m *exportMarks) isTruncated() bool { return m.startCount > m.endCount }

func (m *exportMarks) isComplete() bool {
	return m.startCount == 1 && m.endCount == 1 && !m.hasForeignRow
}

// observeJSONRow takes a row with fieldCount fields besides those of an account. A row of commit ef65440 has two.
func (m *exportMarks) observeJSONRow(row []byte, fieldCount int, hasText bool) {
	separator := jsonAmountSeparator
	if hasText {
		separator = jsonTextSeparator
	}
	hasExportFields := bytes.HasPrefix(row, []byte(`{"key":"`)) &&
		(bytes.Contains(row, []byte(`","value":"`)) || bytes.Contains(row, []byte(`","`+base64FieldName+`":"`)))
	if !hasExportFields {
		m.hasForeignRow = true
		return
	}
	if fieldCount != 2 && (fieldCount != 3 || !bytes.Contains(row, []byte(separator))) {
		m.hasForeignRow = true
	}
	switch string(row[bytes.LastIndexByte(row, '"')+1:]) {
	case jsonStartPadding + "}":
		m.startCount++
	case jsonEndPadding + "}":
		m.endCount++
	case jsonStartPadding + jsonEndPadding + "}":
		m.startCount++
		m.endCount++
	case "}":
		m.hasForeignRow = m.hasForeignRow || !m.isTruncated()
	default:
		m.hasForeignRow = true
	}
}

// observeCSVFile is called at the end of the file.
func (m *exportMarks) observeCSVFile(header string, hasRows bool, ending lineEndObserver) {
	switch header {
	case emptyExportHeader:
		m.startCount, m.endCount = 1, 1
		m.hasForeignRow = hasRows
	case markedExportHeader, accountExportHeader, version4ExportHeader:
		m.startCount = 1
		m.endCount = ending.finalQuoteCount - 1
		if ending.endsWithQuote && !ending.endsLine {
			m.endCount++
		}
		m.hasForeignRow = m.hasForeignRow || !ending.endsWithQuote
	}
}

// lineEndObserver notes how the lines of the text written to it end.
type lineEndObserver struct {
	// finalQuoteCount lines have a quote before their line ending.
	finalQuoteCount int
	// endsWithQuote describes the last line that is not empty, and endsLine says whether it has a line ending.
	endsWithQuote, endsLine bool
}

func (o *lineEndObserver) Write(text []byte) (int, error) {
	for _, character := range text {
		isLineEnding := character == '\n' || character == '\r'
		if !isLineEnding {
			o.endsWithQuote = character == '"'
		} else if o.endsWithQuote && !o.endsLine {
			o.finalQuoteCount++
		}
		o.endsLine = isLineEnding
	}
	return len(text), nil
}
