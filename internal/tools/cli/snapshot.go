package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	wqkvcommand "bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
)

// snapshotFlags are the flags of backup and export.
type snapshotFlags struct {
	*bulkFlags
	maxPause   time.Duration
	noSnapshot bool
}

func addSnapshotFlags(command *cobra.Command) *snapshotFlags {
	f := &snapshotFlags{bulkFlags: addBulkFlags(command)}
	command.Flags().DurationVar(&f.maxPause, "max-pause", 0, "how long an attempt at a snapshot may defer writes; 0s requests the consistency \"transfers\", which only conserves money (default: 40ms, more on over 10 machines, and up to 1s if that proves too short; a longer one requires the admin role)")
	// It gains a copy of a cluster that cannot commit. It is off because totals then need not add up; see journal/snapshot.md.
	command.Flags().BoolVar(&f.noSnapshot, "no-snapshot", false, "read each shard at its own time, which needs only a read quorum unless a write is unsettled")
	command.MarkFlagsMutuallyExclusive("max-pause", "no-snapshot")
	return f
}

func (f *snapshotFlags) runOnSource(command *cobra.Command, run func(*backup.Source) error) error {
	if f.maxPause < 0 || f.maxPause > wqkvcommand.MaxSnapshotPause {
		return newUsageError("--max-pause is %v, expected 0s to %v", f.maxPause, wqkvcommand.MaxSnapshotPause)
	}
	return f.runOnCluster(command.Context(), func(cluster bulk.Cluster) error {
		clusterMap := cluster.Router.GetMap()
		source := &backup.Source{Cluster: cluster, BuildClient: f.buildHTTPClient, MaxPause: f.maxPause, NoSnapshot: f.noSnapshot}
		if !command.Flags().Changed("max-pause") {
			source.MaxPause, source.ExtendsPause = clusterMap.ChooseSnapshotPause(), true
		}
		return run(source)
	})
}

// checkConsistency returns an error with exit code 3 if a copy, which is kept, has a lower consistency than the flags request.
func (f *snapshotFlags) checkConsistency(command *cobra.Command, consistency backup.Consistency) error {
	isRequested := command.Flags().Changed("max-pause") && f.maxPause == 0
	if consistency != backup.ConsistencyTransfers || isRequested {
		return nil
	}
	return rejectionError{errors.New("the copy is complete and was kept, but has `consistency: transfers`, because the shards did not all answer within the pause: " +
		"its sum is exact, but it can have a write without an earlier one on another shard. " +
		"Repeat the command closer to the nodes or with a longer --max-pause, or request this level with --max-pause 0s")}
}

// printTotals accepts nil totals.
func printTotals(output io.Writer, consistency backup.Consistency, totals *backup.Totals) {
	fmt.Fprintf(output, "consistency:\t%s\n", consistency)
	if totals == nil {
		return
	}
	if totals.Assets == nil {
		fmt.Fprintf(output, "balances:\t%s\nheld:\t%s\nin transit:\t%s\nsum:\t%s\n", totals.Balances, totals.Held, totals.InTransit, totals.Sum)
	}
	for _, asset := range slices.Sorted(maps.Keys(totals.Assets)) {
		amounts := totals.Assets[asset]
		fmt.Fprintf(output, "sum of %s:\t%s (balances %s, held %s, in transit %s)\n",
			cmp.Or(escapeText(asset), "plain keys"), amounts.Sum, amounts.Balances, amounts.Held, amounts.InTransit)
	}
}
