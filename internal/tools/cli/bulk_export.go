package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
	"bunting.example/wqkv/internal/tools/importfile"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write all keys and values to a CSV or JSON Lines file",
		Long: `Write all keys and values to a CSV or JSON Lines file, or to standard output, in hash order.

FILE appears only when it is complete, and is readable only by its owner. The rows are a
consistent snapshot, taken while clients keep writing. The column "held" has what each key has on
hold or in transit, and an account has its asset and rules. The rows are first copied to a temporary file, beside FILE or in $TMPDIR.
With history on, it prints the cursor from which 'wqkv watch' continues the snapshot: on standard error if there is no FILE.`,
		Example: `  wqkv export balances.csv --prefix account/
  wqkv export --format jsonl | gzip > all.jsonl.gz
  wqkv export --sum`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addSnapshotFlags(command)
	formatName := addFormatFlag(command)
	prefix := command.Flags().String("prefix", "", "export only the keys that start with this")
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	isSum := command.Flags().Bool("sum", false, "print the total of the balances and of the amounts held or in transit, per asset; without FILE, print no rows")
	command.MarkFlagsMutuallyExclusive("sum", "no-snapshot")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, path := command.Context(), append(arguments, "-")[0]
		format, err := importfile.ResolveFormat(*formatName, path)
		if err != nil {
			return usageError{err}
		}
		progress := newPhaseProgress(command)
		flags.reportStall = progress.reportStall
		readRows := func(restarts *backup.SnapshotRestarts, visit, visitAccount backup.RowVisitor) (summary backup.ExportSummary, err error) {
			defer progress.endLine()
			err = flags.runOnSource(command, func(source *backup.Source) (err error) {
				source.Restarts = restarts
				summary, err = source.VisitRowsAndAccounts(ctx, *prefix, progress.reportProgress, visit, visitAccount)
				return err
			})
			return summary, err
		}
		var summary backup.ExportSummary
		switch {
		case path != "-":
			err = writeExportFile(path, *overwrite, func(output io.Writer) (err error) {
				summary, err = exportRows(ctx, output, format, filepath.Dir(path), readRows)
				return err
			})
		case *isSum:
			restarts := &backup.SnapshotRestarts{}
			err = restarts.RunAttempts(func() (err error) {
				skipRow := func(_, _ []byte) error { return nil }
				summary, err = readRows(restarts, skipRow, skipRow)
				return err
			})
		default:
			summary, err = exportRows(ctx, command.OutOrStdout(), format, os.TempDir(), readRows)
		}
		if err != nil {
			return err
		}
		if !*isSum {
			if summary.Held != "0" || summary.InTransit != "0" {
				command.PrintErrf("note: the column \"held\" has %s on hold and %s in transit, which `wqkv import` refuses; `wqkv backup` keeps those too\n", summary.Held, summary.InTransit)
			}
			summary.Totals = nil
		}
		if *isSum || path != "-" {
			err = printResult(command, summary, func(output io.Writer) {
				fmt.Fprintf(output, "rows:\t%d\n", summary.RowCount)
				printTotals(output, summary.Consistency, summary.Totals)
				printCursor(output, summary.Cursor)
			})
		} else {
			printCursor(command.ErrOrStderr(), summary.Cursor)
		}
		return cmp.Or(err, flags.checkConsistency(command, summary.Consistency))
	}
	return command
}

// rowReader is backup.Source.VisitRowsAndAccounts, on a Source with restarts.
type rowReader func(restarts *backup.SnapshotRestarts, visit, visitAccount backup.RowVisitor) (backup.ExportSummary, error)

// exportRows writes nothing to output until it has all rows of one snapshot, in a temporary file in spoolDirectory.
func exportRows(ctx context.Context, output io.Writer, format importfile.Format, spoolDirectory string, readRows rowReader) (summary backup.ExportSummary, err error) {
	var files backup.SpoolFiles
	for _, file := range []**os.File{&files.Rows, &files.Accounts} {
		if *file, err = createSpoolFile(spoolDirectory); err != nil {
			return summary, err
		}
		defer (*file).Close()
	}
	var spool *backup.RowSpool
	restarts := &backup.SnapshotRestarts{}
	err = restarts.RunAttempts(func() (err error) {
		spool, err = backup.SpoolRows(files, func(visit, visitAccount backup.RowVisitor) (backup.ExportSummary, error) {
			return readRows(restarts, visit, visitAccount)
		})
		return err
	})
	if err != nil {
		return summary, err
	}
	err = importfile.EncodeRows(output, format, spool.HasAccounts(), func(encode func(bulk.ExportRow) error) (err error) {
		summary, err = spool.VisitRows(func(row bulk.ExportRow) error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return encode(row)
		})
		return err
	})
	return summary, err
}

// writeExportFile creates path atomically, so that a truncated export is never taken for a whole one.
func writeExportFile(path string, overwrite bool, write func(io.Writer) error) error {
	existsError := fmt.Errorf("%s exists; pass --overwrite to replace it", path)
	checkPath := func() error {
		if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file; omit FILE to write to standard output", path)
		} else if err == nil && !overwrite {
			return existsError
		}
		return nil
	}
	if err := checkPath(); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // at worst a hidden temporary file remains
	if err := write(file); err != nil {
		return err
	}
	if err := checkPath(); err != nil {
		return err
	}
	if overwrite {
		err = file.CloseAtomicallyReplace()
	} else {
		err = publishNewFile(file, path)
	}
	if errors.Is(err, fs.ErrExist) {
		return existsError
	} else if err != nil {
		return err
	}
	return backup.SyncParent(path)
}

// publishNewFile gives file the name path, unless that exists. A rename alone would replace a concurrent export.
func publishNewFile(file *renameio.PendingFile, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	// FAT and many network file systems have no hard links. There an empty file reserves the name until the rename.
	reservation, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(reservation.Close(), file.CloseAtomicallyReplace()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
