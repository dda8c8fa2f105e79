package importfile

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"bunting.example/wqkv/internal/core/command"
)

const base64FieldName = "value_base64"

// jsonRowParser uses jsontext because encoding/json silently accepts a repeated
// field and replaces invalid UTF-8, either of which would change a key.
type jsonRowParser struct {
	keySelector, valueSelector columnSelector
	options                    ReadOptions
	decoder                    jsontext.Decoder
	input                      bytes.Buffer
	names                      []string
	fields                     []jsonField
	otherCells                 []namedCell
}

type jsonField struct {
	kind jsontext.Kind
	text string // a string's content, or a number's literal
}

// errSkippedRow is the result of a row that matches ReadOptions.SkippedKeys.
var errSkippedRow = errors.New("the row is skipped")

func readJSONLines(source io.Reader, options ReadOptions, visit func(Record) error) (*fileRemarks, error) {
	parser := &jsonRowParser{options: options}
	parser.keySelector, parser.valueSelector = options.buildSelectors()
	remarks, others := &fileRemarks{}, newOtherColumns(options)
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, readBufferBytes), maxRowBytes)
	line := 1
	for ; scanner.Scan(); line++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		key, value, err := parser.parseRow(scanner.Bytes())
		remarks.marks.observeJSONRow(scanner.Bytes(), countPlainFields(parser.names), err == nil && !isCanonicalInteger(value))
		var account *command.Account
		if err == nil {
			value, account, err = others.readRow(value, parser.otherCells, line)
		}
		if errors.Is(err, errSkippedRow) {
			remarks.skippedCount++
			continue
		} else if err != nil {
			return nil, &LineError{line, err}
		}
		if remarks.rowDoubts == nil {
			if err := parser.checkText(scanner.Bytes(), key, value); err != nil {
				remarks.rowDoubts = []doubt{{&LineError{line, err}, false}}
			}
		}
		if err := visit(Record{Key: []byte(key), Value: []byte(value), Line: line, Account: account, hasLiteralJSONKey: bytes.Contains(scanner.Bytes(), []byte(key))}); err != nil {
			return nil, err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return nil, &LineError{line, fmt.Errorf("the line exceeds %d bytes", maxRowBytes)}
	}
	remarks.noteUnusedColumns(others.listUnusedNames())
	// No default name of the value field states a scale.
	remarks.doubts = append(options.Amounts.listNameDoubts(normalizeName(options.ValueColumn), 1), others.listDoubts()...)
	return remarks, scanner.Err()
}

// countPlainFields returns the number of names that are not those of an account in an export.
func countPlainFields(names []string) (fieldCount int) {
	if !slices.Contains(names, assetColumnName) {
		return len(names)
	}
	for _, name := range names {
		if name != assetColumnName && !slices.Contains(ruleColumnNames, name) {
			fieldCount++
		}
	}
	return fieldCount
}

// checkText returns an error if the key or the value of row is probably not the intended one. A \u escape is taken as intended.
func (p *jsonRowParser) checkText(row []byte, key, value string) error {
	switch label := strings.TrimSpace(key); {
	case isSummaryLabel(label) && !matchesKey(p.options.AcceptedKeys, label):
		return fmt.Errorf("key %s marks a trailer or a total row; %s", quoteCell(key), summaryRowRemedy)
	case (hasHiddenCharacter(key) || strings.ContainsFunc(key, isSpaceLookalike) || strings.ContainsFunc(key, unicode.IsControl)) && bytes.Contains(row, []byte(key)):
		return fmt.Errorf(`key %s contains an invisible character; remove it, write it as a \u escape, or pass --verbatim`, quoteCell(key))
	case hasReplacedText(row, key, value):
		return errInvalidText
	}
	return nil
}

// hasReplacedText reports whether key or value has the character with which a decoder replaces invalid input.
func hasReplacedText(row []byte, key, value string) bool {
	const replacement = string(utf8.RuneError)
	return bytes.Contains(row, []byte(replacement)) && strings.Contains(key+value, replacement)
}

// parseRow also sets p.otherCells.
func (p *jsonRowParser) parseRow(row []byte) (key, value string, err error) {
	if err := p.splitFields(row); err != nil {
		return "", "", fmt.Errorf("expected one complete JSON object per line, in UTF-8 unless --encoding is set: %w", err)
	}
	keyIndex, keyError := p.keySelector.findColumn(p.names)
	valueIndex, valueError := p.valueSelector.findColumn(p.names)
	base64Index := slices.Index(p.names, base64FieldName)
	switch {
	case keyError != nil || valueError != nil:
		return "", "", errors.Join(keyError, valueError)
	case keyIndex < 0:
		return "", "", fmt.Errorf("expected a field named %v", p.keySelector)
	case matchesKey(p.options.SkippedKeys, p.fields[keyIndex].text):
		return "", "", errSkippedRow
	case (valueIndex < 0) == (base64Index < 0):
		return "", "", fmt.Errorf("expected either %s or a field named %v", base64FieldName, p.valueSelector)
	}
	p.otherCells = p.otherCells[:0]
	for index, field := range p.fields {
		if index != keyIndex && index != max(valueIndex, base64Index) && field.kind != 'n' {
			p.otherCells = append(p.otherCells, namedCell{p.names[index], field.text, field.kind})
		}
	}
	keyField, valueField := p.fields[keyIndex], p.fields[max(valueIndex, base64Index)]
	if keyField.kind != '"' && (keyField.kind != '0' || !isDigits(keyField.text)) {
		return "", "", fmt.Errorf("key %s is neither a string nor a number of plain digits", quoteCell(keyField.text))
	}
	if p.options.Encoding != "" && hasReplacedText(row, keyField.text, valueField.text) {
		return "", "", errInvalidText
	}
	value = valueField.text
	switch {
	case valueField.kind != '"' && (valueField.kind != '0' || base64Index >= 0):
		err = errors.New("is neither a string nor an integer")
	case base64Index >= 0:
		var decoded []byte
		if decoded, err = base64.StdEncoding.DecodeString(value); err != nil {
			err = errors.New("is not valid base64")
		}
		value = string(decoded)
	}
	isAmount := valueField.kind == '0' || p.options.Amounts.isRequired() || valueIndex >= 0 && isAmountColumn(p.names[valueIndex]) && !p.options.AllowsText
	if err == nil && isAmount && !p.options.Verbatim {
		value, err = p.options.Amounts.parseField(value, valueField.kind)
	}
	if err != nil {
		return "", "", fmt.Errorf("value %s %w", quoteCell(valueField.text), err)
	}
	return keyField.text, value, nil
}

// parseField is parseAmount for text of a JSON kind, which is zero in a CSV file.
func (o AmountOptions) parseField(text string, kind jsontext.Kind) (string, error) {
	if kind == '0' && o.DecimalSeparator != "" {
		o.DecimalSeparator = "." // a JSON number has no locale
	}
	return o.parseAmount(text)
}

// splitFields sets p.names and p.fields to the members of the object in row.
func (p *jsonRowParser) splitFields(row []byte) error {
	p.input, p.names, p.fields = *bytes.NewBuffer(row), p.names[:0], p.fields[:0]
	p.decoder.Reset(&p.input)
	if token, err := p.decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return fmt.Errorf("the line starts with %s", quoteCell(token.String()))
	}
	for {
		name, err := p.decoder.ReadToken()
		if err != nil {
			return err
		} else if name.Kind() == '}' {
			break
		}
		p.names = append(p.names, normalizeName(name.String()))
		field, err := p.readField()
		if err != nil {
			return err
		}
		p.fields = append(p.fields, field)
	}
	if len(bytes.TrimSpace(row[p.decoder.InputOffset():])) > 0 {
		return errors.New("text follows the object")
	}
	return nil
}

func (p *jsonRowParser) readField() (jsonField, error) {
	kind := p.decoder.PeekKind()
	if kind != '"' {
		literal, err := p.decoder.ReadValue()
		return jsonField{kind, string(literal)}, err
	}
	token, err := p.decoder.ReadToken()
	if err != nil {
		return jsonField{}, err
	}
	return jsonField{kind, token.String()}, nil
}
