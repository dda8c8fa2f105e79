package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

// Source is a file to import. It is read once to validate it and once to write it, so
// that a bad row leaves the cluster untouched.
type Source struct {
	File     *io.SectionReader
	Options  ReadOptions
	Expected Expectations
	Progress Progress

	blockDigests []uint64 // of the validated content
}

// FileSummary describes a valid file.
type FileSummary struct {
	RowCount int64 `json:"rows"`
	// Sum is the total of the integer values, in stored units.
	Sum string `json:"sum"`
	// TextCount values are not integers, so Add refuses their keys.
	TextCount int64 `json:"text_values"`
	// Notes name what was ignored, or may be unintended.
	Notes []string `json:"notes,omitempty"`
}

// ValidateRows checks every row, the control totals, and that no key occurs twice.
func (s *Source) ValidateRows(ctx context.Context) (summary FileSummary, err error) {
	var (
		keyHashes      HashSet
		hashOrder      hashOrderChecker
		sum            Sum
		summaryRows    = summaryRowFinder{acceptedKeys: s.Options.AcceptedKeys}
		firstTextLine  int
		mistypedAmount *LineError
		keyDoubt       *LineError
		remarks        *fileRemarks
	)
	remarks, err = s.visitRecords(ctx, "validating", func(record Record) error {
		summary.RowCount++
		keyHash := command.HashKey(record.Key)
		keyHashes.AddHash(keyHash)
		hashOrder.observeKeyHash(keyHash, record.Line)
		if keyDoubt == nil {
			keyDoubt = s.Options.findKeyDoubt(record)
		}
		if amount, isInteger := sum.AddValue(record.Value); isInteger {
			summaryRows.observeRow(record, amount)
		} else {
			summary.TextCount, firstTextLine = summary.TextCount+1, cmp.Or(firstTextLine, record.Line)
			if mistypedAmount == nil && !record.isEscaped && resemblesAmount(record.Value) {
				mistypedAmount = &LineError{record.Line, fmt.Errorf("value %s looks like an amount, but is text among integers; correct it", quoteCell(string(record.Value)))}
			}
		}
		return nil
	})
	if err != nil {
		return summary, err
	}
	summary.Notes, summary.Sum = remarks.notes, sum.String()
	doubts, rowDoubts := remarks.doubts, slices.Concat(remarks.rowDoubts, summaryRows.listDoubts())
	if mistypedAmount != nil && 2*summary.TextCount <= summary.RowCount {
		rowDoubts = append(rowDoubts, doubt{mistypedAmount, true})
	}
	if keyDoubt != nil {
		rowDoubts = append(rowDoubts, doubt{keyDoubt, false})
	}
	isExport := remarks.hasExportSyntax && !hashOrder.isUnordered
	if s.Expected.RowCount == nil { // the missing rows can have the sum 0
		if err := hashOrder.checkCompleteness(remarks); err != nil {
			return summary, err
		}
	}
	switch {
	case s.Options.Verbatim || len(rowDoubts) == 0:
	case isExport:
		doubts = append(doubts, summaryRows.listExportDoubts()...)
		summary.Notes = append(summary.Notes, fmt.Sprintf("the file has the form of an export; unless it is an unedited one, check %v", rowDoubts[0].LineError))
	default:
		doubts = append(doubts, rowDoubts...)
	}
	if remarks.quoteDoubt != nil && s.Expected.RowCount == nil {
		return summary, fmt.Errorf("%w. If it is right as it stands, --expect-rows with the count from the file's source confirms that", remarks.quoteDoubt)
	}
	if index := slices.IndexFunc(doubts, func(d doubt) bool { return !d.changesSum }); index >= 0 {
		return summary, doubts[index].LineError
	} else if len(doubts) > 0 && s.Expected.Sum != summary.Sum {
		return summary, fmt.Errorf("%w. If it is right as it stands, --expect-sum with the total from the file's source confirms that", doubts[0].LineError)
	}
	if remarks.skippedCount > 0 {
		summary.Notes = append(summary.Notes, fmt.Sprintf("skipped %d rows that match --skip-keys", remarks.skippedCount))
	}
	if err := s.Expected.checkSummary(summary); err != nil {
		return summary, err
	}
	if summary.RowCount == 0 {
		summary.Notes = append(summary.Notes, "the file has no rows")
	} else if summary.TextCount > 0 {
		summary.Notes = append(summary.Notes, fmt.Sprintf("%d of %d values are text, not integers, first on line %d; --integers refuses them", summary.TextCount, summary.RowCount, firstTextLine))
	}
	if repeated, repeatCount := keyHashes.SortHashes(); repeatCount > 0 {
		err = s.findDuplicateKey(ctx, repeated, repeatCount)
	}
	return summary, err
}

// findDuplicateKey returns an error for the first repeated key, or nil if the hashes only collided.
func (s *Source) findDuplicateKey(ctx context.Context, repeated *HashSet, repeatCount int) error {
	firstLines := map[string]int{}
	_, err := s.visitRecords(ctx, "finding duplicates", func(record Record) error {
		if !repeated.ContainsHash(command.HashKey(record.Key)) {
			return nil
		}
		if firstLine, found := firstLines[string(record.Key)]; found {
			return &LineError{record.Line, fmt.Errorf("key %s is a duplicate of line %d; keep one row per key (duplicate rows: %d)", quoteCell(string(record.Key)), firstLine, repeatCount)}
		}
		firstLines[string(record.Key)] = record.Line
		return nil
	})
	return err
}

// ImportRows writes the rows to cluster. ValidateRows must have succeeded.
func (s *Source) ImportRows(ctx context.Context, cluster Cluster, options WriteOptions) (WriteSummary, error) {
	return cluster.WriteRecords(ctx, options, func(write func(Record) error) error {
		_, err := s.visitRecords(ctx, "importing", write)
		return err
	})
}

func (s *Source) visitRecords(ctx context.Context, phase string, visit func(Record) error) (*fileRemarks, error) {
	reader := &fileReader{ctx: ctx, source: s, phase: phase}
	remarks, err := readRecords(reader, s.Options, visit)
	// A row that a cancellation or a failed read truncated is not a bad row.
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if reader.err != nil && !errors.Is(reader.err, io.EOF) {
		err = reader.err
	}
	return remarks, err
}
