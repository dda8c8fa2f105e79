package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, their health, and the shards that need attention",
		Long: `Show nodes, their health, and the shards that need attention.

--check is the gate for a restart or a wipe. It succeeds only if every shard serves, no node is
still catching up or fetching archive files, and every shard tolerates the loss of any one more
node. With --without, it checks the loss of the named nodes instead, whether they are running or
not. It waits up to --timeout for replicas that lag on healthy nodes.`,
		Example: `  wqkv status
  wqkv status --events
  wqkv status --hot-keys
  wqkv status --shards --json
  wqkv status --check > /dev/null && echo "any one node can be restarted"
  wqkv status --check --without n3 > /dev/null && echo "n3 can be wiped"`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	showsShards := command.Flags().Bool("shards", false, "also show every shard's vote table")
	showsEvents := command.Flags().Bool("events", false, "also show the recent elections, vote changes and faults")
	showsHotKeys := command.Flags().Bool("hot-keys", false, "also show the busiest keys and shards of the last 5 s; keys need the read role")
	isCheck := command.Flags().Bool("check", false, "exit with code 4 unless a node can be stopped or wiped now")
	stoppedNames := command.Flags().StringSlice("without", nil, "with --check: the `nodes` to stop or wipe, separated by commas")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("without") && (!*isCheck || len(*stoppedNames) == 0) {
			return newUsageError("--without requires --check and at least one node name")
		}
		request := &wqkvv1.GetClusterStatusRequest{IncludeShards: *showsShards || *isCheck, IncludeEvents: *showsEvents, IncludeHotKeys: *showsHotKeys}
		getStatus := func() (*wqkvv1.ClusterStatus, error) {
			status, err := flags.fetchStatusWithReadyFallback(command.Context(), request)
			slices.SortFunc(status.GetNodes(), clusterstatus.CompareNames)
			return status, err
		}
		status, err := getStatus()
		for deadline := time.Now().Add(flags.timeout); *isCheck && err == nil; status, err = getStatus() {
			checkError := checkMaintenance(status, *stoppedNames)
			if checkError == nil {
				break
			} else if connect.CodeOf(checkError) != connect.CodeUnavailable || !clusterstatus.AwaitsOnlyReplicas(status, *stoppedNames) ||
				time.Now().After(deadline) || !timeutil.Sleep(command.Context(), pollInterval) {
				return checkError
			}
		}
		if err != nil {
			return err
		}
		if !*showsShards {
			status.Shards = nil
		}
		return printResult(command, status, func(output io.Writer) {
			printClusterStatus(output, status)
			if *showsHotKeys {
				printHotKeys(output, status)
			}
		})
	}
	return command
}

func checkMaintenance(status *wqkvv1.ClusterStatus, stoppedNames []string) error {
	for _, name := range stoppedNames {
		if !slices.ContainsFunc(status.Nodes, func(node *wqkvv1.NodeSummary) bool { return node.Name == name }) {
			return newUsageError("--without contains %q, which is not a node of the cluster", name)
		}
	}
	if err := clusterstatus.CheckMaintenance(status, stoppedNames); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

func printClusterStatus(output io.Writer, status *wqkvv1.ClusterStatus) {
	keyCount := fmt.Sprintf("%d keys", status.GetKeyCount())
	if status.GetKeyCountIsPartial() {
		keyCount = "key count unknown"
	}
	fmt.Fprintf(output, "Cluster %s: %d nodes, %d data shards, %d replicas each, %s, map version %d\n", escapeText(status.GetClusterName()),
		len(status.GetNodes()), status.GetSettings().GetShardCount(), status.GetSettings().GetReplicaCount(), keyCount, status.GetMapVersion())
	fmt.Fprintf(output, "ID %016x, protocol version %d\n\n", status.GetClusterId(), status.GetProtocolVersion())
	printNodeTable(output, status)
	fmt.Fprintf(output, "\nShards not serving:\t%s\nShards below margin:\t%s\nShards moving:\t%s\n", clusterstatus.FormatKnownShards(status, status.GetShardsNotServing()),
		clusterstatus.FormatKnownShards(status, status.GetShardsBelowMargin()), clusterstatus.FormatKnownShards(status, status.GetShardsMoving()))
	if len(status.GetShardsUnknown()) > 0 {
		fmt.Fprintf(output, "Shards unknown:\t%s\n", clusterstatus.FormatShardList(status.GetShardsUnknown()))
	}
	fmt.Fprintf(output, "Zones:\t%s\n", escapeMessage(clusterstatus.DescribeZoneLoss(status)))
	if load := status.GetLoad(); load != nil {
		prefix := clusterstatus.GetRatePrefix(status)
		fmt.Fprintf(output, "Read attempts:\t%s%.0f/s, %s\n", prefix, load.GetReads().GetPerSecond(), clusterstatus.DescribeLatency(load.GetReads()))
		fmt.Fprintf(output, "Write attempts:\t%s%.0f/s, %s\n", prefix, clusterstatus.SumWriteAttempts(load), clusterstatus.DescribeWrites(load))
		fmt.Fprintf(output, "Failed attempts:\t%s%.1f/s\n", prefix, load.GetFailuresPerSecond())
	}
	if status.GetPayments() != nil {
		held, inTransit := clusterstatus.DescribePayments(status)
		fmt.Fprintf(output, "Held:\t%s\nIn transit:\t%s\n", held, inTransit)
	}
	if status.GetArchive() != nil {
		fmt.Fprintf(output, "Archive:\t%s\n", clusterstatus.DescribeArchive(status))
	}
	notes := slices.Concat(clusterstatus.ListWarnings(status), clusterstatus.ListCaveats(status))
	if refusal := clusterstatus.DescribeWriteRefusal(status); refusal != "" {
		notes = slices.Insert(notes, 0, refusal)
	}
	for index, caveat := range notes {
		if index == 0 {
			fmt.Fprintln(output)
		}
		fmt.Fprintln(output, escapeMessage(caveat))
	}
	if len(status.GetUnavailableFiles()) > 0 {
		printUnavailableFiles(output, status.GetUnavailableFiles())
	}
	if len(status.GetShards()) > 0 {
		printShardTable(output, status)
	}
	if len(status.GetEvents()) > 0 {
		printEventTable(output, status)
	}
}

func printNodeTable(output io.Writer, status *wqkvv1.ClusterStatus) {
	prefix := clusterstatus.GetTableCountPrefix(status)
	fmt.Fprintln(output, "NODE\tADDRESS\tZONE\tCELL\tHEALTH\tRTT\tFLUSH\tLEADERS\tREPLICAS\tVOTES\tARCHIVE\tFULL IN\tVERSION\tNOTES")
	for _, node := range status.GetNodes() {
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			escapeText(node.GetName()), escapeText(node.GetAddress()), escapeText(cmp.Or(node.GetZone(), "-")), node.GetCell(), clusterstatus.FormatHealth(node),
			formatLatency(node.GetRoundTripMs()), formatLatency(node.GetFlushMs()), clusterstatus.FormatLeaderCount(status, node),
			fmt.Sprint(prefix, node.GetReplicaCount()), fmt.Sprint(prefix, node.GetVotes()),
			clusterstatus.FormatArchiveSize(node), clusterstatus.FormatTimeUntilFull(node),
			escapeText(clusterstatus.FormatVersion(node)), escapeText(describeNodeWithDuration(node)))
	}
}

func printShardTable(output io.Writer, status *wqkvv1.ClusterStatus) {
	tenses := clusterstatus.NewTenses(status)
	fmt.Fprintln(output, "\nSHARD\tEPOCH\tLEADER\tR\tW\tVOTES\tREASON")
	for _, shard := range status.GetShards() {
		if len(shard.GetMembers()) == 0 {
			fmt.Fprintf(output, "%d\t?\t?\t?\t?\t?\tno replica answered\n", shard.GetShard())
			continue
		}
		reason := tenses.RestateCause(shard.GetReason())
		if shard.GetChanging() {
			reason = "not yet committed: " + reason
		}
		fmt.Fprintf(output, "%d\t%d\t%s\t%d\t%d\t%s\t%s\n", shard.GetShard(), shard.GetEpoch(), escapeText(cmp.Or(shard.GetLeader(), "?")),
			shard.GetReadThreshold(), shard.GetWriteThreshold(), formatVotes(shard.GetMembers()), escapeText(reason))
	}
}

func printUnavailableFiles(output io.Writer, files []*wqkvv1.UnavailableFile) {
	fmt.Fprintln(output, "\nFILE WITHOUT A GOOD COPY\tSHARD\tCONTENT\tRECORDS\tWRITES UNTIL (UTC)\tSOUGHT BY")
	for _, file := range files {
		fmt.Fprintf(output, "%s\t%d\t%s\t%d\t%s\t%s\n", escapeText(file.GetName()), file.GetShard(), clusterstatus.DescribeContent(file), file.GetRecordCount(),
			clusterstatus.FormatLastWrite(file), escapeText(strings.Join(file.GetReporters(), ",")))
	}
}

func describeNodeWithDuration(node *wqkvv1.NodeSummary) string {
	notes := clusterstatus.DescribeNode(node)
	if seconds := node.GetFaultySeconds(); seconds > 0 {
		return fmt.Sprintf("faulty for %v: %s", time.Duration(seconds)*time.Second, notes)
	}
	return notes
}

// printEventTable prints the newest event last, like a log.
func printEventTable(output io.Writer, status *wqkvv1.ClusterStatus) {
	tenses := clusterstatus.NewTenses(status)
	fmt.Fprintln(output, "\nFROM (UTC)\tUNTIL\tEVENT\tCAUSE\tWHERE")
	for _, event := range slices.Backward(status.GetEvents()) {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", time.UnixMilli(event.GetFirstUnixMs()).UTC().Format(time.DateTime+".000"),
			time.UnixMilli(event.GetLastUnixMs()).UTC().Format(time.TimeOnly+".000"), escapeText(event.GetKind()),
			escapeText(tenses.RestateCause(event.GetDetail())), escapeText(clusterstatus.DescribeEventScope(event)))
	}
}

// formatLatency returns "-" for zero, which means unknown.
func formatLatency(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1fms", milliseconds)
}
