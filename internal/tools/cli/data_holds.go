package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
)

const holdTableHeader = "FROM\tIDENTITY\tAMOUNT\tTO\tEXPIRES\tMETADATA"

type jsonLeg struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

type jsonHold struct {
	From string `json:"from"`
	jsonIdentity
	Amount           int64     `json:"amount"`
	Legs             []jsonLeg `json:"legs"`
	ExpiresAt        time.Time `json:"expires_at,omitzero"`
	Metadata         string    `json:"metadata,omitempty"`
	IsDeferredRefund bool      `json:"deferred_refund"`
}

func buildJSONHold(hold client.OpenHold) jsonHold {
	result := jsonHold{
		From: hold.From, jsonIdentity: writeIdentity{RequestID: hold.RequestID, IdempotencyKey: hold.IdempotencyKey}.convertToJSON(),
		Amount: hold.Amount, Legs: []jsonLeg{}, ExpiresAt: hold.ExpiresAt.UTC(), Metadata: hold.Metadata, IsDeferredRefund: hold.IsDeferredRefund,
	}
	for _, leg := range hold.Legs {
		result.Legs = append(result.Legs, jsonLeg(leg))
	}
	return result
}

func newHoldsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "holds KEY",
		Short: "List the open holds of a paying key",
		Long: "List the open holds of an account or a plain key. AMOUNT is what each keeps of this key's money. FROM and IDENTITY\n" +
			"name it for capture and void. If holds may remain after --limit, it prints the --cursor that continues it.",
		Example: `  wqkv holds account/1 --limit 0 --json`,
		Args:    expectArguments("KEY"),
	}
	flags := addClientFlags(command)
	var request client.ListHoldsRequest
	command.Flags().StringVar(&request.Cursor, "cursor", "", "continue an earlier listing")
	limit := command.Flags().Uint32("limit", 100, "maximum number of holds; 0 lists all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Key = arguments[0]
		store, err := flags.openClient(command.Context())
		if err != nil {
			return err
		}
		defer store.Close()
		printer := newPagePrinter(command, "holds")
		for {
			request.Limit = printer.selectPageLimit(int(*limit), client.MaxListHoldsLimit)
			page, err := store.ListHolds(command.Context(), request)
			if err != nil {
				return printer.printFailure(err, request.Cursor)
			}
			if err := printTablePage(printer, holdTableHeader, page.Holds, buildJSONHold, printHoldRow); err != nil {
				return err
			}
			request.Cursor = page.Cursor
			if printer.isLastPage(page.Cursor, int(*limit)) {
				return printer.printEnd(page.Cursor, "")
			}
		}
	}
	return command
}

func printHoldRow(output io.Writer, hold client.OpenHold) {
	var payees []string
	for _, leg := range hold.Legs {
		payees = append(payees, escapeText(leg.To))
	}
	expiry := ""
	if hold.IsDeferredRefund {
		expiry = "deferred refund"
	} else if !hold.ExpiresAt.IsZero() {
		expiry = hold.ExpiresAt.UTC().Format(tableTimeFormat)
	}
	fmt.Fprintf(output, "%s\t%s\t%d\t%s\t%s\t%s\n", escapeText(hold.From), formatIdentityCell(hold.RequestID, hold.IdempotencyKey),
		hold.Amount, strings.Join(payees, " "), expiry, escapeText(hold.Metadata))
}
