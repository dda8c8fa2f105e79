package importfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

// Source is a file to import. It is read once to validate it and once to write it, so
// that a bad row leaves the cluster untouched.
type Source struct {
	File     *io.SectionReader
	Options  ReadOptions
	Expected Expectations
	Progress bulk.Progress

	blockDigests []uint64 // of the validated content
	// readError ended a pass for another cause than the file's content.
	readError error
}

// ContentError means that a file was read, and is not valid.
type ContentError struct{ error }

func (e ContentError) Unwrap() error { return e.error }

// FileSummary describes a valid file.
type FileSummary struct {
	RowCount int64 `json:"rows"`
	// Sum is the total of the integer values, in stored units.
	Sum string `json:"sum"`
	// AccountCount rows are accounts. SumsByAsset has their part of Sum.
	AccountCount int64             `json:"accounts,omitempty"`
	SumsByAsset  map[string]string `json:"assets,omitempty"`
	// TextCount values are not integers, so Add refuses their keys.
	TextCount int64 `json:"text_values"`
	// IsCompleteExport means that the file has both marks of an export, and only its rows between them, in hash order.
	IsCompleteExport bool `json:"complete_export"`
	// Notes name what was ignored, or may be unintended.
	Notes  []string       `json:"notes,omitempty"`
	Digest bulk.RowDigest `json:"-"`
}

// rowTally accumulates what ValidateRows needs of the rows of one file.
type rowTally struct {
	options             *ReadOptions
	rowCount, textCount int64
	lastLine            int
	sum                 bulk.Sum
	accountCount        int64
	sumsByAsset         bulk.Sums
	assetsByFoldedName  map[string]string
	digest              bulk.RowDigest
	keyHashes           hashSet
	lastKeyHash         uint64
	isUnordered         bool
	summaryRows         summaryRowFinder
	// These are the first of their kind, or nil.
	textError, keyDoubt, assetDoubt *LineError
}

func (t *rowTally) observeRecord(record Record) error {
	t.rowCount++
	t.lastLine = record.Line
	t.digest.AddRow(record.Key, record.buildBulkRecord().Value)
	keyHash := command.HashKey(record.Key)
	t.keyHashes.AddHash(keyHash)
	t.isUnordered = t.isUnordered || keyHash < t.lastKeyHash
	t.lastKeyHash = keyHash
	if t.keyDoubt == nil {
		t.keyDoubt = t.options.findKeyDoubt(record)
	}
	if record.Account != nil {
		t.accountCount++
		t.observeAsset(record)
		t.sumsByAsset.AddAmount(record.Account.Asset, record.Account.Balance)
	}
	amount, isBalance := t.sum.AddValue(record.Value)
	if isBalance {
		t.summaryRows.observeRow(record, amount)
		return nil
	}
	t.textCount++
	if t.textError == nil {
		t.textError = &LineError{record.Line, fmt.Errorf("value %s %w", quoteCell(string(record.Value)), errText)}
	}
	return nil
}

// observeAsset notes an asset that marks a missing value, or is another spelling of an earlier one. Its accounts could never pay the others.
func (t *rowTally) observeAsset(record Record) {
	asset := record.Account.Asset
	if t.sumsByAsset[asset] != nil || t.assetDoubt != nil {
		return
	}
	if t.options.Accounts.Asset == "" && missingAssetPattern.MatchString(asset) {
		t.assetDoubt = &LineError{record.Line, fmt.Errorf("asset %s marks a missing value; correct it, or pass --verbatim if that is the asset's name", quoteCell(asset))}
		return
	}
	folded := strings.ToLower(strings.TrimRight(asset, "._-"))
	if earlier, ok := t.assetsByFoldedName[folded]; ok {
		t.assetDoubt = &LineError{record.Line, fmt.Errorf("asset %s would be another one than %s; correct it, or import each separately", quoteCell(asset), quoteCell(earlier))}
	}
	t.assetsByFoldedName[folded] = asset
}

func (t *rowTally) listRowDoubts() []doubt {
	doubts := t.summaryRows.listDoubts()
	if t.keyDoubt != nil {
		doubts = append(doubts, doubt{t.keyDoubt, false})
	}
	if t.assetDoubt != nil {
		doubts = append(doubts, doubt{t.assetDoubt, false})
	}
	return doubts
}

// ValidateRows checks every row, the control totals in s.Expected, and that no key occurs twice.
// It returns a ContentError for a file that is not valid.
func (s *Source) ValidateRows(ctx context.Context) (FileSummary, error) {
	summary, err := s.summarizeRows(ctx)
	if err != nil && s.readError == nil {
		err = ContentError{err}
	}
	return summary, err
}

func (s *Source) summarizeRows(ctx context.Context) (FileSummary, error) {
	tally := &rowTally{options: &s.Options, sumsByAsset: bulk.Sums{}, assetsByFoldedName: map[string]string{}, summaryRows: summaryRowFinder{acceptedKeys: s.Options.AcceptedKeys}}
	remarks, err := s.visitRecords(ctx, "validating", tally.observeRecord)
	if err != nil {
		return FileSummary{}, err
	}
	summary := FileSummary{
		RowCount: tally.rowCount, Sum: tally.sum.String(), TextCount: tally.textCount, Digest: tally.digest,
		IsCompleteExport: remarks.marks.isComplete() && !tally.isUnordered, Notes: remarks.notes,
	}
	if tally.accountCount > 0 {
		summary.AccountCount = tally.accountCount
		summary.SumsByAsset = map[string]string{}
		for asset, sum := range tally.sumsByAsset {
			summary.SumsByAsset[asset] = sum.String()
		}
	}
	if err := s.checkDoubts(summary, tally, remarks); err != nil {
		return summary, err
	}
	if err := s.Expected.checkSummary(summary); err != nil {
		return summary, err
	}
	if remarks.skippedCount > 0 {
		summary.Notes = append(summary.Notes, fmt.Sprintf("skipped %d rows that match --skip-keys", remarks.skippedCount))
	}
	if summary.RowCount == 0 {
		summary.Notes = append(summary.Notes, "the file has no rows")
	} else if summary.TextCount > 0 {
		summary.Notes = append(summary.Notes, fmt.Sprintf("%d of %d values are text, first on line %d", summary.TextCount, summary.RowCount, tally.textError.Line))
	}
	if repeated, repeatCount := tally.keyHashes.SortHashes(); repeatCount > 0 {
		err = s.findDuplicateKey(ctx, repeated, repeatCount)
	}
	return summary, err
}

// checkDoubts returns the first doubt that no control total settles. A confirmation on a terminal settles none,
// because the totals that it shows come from the file itself.
func (s *Source) checkDoubts(summary FileSummary, tally *rowTally, remarks *fileRemarks) error {
	const confirmation = "%w. If it is right as it stands, %s from the file's source confirms that"
	doubts := remarks.doubts
	if !summary.IsCompleteExport && !s.Options.Verbatim {
		doubts = slices.Concat(doubts, remarks.rowDoubts, tally.listRowDoubts())
	}
	finalIndex := slices.IndexFunc(doubts, func(d doubt) bool { return !d.changesSum })
	switch {
	case remarks.marks.isTruncated() && s.Expected.RowCount == nil:
		return &LineError{max(tally.lastLine, 1), errMissingLastRow}
	case remarks.quoteDoubt != nil && s.Expected.RowCount == nil:
		return fmt.Errorf(confirmation, remarks.quoteDoubt, "--expect-rows with the count")
	case finalIndex >= 0:
		return doubts[finalIndex].LineError
	case tally.textError != nil && !s.Options.AllowsText && !summary.IsCompleteExport:
		return tally.textError
	case len(doubts) > 0 && s.Expected.Sum != summary.Sum:
		return fmt.Errorf(confirmation, doubts[0].LineError, "--expect-sum with the total")
	}
	return nil
}

// findDuplicateKey returns an error for the first repeated key, or nil if the hashes only collided.
func (s *Source) findDuplicateKey(ctx context.Context, repeated *hashSet, repeatCount int) error {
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

// CheckRows returns the first error of check, with its line. ValidateRows must have succeeded.
func (s *Source) CheckRows(ctx context.Context, phase string, check func(Record) error) error {
	_, err := s.visitRecords(ctx, phase, func(record Record) error {
		if err := check(record); err != nil {
			return &LineError{record.Line, err}
		}
		return nil
	})
	return err
}

// ImportRows writes the rows to cluster. ValidateRows must have succeeded.
func (s *Source) ImportRows(ctx context.Context, cluster bulk.Cluster, options bulk.WriteOptions) (bulk.WriteSummary, error) {
	return cluster.WriteRecords(ctx, options, func(write func(bulk.Record) error) error {
		_, err := s.visitRecords(ctx, "importing", func(record Record) error {
			return write(record.buildBulkRecord())
		})
		return err
	})
}

func (s *Source) visitRecords(ctx context.Context, phase string, visit func(Record) error) (*fileRemarks, error) {
	reader := &fileReader{ctx: ctx, source: s, phase: phase}
	remarks, err := readRecords(reader, s.Options, visit)
	// A row that a cancellation or a failed read truncated is not a bad row.
	if ctx.Err() != nil {
		s.readError = context.Cause(ctx)
	} else if reader.err != nil && !errors.Is(reader.err, io.EOF) {
		s.readError = reader.err
	}
	return remarks, cmp.Or(s.readError, err)
}
