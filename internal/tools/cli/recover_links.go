package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/tools/bulk"
)

type linkResetResult struct {
	StoppedLinkCount int               `json:"stopped_links"`
	InDoubt          []doubtedTransfer `json:"in_doubt"`
	// WrittenOff has the first transfers of each shard, of WrittenOffCount that earlier resets have ended.
	WrittenOff      []doubtedTransfer `json:"written_off,omitempty"`
	WrittenOffCount int               `json:"written_off_count,omitempty"`
}

type doubtedTransfer struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

func newResetLinksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset-links",
		Short: "Resume transfers after disks were rolled back",
		Long: `If a shard has lost acknowledged writes, its links to other shards disagree, and each stops at its next transfer.
This command restarts all links, and delivers the transfers that waited for them. It requires the admin role.

A transfer is in doubt if it was debited before the rollback, and its destination has forgotten whether it
credited it. It usually has. Such transfers are printed first, and then end with neither a credit nor a refund.
Every later run lists them as written off, until one with --acknowledge.
Nothing restores the lost writes: reconcile the balances with your own records.`,
		Example: `  wqkv recover reset-links --dry-run
  wqkv recover reset-links > in-doubt.txt`,
		Args: cobra.NoArgs,
	}
	flags := addBulkFlags(command)
	isDryRun := command.Flags().Bool("dry-run", false, "print the transfers in doubt, and change nothing")
	isAcknowledgement := command.Flags().Bool("acknowledge", false, "print the transfers that earlier runs have written off, make the cluster forget them, and reset nothing")
	command.MarkFlagsMutuallyExclusive("dry-run", "acknowledge")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runOnCluster(command.Context(), func(cluster bulk.Cluster) error {
			reports, err := cluster.InspectLinks(command.Context())
			if err != nil {
				return err
			}
			// Below protocol version 4 the reset forgets the transfers in doubt, so it follows their output.
			if err := printLinkReports(command, reports); err != nil || *isDryRun {
				return err
			} else if *isAcknowledgement {
				return cluster.AcknowledgeWriteOffs(command.Context(), reports)
			}
			if reports, err = cluster.ResetLinks(command.Context(), reports); err != nil {
				return err
			} else if count := reports.CountStopped(); count > 0 {
				return fmt.Errorf("%d links are still stopped, because they have further transfers in doubt or without an answer; run the command again", count)
			}
			command.PrintErrln("The links are reset.")
			return nil
		})
	}
	return command
}

func printLinkReports(command *cobra.Command, reports bulk.LinkReports) error {
	result := linkResetResult{StoppedLinkCount: reports.CountStopped(), InDoubt: []doubtedTransfer{}}
	for _, report := range reports {
		for _, doubted := range report.InDoubt {
			result.InDoubt = append(result.InDoubt, doubtedTransfer{doubted.From, doubted.To, doubted.Amount})
		}
		result.WrittenOffCount += report.WrittenOffCount
		for _, ended := range report.WrittenOff {
			result.WrittenOff = append(result.WrittenOff, doubtedTransfer{ended.From, ended.To, ended.Amount})
		}
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "stopped links:\t%d\ntransfers in doubt:\t%d\n", result.StoppedLinkCount, len(result.InDoubt))
		printTransfers(output, result.InDoubt)
		if result.WrittenOffCount > 0 {
			fmt.Fprintf(output, "\nwritten off by earlier runs:\t%d\n", result.WrittenOffCount)
			printTransfers(output, result.WrittenOff)
		}
		if unlistedCount := result.WrittenOffCount - len(result.WrittenOff); unlistedCount > 0 {
			fmt.Fprintf(output, "\nThe other %d are listed after --acknowledge.\n", unlistedCount)
		}
	})
}

func printTransfers(output io.Writer, transfers []doubtedTransfer) {
	if len(transfers) > 0 {
		fmt.Fprint(output, "\nFROM\tTO\tAMOUNT\n")
	}
	for _, doubted := range transfers {
		fmt.Fprintf(output, "%s\t%s\t%d\n", escapeText(doubted.From), escapeText(doubted.To), doubted.Amount)
	}
}
