package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/daemon/fault"
)

// faultFlags contain a SetFaultRequest, and the flags that need conversion for it.
type faultFlags struct {
	*clientFlags
	request                  wqkvv1.SetFaultRequest
	networkDelay, diskDelay  time.Duration
	stallDuration, lateDelay fault.DurationRange
	linkDelays, zoneDelays   []string
	bandwidth, zone          string
	// faults contains the flags that each set a fault.
	faults *pflag.FlagSet
}

func addFaultFlags(command *cobra.Command) *faultFlags {
	f := &faultFlags{
		clientFlags: addClientFlags(command), stallDuration: fault.DefaultDurationRange, lateDelay: fault.DefaultDurationRange,
		faults: pflag.NewFlagSet("", pflag.ContinueOnError),
	}
	f.faults.DurationVar(&f.networkDelay, "network-delay", 0, "delay of everything the node sends to peers and clients")
	f.faults.DurationVar(&f.diskDelay, "disk-delay", 0, "delay of each flush")
	f.faults.StringSliceVar(&f.request.DropTo, "drop-to", nil, "`nodes` to which the node's frames are dropped")
	f.faults.StringSliceVar(&f.linkDelays, "link-delay", nil, "`NODE=DELAY` added to what the node sends to single peers")
	f.faults.StringSliceVar(&f.zoneDelays, "zone-delay", nil, "`ZONE=DELAY` added to what the node sends to the nodes of a zone")
	f.faults.Float64Var(&f.request.StallPercent, "stall", 0, "`percentage` of the time for which the whole process is stopped, at random moments")
	f.faults.Float64Var(&f.request.CpuPercent, "cpu", 0, "`percentage` of the time for which the process may run, as on an overcommitted machine")
	f.faults.Float64Var(&f.request.LateMessagePercent, "late-messages", 0, "`percentage` of the messages that are late; later ones wait behind them")
	f.faults.Float64Var(&f.request.LateFlushPercent, "late-flushes", 0, "`percentage` of the flushes that are late")
	f.faults.Float64Var(&f.request.LossPercent, "loss", 0, "`percentage` of the sent packets that TCP must retransmit")
	f.faults.StringVar(&f.bandwidth, "bandwidth", "", "limit on all that the node sends, as a `rate` such as 1Mbit or 500kbit")
	f.faults.StringSliceVar(&f.request.ExemptPeers, "exempt", nil, "`nodes` to which no network fault applies")
	command.Flags().AddFlagSet(f.faults)
	command.Flags().Var(&f.stallDuration, "stall-duration", "length of each stall")
	command.Flags().Var(&f.lateDelay, "late-delay", "delay of a late message or flush")
	command.Flags().StringVar(&f.zone, "zone", "", "set the faults of every node in this zone, in place of NODE")
	command.Flags().Bool("clear", false, "remove all faults")
	names := []string{"clear"}
	f.faults.VisitAll(func(flag *pflag.Flag) {
		names = append(names, flag.Name)
		command.MarkFlagsMutuallyExclusive("clear", flag.Name)
	})
	command.MarkFlagsOneRequired(names...)
	return f
}

func newFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fault NODE...",
		Short: "Stall a node, or delay, limit or drop what it sends or flushes",
		Long: "Inject faults into nodes that run with --enable-fault-injection, as the nodes of 'wqkv dev' do.\n" +
			"Each call replaces all faults of the named nodes, at the same time. A restart clears them.",
		Example: `  wqkv fault n3 --network-delay 800ms
  wqkv fault n3 --stall 20 --stall-duration 10ms-100ms
  wqkv fault n3 --loss 3 --late-flushes 10
  wqkv fault n3 --disk-delay 200ms --drop-to n1,n2
  wqkv fault --zone z1 --zone-delay z2=200ms
  wqkv fault n3 --clear`,
	}
	flags := addFaultFlags(command)
	command.RunE = func(command *cobra.Command, nodes []string) (err error) {
		if slices.Contains(nodes, "") || (len(nodes) == 0) == (flags.zone == "") {
			return newUsageError("expected either --zone or at least one NODE, none of them empty")
		}
		ctx, request := command.Context(), &flags.request
		if err := flags.completeRequest(ctx); err != nil {
			return err
		}
		if flags.zone != "" {
			if nodes, err = flags.listZoneNodes(ctx, flags.zone); err != nil {
				return err
			}
		}
		if err := flags.setFaults(ctx, nodes); err != nil {
			return err
		}
		request.Node = strings.Join(nodes, ",")
		return printResult(command, request, func(output io.Writer) {
			if faults := listSetFlags(flags.faults); len(faults) > 0 {
				fmt.Fprintln(output, escapeMessage(fmt.Sprintf("Faults of %s: %s", request.Node, strings.Join(faults, " "))))
			} else {
				fmt.Fprintf(output, "Cleared the faults of %s.\n", escapeText(request.Node))
			}
		})
	}
	return command
}

// setFaults sets the faults of all nodes concurrently, so that no vote moves between their onsets.
// One endpoint forwards the requests. Its own fault would delay them, so that follows their replies.
func (f *faultFlags) setFaults(ctx context.Context, nodes []string) error {
	admin, err := f.openAdmin(ctx, f.endpoints)
	if err != nil {
		return err
	}
	infoContext, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	info, err := admin.GetNodeInfo(infoContext, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
	if err != nil {
		return err
	}
	setFault := func(node string) error {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		request := proto.CloneOf(&f.request)
		request.Node = node
		_, err := admin.SetFault(ctx, connect.NewRequest(request))
		return err
	}
	endpointName := info.Msg.Name
	var forwarded errgroup.Group
	for _, node := range nodes {
		if node != endpointName {
			forwarded.Go(func() error { return setFault(node) })
		}
	}
	err = forwarded.Wait()
	if slices.Contains(nodes, endpointName) {
		err = cmp.Or(err, setFault(endpointName))
	}
	return err
}

func listSetFlags(flags *pflag.FlagSet) (settings []string) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			settings = append(settings, fmt.Sprintf("--%s %v", flag.Name, flag.Value))
		}
	})
	return settings
}

func (f *faultFlags) completeRequest(ctx context.Context) (err error) {
	request := &f.request
	request.NetworkDelay, request.DiskDelay = durationpb.New(f.networkDelay), durationpb.New(f.diskDelay)
	request.StallDuration, request.LateDelay = encodeDurationRange(f.stallDuration), encodeDurationRange(f.lateDelay)
	if request.BitsPerSecond, err = parseBandwidth(f.bandwidth); err != nil {
		return err
	}
	request.LinkDelays = map[string]*durationpb.Duration{}
	for index, assignment := range slices.Concat(f.zoneDelays, f.linkDelays) {
		name, delayText, _ := strings.Cut(assignment, "=")
		delay, err := time.ParseDuration(delayText)
		if err != nil {
			return newUsageError("--link-delay or --zone-delay contains %q, expected NODE=DELAY or ZONE=DELAY, such as n2=30ms", assignment)
		}
		nodes := []string{name}
		if index < len(f.zoneDelays) {
			if nodes, err = f.listZoneNodes(ctx, name); err != nil {
				return err
			}
		}
		for _, node := range nodes {
			request.LinkDelays[node] = durationpb.New(delay)
		}
	}
	return nil
}

func (f *faultFlags) listZoneNodes(ctx context.Context, zone string) (nodes []string, err error) {
	status, err := f.getClusterStatus(ctx)
	for _, node := range status.GetNodes() {
		if node.GetZone() == zone {
			nodes = append(nodes, node.GetName())
		}
	}
	if err == nil && len(nodes) == 0 {
		err = newUsageError("no node is in zone %q", zone)
	}
	return nodes, err
}

func encodeDurationRange(durations fault.DurationRange) *wqkvv1.DurationRange {
	return &wqkvv1.DurationRange{Min: durationpb.New(durations.Min), Max: durationpb.New(durations.Max)}
}

// parseBandwidth returns the bits per second of a rate in the notation of tc(8), or 0 for the empty text.
func parseBandwidth(text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	for unit, factor := range map[string]float64{"kbit": 1e3, "mbit": 1e6, "gbit": 1e9} {
		if digits, hasUnit := strings.CutSuffix(strings.TrimSuffix(strings.ToLower(text), "/s"), unit); hasUnit {
			if number, err := strconv.ParseFloat(digits, 64); err == nil && number*factor >= 1e3 && number*factor <= 1e12 {
				return uint64(number * factor), nil
			}
		}
	}
	return 0, newUsageError("--bandwidth is %q, expected 1kbit to 1000Gbit, such as 1Mbit", text)
}
