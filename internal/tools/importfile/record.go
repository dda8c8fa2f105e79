// Package importfile reads and validates the CSV and JSON Lines files of import, and writes those of export.
package importfile

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

// maxRowBytes exceeds the longest escaped key and value. It bounds the memory that an unclosed quote can take.
const maxRowBytes = 1 << 20

var errInvalidText = errors.New("the row is not valid text in the file's encoding; save the file as UTF-8, or pass its --encoding, such as windows-1252")

// Format is a file format.
type Format string

const (
	FormatCSV       Format = "csv"
	FormatJSONLines Format = "jsonl"
)

// ResolveFormat returns the format called name or, if name is empty, the one that the extension of path implies.
func ResolveFormat(name, path string) (Format, error) {
	switch format := Format(name); {
	case format == FormatCSV || format == FormatJSONLines:
		return format, nil
	case name != "":
		return "", fmt.Errorf("--format is %q, expected csv or jsonl", name)
	case slices.Contains([]string{".jsonl", ".ndjson", ".json"}, strings.ToLower(filepath.Ext(path))):
		return FormatJSONLines, nil
	}
	return FormatCSV, nil
}

// ReadOptions say how a file is read. Only Format is required.
type ReadOptions struct {
	Format Format
	// Encoding names the character encoding of a file without a byte order mark. Default: UTF-8.
	Encoding string
	// KeyColumn and ValueColumn replace the default column or field names.
	KeyColumn, ValueColumn string
	// NoHeader reads a CSV file as two columns, key and value.
	NoHeader bool
	// Verbatim disables the checks for cells that a spreadsheet has altered.
	Verbatim bool
	// AllowsText accepts values that are not integers. Without it, only a complete export can have any.
	AllowsText bool
	Amounts    AmountOptions
	Sign       SignOptions
	Accounts   AccountOptions
	// IgnoredColumns are known not to affect the amounts.
	IgnoredColumns []string
	// Rows that match SkippedKeys are not read. Those that match AcceptedKeys are known to be accounts. Either may be nil.
	SkippedKeys, AcceptedKeys *regexp.Regexp
}

// Validate checks the options that do not depend on the file.
func (o ReadOptions) Validate() error {
	if _, err := o.buildDecoder(); err != nil {
		return err
	}
	if o.Verbatim && (o.Amounts != AmountOptions{} || o.Sign.Column != "") {
		return errors.New("--verbatim excludes --integers, --decimal-separator, --decimal-places and --sign-column")
	}
	if o.AllowsText && (o.Amounts.isRequired() || o.Sign.Column != "") {
		return errors.New("--allow-text excludes --integers, --decimal-separator and --sign-column")
	}
	if o.NoHeader && (o.Format != FormatCSV || o.KeyColumn != "" || o.ValueColumn != "" || o.Sign.Column != "" || o.Accounts.AssetColumn != "") {
		return errors.New("--no-header applies only to CSV, and excludes --key-column, --value-column, --sign-column and --asset-column")
	}
	return errors.Join(o.Amounts.validate(), o.Sign.validate(), o.Accounts.validate())
}

func (o ReadOptions) buildDecoder() (transform.Transformer, error) {
	if o.Encoding == "" {
		return unicode.BOMOverride(transform.Nop), nil
	}
	encoding, err := htmlindex.Get(o.Encoding)
	if err != nil {
		return nil, fmt.Errorf("--encoding is %q, expected a name such as windows-1252 or utf-16le", o.Encoding)
	}
	return unicode.BOMOverride(encoding.NewDecoder()), nil
}

// Record is a row of a file.
type Record struct {
	Key, Value []byte
	Line       int
	// Account is nil for a plain key. Its balance is Value.
	Account *command.Account
	// isEscaped means that export marked the row, so it is meant as it stands.
	isEscaped bool
	// hasLiteralJSONKey means that the key is in a JSON row without escapes, which would show that its characters are intended.
	hasLiteralJSONKey bool
}

// buildBulkRecord returns what an import sends for r.
func (r Record) buildBulkRecord() bulk.Record {
	if r.Account != nil {
		return bulk.Record{Key: r.Key, Value: r.Account.AppendTo(nil), Line: r.Line, IsAccount: true}
	}
	return bulk.Record{Key: r.Key, Value: r.Value, Line: r.Line}
}

// LineError is a problem in one row of a file.
type LineError struct {
	Line  int
	Cause error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }
func (e *LineError) Unwrap() error { return e.Cause }

// doubt is a row with a second plausible reading.
type doubt struct {
	*LineError
	// changesSum is set if that reading has another sum, so that a matching control total excludes it.
	// A scale does not count: the source's total has the same one.
	changesSum bool
}

// fileRemarks are what a reader noticed in a file whose rows it all accepted.
type fileRemarks struct {
	// notes name the parts of the file that were ignored.
	notes  []string
	doubts []doubt
	// rowDoubts do not count for a complete export or with Verbatim, where every row is meant as it stands.
	rowDoubts []doubt
	marks     exportMarks
	// quoteDoubt is a second reading with more rows, which can have the same sum.
	quoteDoubt *LineError
	// skippedCount rows matched ReadOptions.SkippedKeys.
	skippedCount int64
}

// readRecords calls visit with each record of source, which visit may retain, and stops at
// the first error.
func readRecords(source io.Reader, options ReadOptions, visit func(Record) error) (*fileRemarks, error) {
	decoder, err := options.buildDecoder()
	if err != nil {
		return nil, err
	}
	validateAndVisit := func(record Record) error {
		put := command.Command{Kind: command.Put, Key: record.Key, Value: record.Value, RequestID: command.BuildRequestID(0, 0, 0)}
		if err := put.Validate(command.MaxValueBytes); err != nil {
			return &LineError{record.Line, err}
		}
		return visit(record)
	}
	text := transform.NewReader(source, decoder)
	if !options.Verbatim {
		text = transform.NewReader(text, endMarkerRemover{})
	}
	options.Amounts.Required = options.Amounts.Required || options.Sign.Column != ""
	if options.Format == FormatJSONLines {
		return readJSONLines(text, options, validateAndVisit)
	}
	return readCSV(text, options, validateAndVisit)
}
