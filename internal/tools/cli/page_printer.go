package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// pagePrinter streams a listing, so that one of any size needs the memory of one page.
// Under --json it prints one object: an array, a cursor, and then any other fields.
type pagePrinter struct {
	command   *cobra.Command
	output    *bufio.Writer
	arrayName string
	isJSON    bool
	// isStarted means that the JSON object is open.
	isStarted    bool
	elementCount int
}

func newPagePrinter(command *cobra.Command, arrayName string) *pagePrinter {
	return &pagePrinter{command: command, output: bufio.NewWriter(command.OutOrStdout()), arrayName: arrayName, isJSON: isJSONOutput(command)}
}

// selectPageLimit returns the size of the next page of a listing of limit elements, or of all if limit is 0.
func (p *pagePrinter) selectPageLimit(limit, maxPageLimit int) int {
	if limit == 0 {
		return maxPageLimit
	}
	return min(maxPageLimit, limit-p.elementCount)
}

// isLastPage takes the cursor of the page that was printed last.
func (p *pagePrinter) isLastPage(cursor string, limit int) bool {
	return cursor == "" || limit > 0 && p.elementCount >= limit
}

func (p *pagePrinter) startObject() {
	if p.isJSON && !p.isStarted {
		p.isStarted = true
		fmt.Fprintf(p.output, `{%q:[`, p.arrayName)
	}
}

// printElement prints element under --json, and otherwise calls printText.
func (p *pagePrinter) printElement(element any, printText func()) error {
	p.elementCount++
	if !p.isJSON {
		printText()
		return nil
	}
	p.startObject()
	if p.elementCount > 1 {
		fmt.Fprint(p.output, ",")
	}
	encoded, err := marshalJSON(element)
	fmt.Fprintf(p.output, "%s", encoded)
	return err
}

// printTablePage prints one page of rows, as text in aligned columns. Only the first page has header.
func printTablePage[Row, JSONRow any](p *pagePrinter, header string, rows []Row, buildJSON func(Row) JSONRow, printRow func(io.Writer, Row)) error {
	table := tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)
	if !p.isJSON && p.elementCount == 0 && len(rows) > 0 {
		fmt.Fprintln(table, header)
	}
	for _, row := range rows {
		if err := p.printElement(buildJSON(row), func() { printRow(table, row) }); err != nil {
			return err
		}
	}
	return errors.Join(table.Flush(), p.endPage())
}

func (p *pagePrinter) endPage() error {
	p.startObject()
	return p.output.Flush()
}

// printEnd follows the last endPage. jsonFields is empty, or starts with a comma.
func (p *pagePrinter) printEnd(cursor, jsonFields string) error {
	if p.isJSON {
		fmt.Fprintf(p.output, "],\"cursor\":%q%s}\n", cursor, jsonFields) // a cursor is ASCII
	} else if cursor != "" {
		p.command.PrintErrf("Stopped at --limit %d. Continue with --cursor=%s\n", p.elementCount, cursor)
	}
	return p.output.Flush()
}

// printFailure ends a started JSON object with the cursor of the page that failed and the fields of failure.
func (p *pagePrinter) printFailure(failure error, cursor string) error {
	if !p.isStarted {
		return failure
	}
	report, exitCode := buildJSONError(failure)
	encoded, err := marshalJSON(report)
	if err != nil {
		return err
	}
	fmt.Fprintf(p.output, "],\"cursor\":%q,%s\n", cursor, encoded[len("{"):])
	return printedOutcomeError{errors.Join(failure, p.output.Flush()), exitCode}
}
