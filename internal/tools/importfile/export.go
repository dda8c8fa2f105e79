package importfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

// byteOrderMark keeps Excel from reading UTF-8 in the system's legacy encoding.
const byteOrderMark = "\ufeff"

// EncodeRows writes a file of the rows that produce passes to encode. hasAccounts must be set if any is an account.
func EncodeRows(output io.Writer, format Format, hasAccounts bool, produce func(encode func(bulk.ExportRow) error) error) error {
	w := rowWriter{output: bufio.NewWriterSize(output, 256<<10), format: format, csvHeader: markedExportHeader}
	if hasAccounts {
		w.csvHeader = accountExportHeader
	}
	jsonEncoder, csvEncoder := json.NewEncoder(&w.pendingRow), csv.NewWriter(&w.pendingRow)
	jsonEncoder.SetEscapeHTML(false)
	err := produce(func(row bulk.ExportRow) error {
		if err := w.writePendingRow(false); err != nil {
			return err
		}
		w.pendingHeld = row.Held
		w.hasPendingText = !isCanonicalInteger(string(row.Value))
		if format == FormatJSONLines {
			return jsonEncoder.Encode(jsonRow{string(row.Key), bulk.BuildJSONValue(row.Value), buildAccountFields(row.Account)})
		}
		cells := buildCSVRow(string(row.Key), string(row.Value))
		if hasAccounts {
			cells = buildAccountFields(row.Account).appendCells(cells)
		}
		return csvEncoder.WriteAll([][]string{cells})
	})
	if err != nil {
		return err
	}
	if format == FormatCSV && w.pendingRow.Len() == 0 {
		_, err = w.output.WriteString(byteOrderMark + emptyExportHeader + "\n")
	} else {
		err = w.writePendingRow(true)
	}
	if err != nil {
		return err
	}
	return w.output.Flush()
}

// rowWriter adds the held amount and the marks. It keeps each row until it is known whether another follows.
type rowWriter struct {
	output    *bufio.Writer
	format    Format
	csvHeader string
	// pendingRow is a complete row without the held amount, or is empty.
	pendingRow     bytes.Buffer
	pendingHeld    string
	hasPendingText bool
	hasStarted     bool
}

func (w *rowWriter) writePendingRow(isLast bool) error {
	if w.pendingRow.Len() == 0 {
		return nil
	}
	complete := w.completeCSVRow
	if w.format == FormatJSONLines {
		complete = w.completeJSONRow
	}
	_, err := w.output.Write(complete(isLast))
	w.pendingRow.Reset()
	w.hasStarted = true
	return err
}

func (w *rowWriter) completeCSVRow(isLast bool) []byte {
	row := bytes.TrimSuffix(w.pendingRow.Bytes(), []byte("\n"))
	if !w.hasStarted {
		row = append([]byte(byteOrderMark+w.csvHeader+"\n"), row...)
	}
	if isLast {
		return fmt.Appendf(row, ",\"%s\"\n", w.pendingHeld)
	}
	return append(append(append(row, ','), w.pendingHeld...), '\n')
}

func (w *rowWriter) completeJSONRow(isLast bool) []byte {
	separator, padding := jsonAmountSeparator, ""
	if w.hasPendingText {
		separator = jsonTextSeparator
	}
	if !w.hasStarted {
		padding += jsonStartPadding
	}
	if isLast {
		padding += jsonEndPadding
	}
	return fmt.Appendf(bytes.TrimSuffix(bulk.EscapeJSON(w.pendingRow.Bytes()), []byte("\"}\n")), "%s%s\"%s}\n", separator, w.pendingHeld, padding)
}

// jsonRow holds an amount as a string, which parsers with floating-point numbers keep exact.
type jsonRow struct {
	Key string `json:"key"`
	bulk.JSONValue
	*accountFields
}

// accountFields ends with a string that is never omitted, as completeJSONRow requires.
type accountFields struct {
	Asset          string `json:"account_asset"`
	DebitsBlocked  bool   `json:"debits_blocked"`
	CreditsBlocked bool   `json:"credits_blocked"`
	Closed         bool   `json:"closed"`
	MaxBalance     string `json:"max_balance,omitempty"`
	MinBalance     string `json:"min_balance"`
}

// buildAccountFields returns nil for nil.
func buildAccountFields(account *command.Account) *accountFields {
	if account == nil {
		return nil
	}
	rules := account.Rules
	fields := &accountFields{
		Asset: account.Asset, MinBalance: strconv.FormatInt(rules.MinBalance, 10),
		DebitsBlocked: rules.DebitsBlocked, CreditsBlocked: rules.CreditsBlocked, Closed: rules.Closed,
	}
	if rules.MaxBalance != command.NoMaxBalance {
		fields.MaxBalance = strconv.FormatInt(rules.MaxBalance, 10)
	}
	return fields
}

// appendCells appends empty cells for nil.
func (f *accountFields) appendCells(cells []string) []string {
	if f == nil {
		return append(cells, make([]string, 1+len(ruleColumnNames))...)
	}
	return append(cells, f.Asset, f.MinBalance, f.MaxBalance, strconv.FormatBool(f.DebitsBlocked), strconv.FormatBool(f.CreditsBlocked), strconv.FormatBool(f.Closed))
}

func buildCSVRow(key, value string) []string {
	switch isKeyPlain, isValuePlain := isPlainKey(key), isPlainValue(value); {
	case isKeyPlain && isValuePlain:
		return []string{key, value, ""}
	case isKeyPlain:
		return []string{key, escapeCell(value), "value"}
	case isValuePlain:
		return []string{escapeCell(key), value, "key"}
	}
	return []string{escapeCell(key), escapeCell(value), "both"}
}
