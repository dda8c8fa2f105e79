package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// membershipCall is the admin call that starts or resumes a change. departing is
// the node that leaves, and addresses are those of the nodes that join.
type membershipCall func(ctx context.Context, admin *failoverClient, departing departingNode, addresses []string) (*wqkvv1.MembershipResponse, error)

func newNodeCommand() *cobra.Command {
	add := addMembershipAction(&cobra.Command{
		Use:     "add ADDRESS...",
		Short:   "Add running, empty nodes, or admit members with an empty or copied data directory again",
		Example: "  wqkv node add 10.0.0.8:7400 10.0.0.9:7400",
		Args:    cobra.MinimumNArgs(1),
	}, "The nodes are added and have their replicas.", callAddNodes)
	drain := addMembershipAction(&cobra.Command{
		Use:     "drain NODE",
		Short:   "Move all replicas off a node",
		Example: "  wqkv node drain n3",
		Args:    expectArguments("NODE"),
	}, "The node has no replicas.", callDrainNode)
	remove := addMembershipAction(&cobra.Command{
		Use:     "remove NODE",
		Short:   "Drain a running or dead node, then remove it from the cluster",
		Example: "  wqkv node remove n3",
		Args:    expectArguments("NODE"),
	}, "The node is removed and can be stopped.", callRemoveNode)
	replace := addMembershipAction(&cobra.Command{
		Use:     "replace NODE ADDRESS",
		Short:   "Give a node's replicas to an empty node with a new name, then remove it",
		Example: "  wqkv node replace n3 10.0.0.8:7400",
		Args:    expectArguments("NODE", "ADDRESS"),
	}, "The node is replaced and can be stopped.", callReplaceNode)
	return newParentCommand("node", "Add, drain, remove or replace nodes", add, drain, remove, replace)
}

func callAddNodes(ctx context.Context, admin *failoverClient, _ departingNode, addresses []string) (*wqkvv1.MembershipResponse, error) {
	readmittedNames, err := admin.admitDirectly(ctx, addresses)
	if err != nil {
		return nil, err
	}
	response, err := callWithFailover(ctx, admin, wqkvv1connect.AdminClient.AddNodes, &wqkvv1.AddNodesRequest{Addresses: addresses})
	if err != nil {
		return nil, err
	}
	response.ReadmittedNodes = slices.Compact(slices.Sorted(slices.Values(append(readmittedNames, response.ReadmittedNodes...))))
	return response, nil
}

// addMembershipAction makes command start a change with call, and show progress until the moves finish.
func addMembershipAction(command *cobra.Command, doneMessage string, call membershipCall) *cobra.Command {
	command.Long = command.Short + ".\nThe moves go on if the command is interrupted; repeat it to finish the change."
	flags := addClientFlags(command)
	skipsWait := command.Flags().Bool("no-wait", false, "return once the moves have started")
	var allowsCriticalZones bool
	if command.Name() != "add" {
		command.Flags().BoolVar(&allowsCriticalZones, "allow-critical-zones", false, "proceed although fewer shards would survive the loss of a zone; a faulty node leaves without it")
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		var name string
		if command.Name() != "add" {
			name, arguments = arguments[0], arguments[1:]
		}
		addresses, err := flags.parseNodeAddresses(arguments)
		if err != nil {
			return err
		}
		admin := newFailoverClient(command, flags)
		var departing departingNode
		if command.Name() != "add" {
			if departing, err = identifyDepartingNode(ctx, admin, name); err != nil {
				return err
			}
			departing.allowsCriticalZones = allowsCriticalZones
		}
		response, err := call(ctx, admin, departing, addresses)
		if err != nil {
			return err
		}
		if warning := response.GetWarning(); warning != "" {
			command.PrintErrln("warning:", escapeMessage(warning))
		}
		if *skipsWait {
			return printResult(command, response, func(output io.Writer) {
				fmt.Fprintln(output, "The change has started; 'wqkv status' shows the moves, and which zones' loss the shards survive. Repeat the command to wait for them and finish it.")
			})
		}
		moves, pollChange := newMoveTracker(addresses, response.GetJoiningNodes()...), call
		if command.Name() == "replace" {
			pollChange = callRemoveNode // the rest does not depend on the new node's address
		}
		var message string
		var status *wqkvv1.ClusterStatus
		if err := pollUntilDone(ctx, admin.progress, func() (string, error) {
			if !response.GetDone() {
				next, err := pollChange(ctx, admin, departing, addresses)
				if err != nil {
					return "", err
				}
				response.MapVersion, response.Done, response.ShardsRemaining = next.GetMapVersion(), next.GetDone(), next.GetShardsRemaining()
			}
			status, err = admin.getStatus(ctx, &wqkvv1.GetClusterStatusRequest{IncludeShards: true}, response.GetMapVersion())
			if !response.GetDone() {
				return fmt.Sprintf("%d shards have yet to leave the node%s", response.GetShardsRemaining(), describeBlockers(status, name)), err
			}
			if command.Name() == "add" && isReadmission(response, status) {
				message = readmissionMessage
				absence := describeAbsentNodes(status, response.GetJoiningNodes())
				if absence != "" && err == nil {
					// A copy at a new address can take its peers' addresses only once it has replayed its log.
					_, err = call(ctx, admin, departing, addresses)
				}
				return absence, err
			}
			message = doneMessage
			return moves.describeRemaining(status, response.GetMapVersion()), err
		}); err != nil {
			return err
		}
		if moves.deferredCount > 0 {
			command.PrintErrf("note: after faults, %d shards have a substitute for a new node; their replicas move to it within %v\n", moves.deferredCount, damping.Window)
		}
		response.CriticalZones = status.GetCriticalZones()
		return printResult(command, response, func(output io.Writer) {
			fmt.Fprintln(output, message)
			fmt.Fprintln(output, escapeMessage(clusterstatus.DescribeZoneLoss(status)))
		})
	}
	return command
}
