package cli

import (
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
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write all keys and values to a CSV or JSON Lines file",
		Long: `Write all keys and values to a CSV or JSON Lines file, or to standard output, in hash order.

FILE appears only when it is complete, and is readable only by its owner. The rows are a
consistent snapshot, taken while clients keep writing. Amounts that are held or in transit are
in no row; --sum includes them.`,
		Example: `  wqkv export balances.csv --prefix account/
  wqkv export --format jsonl | gzip > all.jsonl.gz
  wqkv export --sum`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addSnapshotFlags(command)
	formatName := addFormatFlag(command)
	prefix := command.Flags().String("prefix", "", "export only the keys that start with this")
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	isSum := command.Flags().Bool("sum", false, "print the total of the balances and of the amounts held or in transit; without FILE, print no rows")
	command.MarkFlagsMutuallyExclusive("sum", "no-snapshot")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, path := command.Context(), append(arguments, "-")[0]
		format, err := bulk.ResolveFormat(*formatName, path)
		if err != nil {
			return usageError{err}
		}
		var summary backup.ExportSummary
		progress := newPhaseProgress(command)
		visitRows := func(restarts *backup.SnapshotRestarts, visit func(key, value []byte) error) error {
			defer progress.endLine()
			return flags.runOnSource(command, func(source *backup.Source) (err error) {
				source.Restarts = restarts
				summary, err = source.VisitRows(ctx, *prefix, progress.reportProgress, visit)
				return err
			})
		}
		switch {
		case path != "-":
			err = exportToFile(path, *overwrite, format, visitRows)
		case *isSum:
			restarts := &backup.SnapshotRestarts{}
			err = restarts.RunAttempts(func() error { return visitRows(restarts, func(_, _ []byte) error { return nil }) })
		default:
			if isTerminal(command.OutOrStdout()) {
				progress.output = io.Discard // a bar would garble the rows
			}
			// Rows on standard output cannot be discarded, so this export never restarts.
			err = bulk.EncodeRows(command.OutOrStdout(), format, func(encode func(key, value []byte) error) error { return visitRows(nil, encode) })
		}
		if err != nil {
			return err
		}
		noteConsistency(command, summary.Consistency)
		if !*isSum {
			if summary.Sum != summary.Balances {
				command.PrintErrf("note: the rows omit %s that is held and %s in transit; `wqkv backup` keeps those too\n", summary.Held, summary.InTransit)
			}
			if summary.Totals = nil; path == "-" {
				return nil
			}
		}
		return printResult(command, summary, func(output io.Writer) {
			fmt.Fprintf(output, "rows:\t%d\n", summary.RowCount)
			printTotals(output, summary.Consistency, summary.Totals)
		})
	}
	return command
}

// exportToFile starts a new temporary file after each lost snapshot.
func exportToFile(path string, overwrite bool, format bulk.Format, visitRows func(*backup.SnapshotRestarts, func(key, value []byte) error) error) error {
	restarts := &backup.SnapshotRestarts{}
	return restarts.RunAttempts(func() error {
		return writeExportFile(path, overwrite, func(output io.Writer) error {
			return bulk.EncodeRows(output, format, func(encode func(key, value []byte) error) error { return visitRows(restarts, encode) })
		})
	})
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
