package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

func newShardCommand() *cobra.Command {
	return newParentCommand("shard", "Show or change a shard's votes", newShardShowCommand(), newShardReweightCommand())
}

func addShardTargetFlags(command *cobra.Command) (key *string, shard *uint32) {
	key = command.Flags().String("key", "", "select the shard that contains this key")
	shard = command.Flags().Uint32("shard", 0, "select the shard by `number`; 0 is the system shard")
	command.MarkFlagsOneRequired("key", "shard")
	command.MarkFlagsMutuallyExclusive("key", "shard")
	return key, shard
}

func newShardShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show",
		Short: "Show a shard's leader and vote table, and the reason for its last change",
		Example: `  wqkv shard show --key account/1
  wqkv shard show --shard 0 --json`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	key, shard := addShardTargetFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		request := &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: *shard}}
		if command.Flags().Changed("key") {
			request.Target = &wqkvv1.ShowShardRequest_Key{Key: *key}
		}
		status, err := callWithReadyFallback(command.Context(), flags, wqkvv1connect.AdminClient.ShowShard, request)
		if err != nil {
			return err
		}
		return printShardStatus(command, status)
	}
	return command
}

func newShardReweightCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reweight",
		Short: "Set a shard's votes manually",
		Long: "Set a shard's votes and wait for the change to commit. --votes lists every current member, and no other node;\n" +
			"the thresholds are derived from it. A table that policy forbids is refused with the name of the rule.",
		Example: "  wqkv shard reweight --key account/1 --votes n1=2,n2=1,n3=1,n4=1,n5=1,n6=1",
		Args:    cobra.NoArgs,
	}
	flags := addClientFlags(command)
	key, shard := addShardTargetFlags(command)
	votes := command.Flags().StringSlice("votes", nil, "`NODE=VOTES` of each member, separated by commas")
	cobra.CheckErr(command.MarkFlagRequired("votes"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		request := &wqkvv1.ReweightRequest{Target: &wqkvv1.ReweightRequest_Shard{Shard: *shard}}
		if command.Flags().Changed("key") {
			request.Target = &wqkvv1.ReweightRequest_Key{Key: *key}
		}
		for _, assignment := range *votes {
			node, countText, _ := strings.Cut(assignment, "=")
			count, err := strconv.ParseUint(countText, 10, 32)
			if err != nil || node == "" {
				return newUsageError("--votes contains %q, expected NODE=VOTES with a nonnegative integer, such as n1=2", assignment)
			}
			request.Members = append(request.Members, &wqkvv1.Member{Node: node, Votes: uint32(count)})
		}
		status, err := callAdmin(command.Context(), flags, wqkvv1connect.AdminClient.Reweight, request)
		if err != nil {
			return err
		}
		return printShardStatus(command, status)
	}
	return command
}

func printShardStatus(command *cobra.Command, status *wqkvv1.ShardStatus) error {
	return printResult(command, status, func(output io.Writer) {
		fmt.Fprintf(output, "shard:\t%d\nepoch:\t%d\nleader:\t%s\nvotes:\t%s\nread threshold:\t%d\nwrite threshold:\t%d\nlast change:\t%s\nserving:\t%t\nkeys:\t%d\n",
			status.GetShard(), status.GetEpoch(), escapeText(cmp.Or(status.GetLeader(), "unknown")), formatVotes(status.GetMembers()),
			status.GetReadThreshold(), status.GetWriteThreshold(), escapeText(cmp.Or(clusterstatus.Tenses{}.RestateCause(status.GetReason()), "none")), status.GetServing(), status.GetKeyCount())
	})
}

// formatVotes returns members in the syntax of --votes.
func formatVotes(members []*wqkvv1.Member) string {
	assignments := make([]string, len(members))
	for index, member := range members {
		assignments[index] = fmt.Sprintf("%s=%d", escapeText(member.GetNode()), member.GetVotes())
	}
	return strings.Join(assignments, ",")
}
