package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	wqkvcommand "bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
	"bunting.example/wqkv/internal/tools/importfile"
)

type importResult struct {
	importfile.FileSummary
	bulk.WriteSummary
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Write the keys and values of a CSV or JSON Lines file",
		Long: `Write the keys and values of a CSV or JSON Lines file; "-" is standard input.

The whole file is validated first, so a bad row or a duplicate key writes nothing. A key that
exists keeps its value unless --overwrite is set, and one that was or may have been deleted is not
created again; the exit code is then 3. After an interruption, run the same command again: without
--new-run, a repeat undoes no later write.

A file that is not a complete export needs the control totals of its source, as --expect-rows and
--expect-sum: only they reveal a truncated file, a total among the accounts or a wrong digit.
On a terminal, the command shows the file's totals and asks instead.`,
		Example: `  wqkv import balances.csv --expect-rows 40000000 --expect-sum 912345678900
  wqkv import ledger.csv --key-column iban --value-column eur --decimal-separator , --decimal-places 2
  wqkv import report.csv --sign-column dr/cr --negative-sign DR --positive-sign CR --skip-keys 'Total .*'
  zcat export.jsonl.gz | wqkv import - --format jsonl`,
		Args: expectArguments("FILE"),
	}
	flags := addBulkFlags(command)
	flags.addMaxInFlightFlag(command)
	var options importfile.ReadOptions
	formatName := addFormatFlag(command)
	var importOptions bulk.ImportOptions
	// These four are off because each can undo a client's write or deletion; see journal/k10-totals-and-truncated-imports.md.
	command.Flags().BoolVar(&importOptions.Overwrite, "overwrite", false, "replace the values of keys that exist, except those written since the first such run of the same rows")
	command.Flags().BoolVar(&importOptions.CreateAbsent, "create-absent", false, "create missing keys although the cluster cannot tell whether they were deleted before the first such run of the same rows")
	command.Flags().BoolVar(&importOptions.RecreateDeleted, "recreate-deleted", false, "also write keys that were deleted before the first such run of the same rows; implies --create-absent")
	command.Flags().BoolVar(&importOptions.IsNewRun, "new-run", false, "count this --overwrite, --create-absent or --recreate-deleted as the first run of its rows, which undoes later writes")
	expectedRowCount := command.Flags().Int64("expect-rows", 0, "import nothing unless the file has this many rows, the header excluded")
	expectedSum := command.Flags().String("expect-sum", "", "import nothing unless the integer values have this `total`: in stored units, or with decimals as in the file")
	metadata := addMetadataFlag(command)
	isDryRun := command.Flags().Bool("dry-run", false, "validate the file without contacting the cluster")
	command.Flags().StringVar(&options.Encoding, "encoding", "", "character encoding of a file without a byte order mark, such as windows-1252 (default: UTF-8)")
	command.Flags().StringVar(&options.KeyColumn, "key-column", "", "`name` of the key column (default: the one of key, account, account_id and id that the file has)")
	command.Flags().StringVar(&options.ValueColumn, "value-column", "", "`name` of the value column (default: the one of value, balance and amount that the file has)")
	command.Flags().BoolVar(&options.NoHeader, "no-header", false, "the CSV file has no header, and two columns: key and value")
	command.Flags().BoolVar(&options.Verbatim, "verbatim", false, "store cells unchanged, even if they look altered by a spreadsheet")
	command.Flags().BoolVar(&options.AllowsText, "allow-text", false, "store values that are not integers as text; a complete export does not need it")
	command.Flags().BoolVar(&options.Amounts.Required, "integers", false, "read every value as an amount, such as 007 as 7 and a dash as 0; implied by a column named balance or amount")
	command.Flags().StringVar(&options.Amounts.DecimalSeparator, "decimal-separator", "", `"." or ",": read amounts such as 1,234.50 or 1.234,50`)
	command.Flags().IntVar(&options.Amounts.DecimalPlaces, "decimal-places", 0, "convert amounts to minor units: 2 stores 12.34 as 1234")
	command.Flags().StringVar(&options.Sign.Column, "sign-column", "", "`name` of a column that gives each amount its sign, such as DR/CR")
	command.Flags().StringArrayVar(&options.Sign.Negative, "negative-sign", nil, "`value` of the sign column that makes an amount negative; repeatable")
	command.Flags().StringArrayVar(&options.Sign.Positive, "positive-sign", nil, "`value` of the sign column that leaves an amount positive; repeatable, and may be empty")
	command.Flags().StringVar(&options.Accounts.Asset, "asset", "", "make every row an account of this `asset`, for good")
	command.Flags().StringVar(&options.Accounts.AssetColumn, "asset-column", "", "make every row an account of the asset in the column with this `name` (default: only the rows that have an account_asset)")
	command.Flags().StringArrayVar(&options.IgnoredColumns, "ignore-column", nil, "`name` of a column that does not affect the amounts, although it could; repeatable")
	addKeyPatternFlag(command, &options.SkippedKeys, "skip-keys", "skip the rows, such as totals, whose whole key matches this `regexp`; repeatable")
	addKeyPatternFlag(command, &options.AcceptedKeys, "accept-keys", "the rows whose whole key matches this `regexp` are accounts, although they resemble totals, formatted numbers or damaged text; repeatable")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		ctx, path := command.Context(), arguments[0]
		if options.Format, err = importfile.ResolveFormat(*formatName, path); err != nil {
			return usageError{err}
		}
		if err := options.Validate(); err != nil {
			return usageError{err}
		}
		if importOptions.IsNewRun && !importOptions.Overwrite && !importOptions.CreateAbsent && !importOptions.RecreateDeleted {
			return newUsageError("--new-run requires --overwrite, --create-absent or --recreate-deleted")
		}
		if err := wqkvcommand.ValidateMetadata([]byte(*metadata)); err != nil {
			return usageError{err}
		}
		var expected importfile.Expectations
		if command.Flags().Changed("expect-rows") {
			expected.RowCount = expectedRowCount
		}
		if command.Flags().Changed("expect-sum") {
			if expected.Sum, err = options.Amounts.ParseSum(*expectedSum); err != nil {
				return usageError{err}
			}
		}
		file, sizeBytes, err := openImportFile(path, command.InOrStdin())
		if err != nil {
			return err
		}
		defer file.Close()
		progress := newPhaseProgress(command)
		defer progress.endLine()
		flags.reportStall = progress.reportStall
		source := importfile.Source{File: io.NewSectionReader(file, 0, sizeBytes), Options: options, Expected: expected, Progress: progress.reportProgress}
		var result importResult
		if result.FileSummary, err = source.ValidateRows(ctx); err == nil {
			err = checkFileSize(file, sizeBytes)
		}
		if _, ok := errors.AsType[importfile.ContentError](err); ok {
			err = classifiedError{err, connect.NewError(connect.CodeInvalidArgument, nil)}
		}
		if err != nil {
			return fmt.Errorf("%s: %w\nNothing was imported", path, err)
		}
		progress.endLine()
		for _, note := range result.Notes {
			command.PrintErrln("note:", escapeMessage(note))
		}
		isConfirmed := expected.ConfirmsFile(result.FileSummary)
		if *isDryRun {
			if !isConfirmed {
				command.PrintErrln("note:", missingTotalsCause)
			}
			return printResult(command, result.FileSummary, func(output io.Writer) {
				fmt.Fprintf(output, "valid rows:\t%d\nsum:\t%s\n", result.RowCount, result.Sum)
				printImportedAssets(output, result.FileSummary)
			})
		}
		if !isConfirmed {
			if err := confirmTotals(command, result.FileSummary); err != nil {
				return fmt.Errorf("%s: %w\nNothing was imported", path, err)
			}
		}
		importOptions.HasAccounts = result.AccountCount > 0
		err = flags.runOnCluster(ctx, func(cluster bulk.Cluster) error {
			if err := checkImportGrants(command, flags.clientFlags, &source); err != nil {
				return fmt.Errorf("%s: %w\nNothing was imported", path, err)
			}
			plan, err := cluster.BeginImport(ctx, result.Digest, importOptions)
			if _, ok := errors.AsType[bulk.PreconditionError](err); ok {
				err = classifiedError{err, connect.NewError(connect.CodeFailedPrecondition, nil)}
			}
			if err != nil {
				return fmt.Errorf("%w\nNothing was imported", err)
			}
			result.WriteSummary, err = source.ImportRows(ctx, cluster, bulk.WriteOptions{Plan: plan, Metadata: []byte(*metadata), MaxInFlight: int(flags.maxInFlight)})
			if err == nil {
				err = cluster.EndImport(ctx, result.Digest, plan)
			}
			if err != nil {
				remedy := "run the same command to finish it"
				if importOptions.IsNewRun {
					remedy += ", without --new-run, which would undo clients' later writes"
				}
				return fmt.Errorf("the import stopped after writing %d of %d rows; %s: %w", result.WrittenCount, result.RowCount, remedy, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		progress.endLine()
		return printImportResult(command, result, importOptions)
	}
	return command
}

const missingTotalsCause = "the file is not a complete export, so an import needs --expect-rows and --expect-sum, with the totals that its source states"

// confirmTotals asks the operator whether summary has the totals of the file's source.
func confirmTotals(command *cobra.Command, summary importfile.FileSummary) error {
	if !isTerminal(command.InOrStdin()) || !isTerminal(command.ErrOrStderr()) {
		return newUsageError("%s. As read, it has %d rows with the sum %s", missingTotalsCause, summary.RowCount, summary.Sum)
	}
	command.PrintErrf("The file has %d rows with the sum %s, in stored units.\nDoes its source state both totals? [y/N] ", summary.RowCount, summary.Sum)
	answers := make(chan string, 1)
	go func() { // a read of a terminal does not end with the context
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // after a failure, line is no "y"
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-command.Context().Done():
		return context.Cause(command.Context())
	case answer := <-answers:
		if answer != "y" && answer != "yes" {
			return newUsageError("the totals were not confirmed")
		}
		return nil
	}
}

// checkFileSize refuses a file that is still being written, whose first expectedBytes can end within an amount.
func checkFileSize(file *os.File, expectedBytes int64) error {
	info, err := file.Stat()
	if err == nil && info.Size() != expectedBytes {
		return importfile.ErrFileChanged
	}
	return err
}

func addKeyPatternFlag(command *cobra.Command, pattern **regexp.Regexp, name, usage string) {
	var expressions []string
	command.Flags().Func(name, usage, func(expression string) (err error) {
		expressions = append(expressions, expression)
		*pattern, err = importfile.CompileKeyPattern(strings.Join(expressions, "|"))
		return err
	})
}

func addFormatFlag(command *cobra.Command) *string {
	return command.Flags().String("format", "", "csv or jsonl (default: jsonl for .jsonl, .ndjson and .json files, otherwise csv)")
}

func printImportResult(command *cobra.Command, result importResult, options bulk.ImportOptions) error {
	err := printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "rows:\t%d\nsum:\t%s\nwritten:\t%d\nunchanged:\t%d\nconflicts:\t%d\ndeleted:\t%d\nabsent:\t%d\n",
			result.RowCount, result.Sum, result.WrittenCount, result.UnchangedCount, result.ConflictCount, result.DeletedCount, result.AbsentCount)
		if result.AccountCount+result.AccountConflictCount > 0 {
			fmt.Fprintf(output, "account conflicts:\t%d\n", result.AccountConflictCount)
		}
		printImportedAssets(output, result.FileSummary)
	})
	if err != nil || result.ConflictCount+result.DeletedCount+result.AbsentCount+result.AccountConflictCount == 0 {
		return err
	}
	conflictCause := "exist with another value and were not changed; --overwrite replaces them"
	if options.Overwrite {
		conflictCause = "have been written since the first --overwrite of these rows began, and were not changed; --new-run undoes those writes"
	}
	deletedCause := "were deleted during or after an earlier import and were not created again; --recreate-deleted creates them"
	if options.RecreateDeleted {
		deletedCause = "were deleted, possibly after the first --recreate-deleted of these rows, and were not created again; --new-run creates them"
	}
	absentCause := "do not exist and were not created, because the cluster cannot tell whether they were deleted"
	if options.CreateAbsent || options.RecreateDeleted {
		absentCause += " after the first run of these rows began; if they are new, pass --new-run"
	} else {
		absentCause += "; if they are new, pass --create-absent"
	}
	const accountCause = "differ from their rows and were not changed, because an import neither changes an account nor converts a plain key; use payments and `wqkv account`"
	return rejectionError{errors.Join(
		describeSkippedRows(result.ConflictCount, conflictCause, result.FirstConflicts),
		describeSkippedRows(result.DeletedCount, deletedCause, result.FirstDeleted),
		describeSkippedRows(result.AbsentCount, absentCause, result.FirstAbsent),
		describeSkippedRows(result.AccountConflictCount, accountCause, result.FirstAccountConflicts),
	)}
}

func printImportedAssets(output io.Writer, summary importfile.FileSummary) {
	if summary.AccountCount > 0 {
		fmt.Fprintf(output, "accounts:\t%d\n", summary.AccountCount)
	}
	for _, asset := range slices.Sorted(maps.Keys(summary.SumsByAsset)) {
		fmt.Fprintf(output, "sum of %s:\t%s\n", asset, summary.SumsByAsset[asset])
	}
}

// describeSkippedRows returns nil if rowCount is 0.
func describeSkippedRows(rowCount int64, cause string, firstRows []bulk.Conflict) error {
	if rowCount == 0 {
		return nil
	}
	message := fmt.Sprintf("%d keys %s", rowCount, cause)
	for _, row := range firstRows {
		message += fmt.Sprintf("\n  line %d: %q", row.Line, row.Key)
	}
	return errors.New(message)
}

// openImportFile returns a file that can be read twice. A pipe is copied to an unlinked temporary file.
func openImportFile(path string, stdin io.Reader) (_ *os.File, sizeBytes int64, err error) {
	stream := stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, 0, err
		}
		info, err := file.Stat()
		if err == nil && info.Mode().IsRegular() {
			return file, info.Size(), nil
		}
		defer file.Close()
		if err == nil && info.IsDir() {
			return nil, 0, newUsageError("%s is a directory, expected a CSV or JSON Lines file; for a backup, use 'wqkv restore'", path)
		}
		stream = file
	}
	spool, err := createSpoolFile(os.TempDir())
	if err != nil {
		return nil, 0, err
	}
	sizeBytes, err = io.Copy(spool, stream)
	if err != nil {
		return nil, 0, errors.Join(err, spool.Close())
	}
	return spool, sizeBytes, nil
}
