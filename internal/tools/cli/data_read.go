package cli

import (
	"bufio"
	"encoding/json"
	"errors"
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
}

func buildJSONEntry(entry client.Entry) jsonEntry {
	result := jsonEntry{Key: entry.Key, Found: entry.Found, Version: entry.Version}
	if entry.Found {
		result.JSONValue = bulk.BuildJSONValue(entry.Value)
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
		printer := scanPrinter{output: bufio.NewWriter(command.OutOrStdout()), isJSON: isJSONOutput(command)}
		for {
			request.Limit = client.MaxScanLimit
			if *limit > 0 {
				request.Limit = min(request.Limit, int(*limit)-printer.entryCount)
			}
			page, err := store.Scan(command.Context(), request)
			if err != nil {
				return printer.printFailure(err, request.Cursor)
			}
			isLast := page.Cursor == "" || *limit > 0 && printer.entryCount+len(page.Entries) >= int(*limit)
			if err := printer.printPage(page, isLast); err != nil {
				return err
			}
			if isLast {
				if page.Cursor != "" && !printer.isJSON {
					command.PrintErrf("Stopped at --limit %d. Continue with --cursor=%s\n", *limit, page.Cursor)
				}
				return nil
			}
			request.Cursor = page.Cursor
		}
	}
	return command
}

// scanPrinter streams pages, so that a scan of any size needs the memory of one page.
type scanPrinter struct {
	output     *bufio.Writer
	isJSON     bool
	isStarted  bool
	entryCount int
}

func (p *scanPrinter) printPage(page client.ScanPage, isLast bool) error {
	if p.isJSON && !p.isStarted {
		p.isStarted = true
		fmt.Fprint(p.output, `{"entries":[`)
	}
	for _, entry := range page.Entries {
		if p.entryCount++; !p.isJSON {
			fmt.Fprintf(p.output, "%s\t%s\t%d\n", escapeText(entry.Key), escapeText(string(entry.Value)), entry.Version)
			continue
		}
		if p.entryCount > 1 {
			fmt.Fprint(p.output, ",")
		}
		encoded, err := json.Marshal(buildJSONEntry(entry))
		if err != nil {
			return err
		}
		fmt.Fprintf(p.output, "%s", encoded)
	}
	if p.isJSON && isLast {
		fmt.Fprintf(p.output, "],\"cursor\":%q}\n", page.Cursor) // a cursor is ASCII
	}
	return p.output.Flush()
}

// printFailure ends a started JSON object with the cursor of the page that failed and the fields of failure.
func (p *scanPrinter) printFailure(failure error, cursor string) error {
	if !p.isStarted {
		return failure
	}
	report, exitCode := buildJSONError(failure)
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	fmt.Fprintf(p.output, "],\"cursor\":%q,%s\n", cursor, encoded[len("{"):])
	return printedOutcomeError{errors.Join(failure, p.output.Flush()), exitCode}
}
