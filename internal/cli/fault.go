package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

func newFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fault NODE",
		Short: "Delay or drop what a node sends, or delay its flushes",
		Long: "Inject faults into a node that runs with --enable-fault-injection, as the nodes of 'wqkv dev' do.\n" +
			"Each call replaces all of the node's faults. A restart clears them.",
		Example: `  wqkv fault n3 --network-delay 800ms
  wqkv fault n3 --disk-delay 200ms --drop-to n1,n2
  wqkv fault n3 --link-delay n2=30ms,n4=80ms
  wqkv fault n3 --clear`,
		Args: expectArguments("NODE"),
	}
	flags := addClientFlags(command)
	networkDelay := command.Flags().Duration("network-delay", 0, "delay of everything the node sends to peers and clients")
	diskDelay := command.Flags().Duration("disk-delay", 0, "delay of each flush")
	dropTo := command.Flags().StringSlice("drop-to", nil, "`nodes` to which the node's frames are dropped")
	linkDelays := command.Flags().StringSlice("link-delay", nil, "`NODE=DELAY` added to what the node sends to single peers")
	isClear := command.Flags().Bool("clear", false, "remove all faults")
	faultNames := []string{"network-delay", "disk-delay", "drop-to", "link-delay"}
	command.MarkFlagsOneRequired(append(faultNames, "clear")...)
	for _, name := range faultNames {
		command.MarkFlagsMutuallyExclusive("clear", name)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if arguments[0] == "" {
			return newUsageError("NODE is empty")
		}
		request := &wqkvv1.SetFaultRequest{
			Node: arguments[0], NetworkDelay: durationpb.New(*networkDelay), DiskDelay: durationpb.New(*diskDelay),
			DropTo: *dropTo, LinkDelays: map[string]*durationpb.Duration{},
		}
		for _, assignment := range *linkDelays {
			node, delayText, _ := strings.Cut(assignment, "=")
			delay, err := time.ParseDuration(delayText)
			if err != nil {
				return newUsageError("--link-delay contains %q, expected NODE=DELAY, such as n2=30ms", assignment)
			}
			request.LinkDelays[node] = durationpb.New(delay)
		}
		if _, err := callAdmin(command.Context(), flags, wqkvv1connect.AdminClient.SetFault, request); err != nil {
			return err
		}
		return printResult(command, request, func(output io.Writer) {
			if *isClear {
				fmt.Fprintf(output, "Cleared the faults of %s.\n", escapeText(request.GetNode()))
				return
			}
			fmt.Fprintln(output, escapeMessage(fmt.Sprintf("Faults of %s: network delay %v, disk delay %v, drop to %v, link delays %v.",
				request.GetNode(), *networkDelay, *diskDelay, *dropTo, *linkDelays)))
		})
	}
	return command
}
