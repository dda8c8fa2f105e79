package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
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
	// Archive is absent if the backup has no archive files.
	Archive *archiveResult `json:"archive,omitempty"`
	// Cursor is absent while history is off, and after a restore, whose cluster does not accept it.
	Cursor string `json:"cursor,omitempty"`
	// UncapturableHolds is only in the result of a restore.
	UncapturableHolds []jsonHold `json:"uncapturable_holds,omitempty"`
}

type archiveResult struct {
	*backup.ArchiveSummary
	// ArchiveTraffic is nil in the result of a restore.
	*backup.ArchiveTraffic
}

// printArchive accepts nil.
func (r *archiveResult) printArchive(output io.Writer) {
	if r == nil {
		return
	}
	fmt.Fprintf(output, "archive:\t%d files, %s\n", r.FileCount, humanize.IBytes(uint64(r.FileBytes)))
	if r.ArchiveTraffic != nil {
		fmt.Fprintf(output, "archive downloaded:\t%s\n", humanize.IBytes(uint64(r.DownloadedBytes)))
	}
}

// warnOfArchive prints a warning for the files that manifest, or the base that it was made from, lacks.
func warnOfArchive(command *cobra.Command, manifest *backup.Manifest) {
	if manifest.Traffic != nil && manifest.Traffic.BadBaseFileCount > 0 {
		command.PrintErrf("warning: %d archive files of the base are absent, damaged or unreadable, as they may be in other backups that link to them. "+
			"This backup does not use them; check the others with `wqkv restore --dry-run`\n", manifest.Traffic.BadBaseFileCount)
	}
	if manifest.Archive != nil && len(manifest.Archive.LostFiles) > 0 {
		command.PrintErrf("warning: the salvage found no good copy of %d archive files. A restored cluster requires first_sent_at, "+
			"and answers a resend of one of their idempotency keys with an error instead of its first outcome\n", len(manifest.Archive.LostFiles))
	}
	if manifest.Archive != nil && len(manifest.Archive.LostHistoryFiles) > 0 {
		command.PrintErrf("warning: the salvage found no good copy of %d history files. A restored cluster lacks their changes and "+
			"the earlier ones of their shards, and shows that in retained_since\n", len(manifest.Archive.LostHistoryFiles))
	}
}

func printCursor(output io.Writer, cursor string) {
	if cursor != "" {
		fmt.Fprintf(output, "cursor:\t%s\n", cursor)
	}
}

func convertTransfers(transfers []*wqkvv1.InDoubtTransfer) (converted []doubtedTransfer) {
	for _, transfer := range transfers {
		converted = append(converted, doubtedTransfer{transfer.From, transfer.To, transfer.Amount})
	}
	return converted
}

// convertUncapturableHold returns what ListHolds returns for the first payer of hold after the restore.
func convertUncapturableHold(hold *backup.UncapturableHold) client.OpenHold {
	converted := client.OpenHold{
		From: hold.Legs[0].From, RequestID: client.RequestID(hold.RequestID), IdempotencyKey: hold.IdempotencyKey, ExpiresAt: hold.ExpiresAt, Metadata: hold.Metadata,
	}
	for _, leg := range hold.Legs {
		converted.Legs = append(converted.Legs, client.Leg{From: leg.From, To: leg.To, Amount: leg.Amount})
		if leg.From == converted.From {
			converted.Amount += leg.Amount
		}
	}
	return converted
}

func printBackupResult(command *cobra.Command, status string, manifest *backup.Manifest, incompleteShards ...int) error {
	result := backupResult{
		status, manifest.Checksum, manifest.CountKeys(), manifest.StartedAt, manifest.FinishedAt, cmp.Or(manifest.Consistency, backup.ConsistencyNone), manifest.Totals, manifest.Unmatched,
		convertTransfers(manifest.InDoubt), convertTransfers(manifest.WrittenOff), incompleteShards, nil, manifest.Cursor, nil,
	}
	for _, hold := range manifest.UncapturableHolds {
		result.UncapturableHolds = append(result.UncapturableHolds, buildJSONHold(convertUncapturableHold(hold)))
	}
	if manifest.Archive != nil {
		result.Archive = &archiveResult{manifest.Archive, manifest.Traffic}
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "backup:\t%.12s\nstatus:\t%s\nkeys:\t%d\ntaken:\t%s to %s\n", result.Checksum, status, result.KeyCount,
			result.StartedAt.Format(time.RFC3339), result.FinishedAt.Format(time.RFC3339))
		printTotals(output, result.Consistency, result.Totals)
		result.Archive.printArchive(output)
		printCursor(output, result.Cursor)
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
		if len(manifest.UncapturableHolds) > 0 {
			fmt.Fprintf(output, "holds that cannot be captured:\t%d\n\n%s\n", len(manifest.UncapturableHolds), holdTableHeader)
		}
		for _, hold := range manifest.UncapturableHolds {
			printHoldRow(output, convertUncapturableHold(hold))
		}
	})
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy a running cluster's data to a new directory",
		Long: `Copy a running cluster's data to a new or empty directory. It requires the admin role.

The backup is a consistent snapshot, taken while clients keep writing. It has every write acknowledged
before it started, with the accounts, the idempotency keys, the history, the holds and the payments in flight.
A backup with a lower consistency than requested is kept, and gives the exit code 3.
With --base, it takes the archive files that an earlier backup has from there. It is complete without that one.
After an interruption, run the same command again.`,
		Example: `  wqkv backup /backups/2027-01-07
  wqkv backup /backups/2027-01-08 --base /backups/2027-01-07
  wqkv restore /backups/2027-01-07 --dry-run   # verify it`,
		Args: expectArguments("DIRECTORY"),
	}
	flags := addSnapshotFlags(command)
	// It saves a cluster whose disks are gone. It is off because it cannot know what a silent node has; see journal/snapshot.md.
	isSalvage := command.Flags().Bool("salvage", false, "copy each shard from the memory of its furthest replica, when the cluster can no longer commit")
	baseDirectory := command.Flags().String("base", "", "link or copy unchanged archive files from the earlier backup in `DIRECTORY`, instead of downloading them")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var base *backup.Base
		if command.Flags().Changed("base") && *baseDirectory == "" {
			return newUsageError("--base is empty, expected the directory of an earlier backup")
		} else if *baseDirectory != "" {
			if base, err = backup.OpenBase(*baseDirectory); err != nil {
				return fmt.Errorf("no backup was made: %w", err)
			}
		}
		progress := newPhaseProgress(command)
		defer progress.endLine()
		flags.reportStall = progress.reportStall
		return flags.runOnSource(command, func(source *backup.Source) error {
			source.Base = base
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
			warnOfArchive(command, manifest)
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
Accounts, default_asset, idempotency keys, history and holds carry over, and the payments in flight are finished.`,
		Example: `  wqkv restore /backups/2027-01-07 --endpoints new1:7400,new2:7400`,
		Args:    expectArguments("DIRECTORY"),
	}
	flags := addBulkFlags(command)
	flags.addMaxInFlightFlag(command)
	var options backup.RestoreOptions
	// It lets a restore lower the retention. It is off because a later resend then applies again; see journal/k53-restore-into-shorter-retention.md.
	command.Flags().BoolVar(&options.AcceptsShorterRetention, "accept-shorter-retention", false, "restore into a cluster that forgets idempotency keys or history earlier than the backup's cluster")
	// It lets an upgrade be undone. It is off because a lost hold can then be captured late; see journal/k422-resent-hold-gets-second-timeout.md.
	command.Flags().BoolVar(&options.AcceptsOlderProtocol, "accept-older-protocol", false, "restore into a cluster below protocol version 6, where nodes of this release refuse the Capture of a hold without first_sent_at, and earlier ones can capture a lost hold late")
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
		warnOfArchive(command, verified.Manifest)
		for _, note := range []string{verified.DescribeRefusedRequestIDs(time.Now()), verified.DescribeRefusedKeys(time.Now()), verified.DescribeRefusedCaptures(), verified.DescribeUncapturableHolds()} {
			if note != "" {
				command.PrintErrln("note:", note)
			}
		}
		if verified.RequiresFirstSend() {
			command.PrintErrln("note: this backup may lack old idempotency keys, so the restored cluster requires first_sent_at with each")
		}
		options.SetSetting = flags.setSetting
		if *isDryRun {
			return printBackupResult(command, "verified", verified.Manifest)
		}
		status := "restored"
		err = flags.runOnCluster(command.Context(), func(cluster bulk.Cluster) error {
			clockBounds := backup.MeasureClockBounds(command.Context(), cluster.Router.GetMap(), flags.buildHTTPClient)
			if note := clockBounds.DescribeDisagreement(); note != "" {
				progress.endLine()
				command.PrintErrln("note:", note)
			}
			options.ClockOffset = clockBounds.Upper
			_, err := verified.Restore(command.Context(), cluster, options)
			return err
		})
		if errors.Is(err, backup.ErrAlreadyRestored) {
			status = "already_restored"
		} else if err != nil {
			return err
		}
		progress.endLine()
		verified.Manifest.Cursor = ""
		return printBackupResult(command, status, verified.Manifest)
	}
	return command
}

func (f *bulkFlags) setSetting(ctx context.Context, name, value string) error {
	admin, err := f.openAdmin(ctx, f.endpoints)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.retryTimeout)
	defer cancel()
	_, err = admin.SetSettings(ctx, connect.NewRequest(&wqkvv1.SetSettingsRequest{Values: map[string]string{name: value}}))
	return err
}
