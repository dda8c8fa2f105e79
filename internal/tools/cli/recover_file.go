package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

func newDropFileCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drop-file NAME",
		Short: "Give up an archive file that has no good copy",
		Long: `While no replica can read an archive file, its shard refuses the keyed writes that may be resends of those in
the file. 'wqkv status' names such files. This command gives one up, and its writes then count as forgotten:
their resends are refused as expired. The cluster permanently requires first_sent_at from then on.
A history file is needed only by statements, the feed and backups. Its drop also deletes the shard's older history.

It refuses while a node has a good copy, or does not answer and is not being drained, removed or replaced.
Without --confirm it only describes the drop, and exits with code 6.`,
		Example: `  wqkv recover drop-file 9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08 --confirm`,
		Args:    cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	isConfirmed := command.Flags().Bool("confirm", false, "drop the file")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &wqkvv1.DropArchiveFileRequest{Name: strings.ToValidUTF8(arguments[0], "\ufffd"), Confirm: *isConfirmed}
		response, err := callAdmin(command.Context(), flags, wqkvv1connect.AdminClient.DropArchiveFile, request)
		if err != nil {
			return err
		}
		err = printResult(command, response, func(output io.Writer) {
			state := "The file has no good copy. After a drop,"
			if response.Dropped {
				state = "The file is dropped. From now on,"
			}
			if response.IsHistory {
				fmt.Fprintf(output, "%s shard %d lacks the %d changes of this history file and of all older ones, which are from before %s.\n",
					state, response.Shard, response.RecordCount, response.SentBefore.AsTime().Format(time.RFC3339))
				fmt.Fprintln(output, "Statements show that in retained_since, and the feed refuses their cursors.")
				return
			}
			fmt.Fprintf(output, "%s its %d outcomes of shard %d count as forgotten:\n", state, response.RecordCount, response.Shard)
			fmt.Fprintf(output, "- That shard refuses, as expired, a write that was first sent before %s and has no other record.\n",
				response.SentBefore.AsTime().Format(time.RFC3339))
			remaining := time.Until(response.SentBefore.AsTime())
			if remaining > 2*time.Second {
				fmt.Fprintf(output, "  That is in %v. Until then it also refuses every new write that has an idempotency key.\n", remaining.Round(time.Second))
			}
			fmt.Fprintln(output, "- Every shard refuses a new write that has an idempotency key and no first_sent_at, permanently.")
		})
		if err == nil && !response.Dropped {
			return printedOutcomeError{errors.New("nothing was changed; to drop the file, repeat the command with --confirm"), exitFailedPrecondition}
		}
		return err
	}
	return command
}
