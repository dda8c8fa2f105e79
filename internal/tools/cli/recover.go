package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/network/nodedeadline"
)

func newRecoverCommand() *cobra.Command {
	return newParentCommand("recover", "Override automatic recovery", newClearLostStateCommand(), newTrustDisksCommand(), newResetLinksCommand(), newDropFileCommand())
}

// sendDeclaration is callAdmin for a request that must have no effect once the command has ended.
func sendDeclaration[Request, Response any](ctx context.Context, flags *clientFlags, method adminMethod[Request, Response], request *Request) (*Response, error) {
	callWithDeadline := func(admin wqkvv1connect.AdminClient, ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		info, err := admin.GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
		if err != nil {
			return nil, err
		}
		return nodedeadline.WrapMethod(method, info.Msg)(admin, ctx, request)
	}
	return callAdmin(ctx, flags, callWithDeadline, request)
}

func newTrustDisksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trust-disks",
		Short: "Declare that no disk of a restarted node was rolled back",
		Long: `After a reboot a node cannot show that its disk is current. If such disks could be the only ones
with a write, apart from nodes that are down, the shard waits for one of those nodes.

This command declares current the disk of every node that answers, and ends the wait of each shard in which
those nodes are a quorum. It fails if there is no such shard. A node that starts later needs a repeat of the command.
Prefer starting the nodes that are down: if a disk was in fact restored from a snapshot or an image,
acknowledged writes can be lost.

A node refuses while an earlier machine could return with an old disk that it takes for current. A rebooted
node cannot tell its machine from an identical clone: power off the original of every cloned or moved node in
the cluster, also of one that is down or healthy, then pass --rebooted.
For a node that has moved, reboot or power off the earlier machine, then name the node in --fenced.

An image of a disk, or the original of a copied one, can serve again if its node stopped beside dead nodes.
So such a node counts only together with the nodes that were running then, and from protocol version 6 a node
in --fenced refuses, since its original may have stopped in that way. To lift both limits, delete the original of
every copied disk and every image and snapshot that was taken since a node stopped, then pass --no-images.`,
		Example: `  wqkv recover trust-disks --rebooted
  wqkv recover trust-disks --rebooted --fenced n1 --no-images`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	fencedNodes := command.Flags().StringSlice("fenced", nil, "`nodes` whose earlier machines were rebooted or powered off")
	isRebooted := command.Flags().Bool("rebooted", false, "declare that no machine of the cluster is a clone whose original is still on")
	hasNoImages := command.Flags().Bool("no-images", false, "declare that no disk image taken since a node stopped, and no original of a copied disk, will be started")
	command.RunE = func(command *cobra.Command, _ []string) error {
		request := &wqkvv1.GrantTrustRequest{FencedNodes: *fencedNodes, Rebooted: *isRebooted, NoImages: *hasNoImages}
		response, err := sendDeclaration(command.Context(), flags, wqkvv1connect.AdminClient.GrantTrust, request)
		if err != nil {
			return err
		}
		err = printResult(command, response, func(output io.Writer) {
			if trusted := response.GetNodes(); len(trusted) > 0 {
				fmt.Fprintf(output, "Trusted the disks of %s.\n", escapeText(strings.Join(trusted, ", ")))
			}
			if unconfirmed := response.GetUnconfirmedNodes(); len(unconfirmed) > 0 {
				fmt.Fprintf(output, "No confirmation from %s.\n", escapeText(strings.Join(unconfirmed, ", ")))
			}
			recorded := response.GetRecordedNodes()
			if len(recorded) > 0 {
				fmt.Fprintf(output, "%s stopped beside dead nodes. Shards keep waiting if they lack the nodes that were running then: start those, or see --no-images.\n",
					escapeText(strings.Join(recorded, ", ")))
			}
			if count := response.GetWaitingShardCount(); count > 0 {
				fmt.Fprintf(output, "%d shards keep waiting, since the trusted nodes are no quorum of them.\n", count)
			}
		})
		if refusals := response.GetRefusals(); err == nil && len(refusals) > 0 {
			return fmt.Errorf("%d of the nodes refused: %s", len(refusals), strings.Join(slices.Compact(slices.Sorted(slices.Values(refusals))), ". "))
		}
		return err
	}
	return command
}

func newClearLostStateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clear-lost-state (NODE | --all)",
		Short: "Declare that copied data directories are complete and current",
		Long: `A node whose data directory is empty, damaged or recreated by a copy marks its replicas as having
lost state, and they recover from their peers. If too many replicas of a shard are marked, it stays unavailable.

This command clears the marks on NODE, or with --all on every node. Use it after moving a stopped cluster's
directories by copy. If a directory is in fact old or incomplete, acknowledged writes can be lost.`,
		Example: `  wqkv recover clear-lost-state --all
  wqkv recover clear-lost-state n3`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command)
	acceptsDamage := command.Flags().Bool("accept-damage", false, "also clear a node whose data is damaged or missing, which can lose acknowledged writes")
	selectsAll := command.Flags().Bool("all", false, "clear the marks on every node")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// An unset shell variable leaves no argument, which must not select every node.
		if *selectsAll == (len(arguments) == 1) {
			return newUsageError("exactly one of NODE and --all is required")
		}
		request := &wqkvv1.ClearLostStateRequest{AllNodes: *selectsAll, AcceptDamage: *acceptsDamage}
		if !request.AllNodes {
			if request.Node = arguments[0]; request.Node == "" {
				return newUsageError("NODE is empty")
			}
		}
		response, err := sendDeclaration(command.Context(), flags, wqkvv1connect.AdminClient.ClearLostState, request)
		if err != nil {
			return err
		}
		return printResult(command, response, func(output io.Writer) {
			fmt.Fprintf(output, "Cleared the lost-state marks on %s.\n", escapeText(strings.Join(response.GetNodes(), ", ")))
		})
	}
	return command
}
