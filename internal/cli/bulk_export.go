package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/bulk"
)

type exportResult struct {
	RowCount int64 `json:"rows"`
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write all keys and values to a CSV or JSON Lines file",
		Long: `Write all keys and values to a CSV or JSON Lines file, or to standard output, in hash order.

FILE appears only when it is complete, and is readable only by its owner. An export is not a
snapshot: each key has a value that it held at some time during the export.`,
		Example: `  wqkv export balances.csv --prefix account/
  wqkv export --format jsonl | gzip > all.jsonl.gz`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addBulkFlags(command)
	formatName := addFormatFlag(command)
	prefix := command.Flags().String("prefix", "", "export only the keys that start with this")
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := append(arguments, "-")[0]
		format, err := bulk.ResolveFormat(*formatName, path)
		if err != nil {
			return usageError{err}
		}
		var result exportResult
		exportRows := func(output io.Writer) error {
			progress := newPhaseProgress(command)
			defer progress.endLine()
			if isTerminal(output) {
				progress.output = io.Discard // a bar would garble the rows
			}
			return flags.runOnCluster(command.Context(), func(cluster bulk.Cluster) (err error) {
				result.RowCount, err = cluster.ExportRows(command.Context(), *prefix, format, output, progress.reportProgress)
				return err
			})
		}
		if path == "-" {
			return exportRows(command.OutOrStdout())
		}
		if err := writeExportFile(path, *overwrite, exportRows); err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) { fmt.Fprintf(output, "rows:\t%d\n", result.RowCount) })
	}
	return command
}

// writeExportFile creates path atomically, so that a truncated export is never taken for a whole one.
func writeExportFile(path string, overwrite bool, write func(io.Writer) error) error {
	checkPath := func() error {
		if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file; omit FILE to write to standard output", path)
		} else if err == nil && !overwrite {
			return fmt.Errorf("%s exists; pass --overwrite to replace it", path)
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
	return file.CloseAtomicallyReplace()
}
