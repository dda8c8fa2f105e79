package cli

import (
	"fmt"
	"io"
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
	command.Flags().DurationVar(&f.maxPause, "max-pause", 0, "how long an attempt at a snapshot may defer writes; with 0s it only conserves money (default: 40ms, more on over 10 machines, and up to 1s if that proves too short; a longer one requires the admin role)")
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

func noteConsistency(command *cobra.Command, consistency backup.Consistency) {
	if consistency == backup.ConsistencyTransfers {
		command.PrintErrln("note: the shards did not all answer within --max-pause, so they were not read at one instant; every transfer is still whole, and the sum is exact")
	}
}

// printTotals accepts nil totals.
func printTotals(output io.Writer, consistency backup.Consistency, totals *backup.Totals) {
	fmt.Fprintf(output, "consistency:\t%s\n", consistency)
	if totals != nil {
		fmt.Fprintf(output, "balances:\t%s\nheld:\t%s\nin transit:\t%s\nsum:\t%s\n", totals.Balances, totals.Held, totals.InTransit, totals.Sum)
	}
}
