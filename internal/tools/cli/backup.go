package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
)

const unmatchedRemedy = "To restore this backup, pass --accept-unmatched, and then reconcile the balances with your own records"

type backupResult struct {
	Status      string             `json:"status"`
	Checksum    string             `json:"checksum"`
	KeyCount    int64              `json:"keys"`
	StartedAt   time.Time          `json:"started_at"`
	FinishedAt  time.Time          `json:"finished_at"`
	Consistency backup.Consistency `json:"consistency"`
	*backup.Totals
	Unmatched *backup.Unmatched `json:"unmatched,omitempty"`
	InDoubt   []doubtedTransfer `json:"in_doubt,omitempty"`
	// WrittenOff is the list of `recover reset-links` at the time of the backup.
	WrittenOff []doubtedTransfer `json:"written_off,omitempty"`
	// IncompleteShards may lack acknowledged writes.
	IncompleteShards []int `json:"incomplete_shards,omitempty"`
}

func convertTransfers(transfers []*wqkvv1.InDoubtTransfer) (converted []doubtedTransfer) {
	for _, transfer := range transfers {
		converted = append(converted, doubtedTransfer{transfer.From, transfer.To, transfer.Amount})
	}
	return converted
}

func printBackupResult(command *cobra.Command, status string, manifest *backup.Manifest, incompleteShards ...int) error {
	result := backupResult{
		status, manifest.Checksum, manifest.CountKeys(), manifest.StartedAt, manifest.FinishedAt, cmp.Or(manifest.Consistency, backup.ConsistencyNone), manifest.Totals, manifest.Unmatched,
		convertTransfers(manifest.InDoubt), convertTransfers(manifest.WrittenOff), incompleteShards,
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "backup:\t%.12s\nstatus:\t%s\nkeys:\t%d\ntaken:\t%s to %s\n", result.Checksum, status, result.KeyCount,
			result.StartedAt.Format(time.RFC3339), result.FinishedAt.Format(time.RFC3339))
		printTotals(output, result.Consistency, result.Totals)
		if result.Unmatched != nil {
			fmt.Fprintf(output, "unmatched links:\t%d\n", result.Unmatched.LinkCount)
		}
		if len(result.InDoubt) > 0 {
			fmt.Fprintf(output, "in doubt, taken as credited:\t%d\n", len(result.InDoubt))
			printTransfers(output, result.InDoubt)
		}
		if len(result.WrittenOff) > 0 {
			fmt.Fprintf(output, "written off by reset-links, not acknowledged:\t%d\n", len(result.WrittenOff))
			printTransfers(output, result.WrittenOff)
		}
	})
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy a running cluster's data to a new directory",
		Long: `Copy a running cluster's data to a new or empty directory. It requires the admin role.

The backup is a consistent snapshot, taken while clients keep writing. It has every write acknowledged
before it started, with the idempotency keys, the holds and the transfers in flight.
A backup with a lower consistency than requested is kept, and gives the exit code 3.
After an interruption, run the same command again.`,
		Example: `  wqkv backup /backups/2027-01-07
  wqkv restore /backups/2027-01-07 --dry-run   # verify it`,
		Args: expectArguments("DIRECTORY"),
	}
	flags := addSnapshotFlags(command)
	// It saves a cluster whose disks are gone. It is off because it cannot know what a silent node has; see journal/snapshot.md.
	isSalvage := command.Flags().Bool("salvage", false, "copy each shard from the memory of its furthest replica, when the cluster can no longer commit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		progress := newPhaseProgress(command)
		defer progress.endLine()
		flags.reportStall = progress.reportStall
		return flags.runOnSource(command, func(source *backup.Source) error {
			var salvage *backup.Salvage
			if *isSalvage {
				addresses, err := flags.parseNodeAddresses(flags.endpoints)
				if err == nil {
					salvage, err = source.PrepareSalvage(command.Context(), transport.Dialer{TLS: flags.tlsConfig}, addresses)
				}
				if err != nil {
					return err
				} else if len(salvage.SilentNames) > 0 {
					command.PrintErrf("note: the nodes %q did not answer\n", salvage.SilentNames)
				}
			}
			manifest, err := backup.Create(command.Context(), source, arguments[0], progress.reportProgress)
			if err != nil {
				return fmt.Errorf("no backup was made: %w", err)
			}
			progress.endLine()
			var incompleteShards []int
			if salvage != nil {
				incompleteShards = salvage.ListIncompleteShards()
			}
			if len(incompleteShards) > 0 {
				command.PrintErrf("warning: the backup may lack acknowledged writes of %d shards, such as shard %d, "+
					"because too many of their replicas are silent, empty, copied or restarted; --json lists them\n", len(incompleteShards), incompleteShards[0])
			}
			if manifest.Unmatched == nil {
				return cmp.Or(printBackupResult(command, "created", manifest, incompleteShards...), flags.checkConsistency(command, manifest.Consistency))
			} else if err := printBackupResult(command, "created", manifest, incompleteShards...); err != nil {
				return err
			} else if !source.NoSnapshot {
				return rejectionError{fmt.Errorf("%v. The shards of the cluster itself disagree; see `wqkv status`. %s", manifest.Unmatched, unmatchedRemedy)}
			}
			command.PrintErrf("warning: %v. If you can, start any silent node, stop the transfers and make another backup. %s\n", manifest.Unmatched, unmatchedRemedy)
			return nil
		})
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Load a backup into a new cluster of any size",
		Long: `Load a backup into a new cluster of any size. It requires the admin role.

Every checksum is verified before anything is written, and a cluster with other data is refused.
The cluster must be from 'wqkv init --for-restore', which makes it refuse clients until the restore ends.
After an interruption, run the same command again.
Every key gets a new version, and request IDs from before the restore are refused as expired.
Idempotency keys and holds carry over, and the transfers in flight are finished.`,
		Example: `  wqkv restore /backups/2027-01-07 --endpoints new1:7400,new2:7400`,
		Args:    expectArguments("DIRECTORY"),
	}
	flags := addBulkFlags(command)
	flags.addMaxInFlightFlag(command)
	var options backup.RestoreOptions
	// It lets a restore lower the retention. It is off because a later resend then applies again; see journal/k53-restore-into-shorter-retention.md.
	command.Flags().BoolVar(&options.AcceptsShorterRetention, "accept-shorter-retention", false, "restore into a cluster that forgets idempotency keys earlier than the backup's cluster")
	// It recovers the only copy of a cluster. It is off because the balances are then wrong; see journal/snapshot.md.
	acceptsUnmatched := command.Flags().Bool("accept-unmatched", false, "restore a backup that has only one half of some transfers, and so does not conserve money")
	isDryRun := command.Flags().Bool("dry-run", false, "verify the backup without contacting a cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		progress := newPhaseProgress(command)
		defer progress.endLine()
		flags.reportStall = progress.reportStall
		verified, err := backup.Open(command.Context(), arguments[0], progress.reportProgress)
		if err != nil {
			return err
		}
		if unmatched := verified.Manifest.Unmatched; unmatched != nil && !*acceptsUnmatched {
			return fmt.Errorf("%v. Nothing was restored. %s", unmatched, unmatchedRemedy)
		} else if unmatched != nil {
			progress.endLine()
			command.PrintErrln("warning:", unmatched)
		}
		options.MaxInFlight = int(flags.maxInFlight)
		if progress.endLine(); verified.HasUnknownRetention() {
			command.PrintErrln("note: this backup does not record its cluster's --idempotency-retention; the new cluster's must be at least as long")
		}
		note := verified.DescribeRefusedRequestIDs(time.Now())
		if note != "" {
			command.PrintErrln("note:", note)
		}
		if *isDryRun {
			return printBackupResult(command, "verified", verified.Manifest)
		}
		status := "restored"
		err = flags.runOnCluster(command.Context(), func(cluster bulk.Cluster) error {
			options.ClockOffset = backup.MeasureClockOffset(command.Context(), cluster.Router.GetMap(), flags.buildHTTPClient)
			_, err := verified.Restore(command.Context(), cluster, options)
			return err
		})
		if errors.Is(err, backup.ErrAlreadyRestored) {
			status = "already_restored"
		} else if err != nil {
			return err
		}
		progress.endLine()
		return printBackupResult(command, status, verified.Manifest)
	}
	return command
}
