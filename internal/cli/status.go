package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

const maxListedShards = 12

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, their health, and the shards that need attention",
		Example: `  wqkv status
  wqkv status --shards --json
  wqkv status --check > /dev/null && echo serving`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	request := &wqkvv1.GetClusterStatusRequest{}
	command.Flags().BoolVar(&request.IncludeShards, "shards", false, "also show every shard's vote table")
	isCheck := command.Flags().Bool("check", false, "exit with code 4 unless all shards are serving")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := callAdmin(command.Context(), flags, wqkvv1connect.AdminClient.GetClusterStatus, request)
		if err != nil {
			return err
		}
		if *isCheck && !status.GetAllShardsServing() {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("shards not serving: %s", formatShardList(status.GetShardsNotServing())))
		}
		// Shorter names first, so that n2 precedes n10.
		slices.SortFunc(status.Nodes, func(a, b *wqkvv1.NodeSummary) int {
			return cmp.Or(cmp.Compare(len(a.GetName()), len(b.GetName())), cmp.Compare(a.GetName(), b.GetName()))
		})
		return printResult(command, status, func(output io.Writer) { printClusterStatus(output, status) })
	}
	return command
}

func printClusterStatus(output io.Writer, status *wqkvv1.ClusterStatus) {
	fmt.Fprintf(output, "Cluster %s: %d nodes, %d data shards, %d replicas each, %d keys, map version %d\n\n", escapeText(status.GetClusterName()),
		len(status.GetNodes()), status.GetSettings().GetShardCount(), status.GetSettings().GetReplicaCount(), status.GetKeyCount(), status.GetMapVersion())
	fmt.Fprintln(output, "NODE\tADDRESS\tZONE\tCELL\tHEALTH\tRTT\tFLUSH\tLEADERS\tREPLICAS\tVOTES\tNOTES")
	for _, node := range status.GetNodes() {
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n",
			escapeText(node.GetName()), escapeText(node.GetAddress()), escapeText(cmp.Or(node.GetZone(), "-")), node.GetCell(), node.GetHealth(),
			formatLatency(node.GetRoundTripMs()), formatLatency(node.GetFlushMs()), node.GetLeaderCount(), node.GetReplicaCount(), node.GetVotes(), formatNodeNotes(node))
	}
	fmt.Fprintf(output, "\nShards not serving:\t%s\nShards below margin:\t%s\nShards moving:\t%s\n",
		formatShardList(status.GetShardsNotServing()), formatShardList(status.GetShardsBelowMargin()), formatShardList(status.GetShardsMoving()))
	if len(status.GetShards()) > 0 {
		fmt.Fprintln(output, "\nSHARD\tEPOCH\tLEADER\tR\tW\tVOTES\tREASON")
	}
	for _, shard := range status.GetShards() {
		fmt.Fprintf(output, "%d\t%d\t%s\t%d\t%d\t%s\t%s\n", shard.GetShard(), shard.GetEpoch(), escapeText(shard.GetLeader()),
			shard.GetReadThreshold(), shard.GetWriteThreshold(), formatVotes(shard.GetMembers()), escapeText(shard.GetReason()))
	}
}

// formatLatency returns "-" for zero, which means unknown.
func formatLatency(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1fms", milliseconds)
}

func formatNodeNotes(node *wqkvv1.NodeSummary) string {
	notes := []string{node.GetCause(), node.GetDiskError(), node.GetResourceLimit(), node.GetStatusError()}
	if node.GetState() != "active" {
		notes = slices.Insert(notes, 0, node.GetState())
	}
	if count := node.GetRecoveringCount(); count > 0 {
		notes = append(notes, fmt.Sprintf("%d replicas recovering", count))
	}
	if count := node.GetLostStateCount(); count > 0 {
		notes = append(notes, fmt.Sprintf("%d replicas with lost state", count))
	}
	return escapeText(strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; "))
}

func formatShardList(shards []uint32) string {
	switch {
	case len(shards) == 0:
		return "none"
	case len(shards) > maxListedShards:
		return fmt.Sprintf("%d, the first being %v", len(shards), shards[:maxListedShards])
	}
	return fmt.Sprintf("%d %v", len(shards), shards)
}
