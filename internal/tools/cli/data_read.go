package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/bulk"
)

type jsonEntry struct {
	Key   string `json:"key"`
	Found bool   `json:"found"`
	bulk.JSONValue
	Version uint64 `json:"version"`
	Balance *int64 `json:"balance,omitempty"`
}

func buildJSONEntry(entry client.Entry) jsonEntry {
	result := jsonEntry{Key: entry.Key, Found: entry.Found, Version: entry.Version}
	if entry.Found {
		result.JSONValue = bulk.BuildJSONValue(entry.Value)
	}
	if balance, ok := entry.GetBalance(); ok {
		result.Balance = &balance
	}
	return result
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Read a key's value and version",
		Long:  "Read a key's value and version. The exit code is 3 if the key does not exist.",
		Example: `  wqkv get account/1
  wqkv get account/1 --json
  wqkv get image/1 --raw > image.png`,
		Args: expectArguments("KEY"),
	}
	flags := addClientFlags(command)
	isRaw := command.Flags().Bool("raw", false, "print only the bytes of the value, unescaped")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isRaw && isJSONOutput(command) {
			return newUsageError("--raw and --json are mutually exclusive")
		}
		store, err := flags.openClient(command.Context())
		if err != nil {
			return err
		}
		defer store.Close()
		entry, err := store.Get(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if *isRaw {
			_, err = command.OutOrStdout().Write(entry.Value)
		} else {
			err = printResult(command, buildJSONEntry(entry), func(output io.Writer) {
				if entry.Found {
					fmt.Fprintf(output, "value:\t%s\nversion:\t%d\n", escapeText(string(entry.Value)), entry.Version)
				}
			})
		}
		if err == nil && !entry.Found {
			return rejectionError{fmt.Errorf("key %q not found", entry.Key)}
		}
		return err
	}
	return command
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "List keys, values and versions in hash order",
		Long: "List the keys that start with a prefix, in hash order, as tab-separated key, value and version.\n" +
			"A scan is not a snapshot. If keys may remain after --limit, it prints the --cursor that continues it.",
		Example: `  wqkv scan account/
  wqkv scan --prefix account/ --limit 0 --json`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command)
	var request client.ScanRequest
	command.Flags().StringVar(&request.Prefix, "prefix", "", "the same as the PREFIX argument")
	command.Flags().StringVar(&request.Cursor, "cursor", "", "continue an earlier scan")
	limit := command.Flags().Uint32("limit", 1000, "maximum number of keys; 0 lists all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 1 {
			if command.Flags().Changed("prefix") {
				return newUsageError("the PREFIX argument and --prefix are mutually exclusive")
			}
			request.Prefix = arguments[0]
		}
		store, err := flags.openClient(command.Context())
		if err != nil {
			return err
		}
		defer store.Close()
		return printScan(command, store, request, int(*limit))
	}
	return command
}

func printScan(command *cobra.Command, store *client.Client, request client.ScanRequest, limit int) error {
	printer := newPagePrinter(command, "entries")
	for {
		request.Limit = printer.selectPageLimit(limit, client.MaxScanLimit)
		page, err := store.Scan(command.Context(), request)
		if err != nil {
			return printer.printFailure(err, request.Cursor)
		}
		for _, entry := range page.Entries {
			err := printer.printElement(buildJSONEntry(entry), func() {
				fmt.Fprintf(printer.output, "%s\t%s\t%d\n", escapeText(entry.Key), escapeText(string(entry.Value)), entry.Version)
			})
			if err != nil {
				return err
			}
		}
		if err := printer.endPage(); err != nil {
			return err
		}
		request.Cursor = page.Cursor
		if printer.isLastPage(page.Cursor, limit) {
			return printer.printEnd(page.Cursor, "")
		}
	}
}
