package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/bulk"
)

const (
	tableTimeFormat   = "2006-01-02T15:04:05.000Z"
	changeTableHeader = "TIME\tVERSION\tKIND\tDELTA\tAFTER\tCOUNTERPARTY\tIDENTITY\tMETADATA"
)

type jsonChange struct {
	Key     string            `json:"key"`
	Version uint64            `json:"version"`
	Kind    client.ChangeKind `json:"kind"`
	Delta   int64             `json:"delta"`
	Balance *int64            `json:"balance,omitempty"`
	bulk.JSONValue
	Counterparty string          `json:"counterparty,omitempty"`
	Legs         []jsonChangeLeg `json:"legs,omitempty"`
	jsonIdentity
	Metadata string    `json:"metadata,omitempty"`
	Time     time.Time `json:"time,omitzero"`
}

type jsonChangeLeg struct {
	LegIndex     int    `json:"leg_index"`
	Counterparty string `json:"counterparty"`
	Amount       int64  `json:"amount"`
}

func buildJSONChange(change client.Change) jsonChange {
	result := jsonChange{
		Key:          change.Key,
		Version:      change.Version,
		Kind:         change.Kind,
		Delta:        change.Delta,
		Counterparty: change.Counterparty,
		jsonIdentity: writeIdentity{RequestID: change.RequestID, IdempotencyKey: change.IdempotencyKey}.convertToJSON(),
		Metadata:     change.Metadata,
		Time:         change.Time.UTC(),
	}
	for _, leg := range change.Legs {
		result.Legs = append(result.Legs, jsonChangeLeg(leg))
	}
	if change.HasBalance {
		result.Balance = &change.Balance
	}
	if change.Value != nil {
		result.JSONValue = bulk.BuildJSONValue(change.Value)
	}
	return result
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "List a key's changes, newest first",
		Long: "List a key's changes, newest first. They include every write that was acknowledged before the command, and each\n" +
			"balance is the previous one plus its delta. If changes may remain, it prints the --cursor that continues it.\n" +
			"The exit code is 6 if the setting history_retention is off, or if the cursor has expired.",
		Example: `  wqkv history account/1
  wqkv history account/1 --start-time 2027-01-01T00:00:00Z --end-time 2027-02-01T00:00:00Z --limit 0 --json`,
		Args: expectArguments("KEY"),
	}
	flags := addClientFlags(command)
	var request client.ListChangesRequest
	timeFormats := []string{time.RFC3339}
	command.Flags().StringVar(&request.Cursor, "cursor", "", "continue an earlier listing; pass its --start-time and --end-time again")
	command.Flags().TimeVar(&request.StartTime, "start-time", time.Time{}, timeFormats, "only changes from this RFC 3339 `time` on")
	command.Flags().TimeVar(&request.EndTime, "end-time", time.Time{}, timeFormats, "only changes before this RFC 3339 `time`")
	limit := command.Flags().Uint32("limit", 100, "maximum number of changes; 0 lists all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Key = arguments[0]
		store, err := flags.openClient(command.Context())
		if err != nil {
			return err
		}
		defer store.Close()
		return printHistory(command, store, request, int(*limit))
	}
	return command
}

func printHistory(command *cobra.Command, store *client.Client, request client.ListChangesRequest, limit int) error {
	printer := newPagePrinter(command, "changes")
	for {
		request.Limit = printer.selectPageLimit(limit, client.MaxListChangesLimit)
		page, err := store.ListChanges(command.Context(), request)
		if err != nil {
			return printer.printFailure(err, request.Cursor)
		}
		if err := printTablePage(printer, changeTableHeader, page.Changes, buildJSONChange, printChangeRow); err != nil {
			return err
		}
		request.Cursor = page.Cursor
		if printer.isLastPage(page.Cursor, limit) {
			retainedSince := page.RetainedSince.UTC().Format(time.RFC3339Nano)
			if !printer.isJSON && page.Cursor == "" {
				command.PrintErrf("The history is complete from %s on.\n", retainedSince)
			}
			return printer.printEnd(page.Cursor, fmt.Sprintf(`,"retained_since":%q`, retainedSince))
		}
	}
}

func printChangeRow(output io.Writer, change client.Change) {
	after := ""
	if change.HasBalance {
		after = strconv.FormatInt(change.Balance, 10)
	} else if change.Value != nil {
		after = strconv.Quote(string(change.Value))
	}
	identity := formatIdentityCell(change.RequestID, change.IdempotencyKey)
	fmt.Fprintf(output, "%s\t%d\t%s\t%+d\t%s\t%s\t%s\t%s\n", change.Time.UTC().Format(tableTimeFormat), change.Version,
		escapeText(string(change.Kind)), change.Delta, after, formatCounterparties(change), identity, escapeText(change.Metadata))
}

func formatIdentityCell(id client.RequestID, idempotencyKey string) string {
	if id != (client.RequestID{}) {
		return id.String()
	}
	return escapeText(idempotencyKey)
}

// formatCounterparties gives each of several counterparties its amount.
func formatCounterparties(change client.Change) string {
	if len(change.Legs) < 2 {
		return escapeText(change.Counterparty)
	}
	var cells []string
	for _, leg := range change.Legs {
		cells = append(cells, fmt.Sprintf("%s (%d)", escapeText(leg.Counterparty), leg.Amount))
	}
	return strings.Join(cells, ", ")
}
