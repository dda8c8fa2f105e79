package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/daemon/server"
	"bunting.example/wqkv/internal/tools/devcluster"
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, with one process per node",
		Long: `Run a cluster on loopback until SIGINT or SIGTERM. An existing --data-dir is reopened with its data.

When all shards serve, DIR/cluster.json lists each node's id, pid, zone, api_url, data_dir and command.
A node that exits is not restarted: run its command. Node logs are DIR/n1.log and so on.`,
		Example: `  wqkv dev
  wqkv dev --nodes 42 --zones 3 --data-dir /tmp/wqkv-42 --base-port 8400
  wqkv dev --data-dir /tmp/wqkv-fixed --reweighting=off`,
		Args: cobra.NoArgs,
	}
	var config devcluster.Config
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "wqkv-data", "`directory` of the nodes' data and logs")
	flags.IntVar(&config.NodeCount, "nodes", 0, fmt.Sprintf("number of nodes (default %d)", devcluster.DefaultNodeCount))
	flags.IntVar(&config.ZoneCount, "zones", 0, "number of zones (default 1)")
	flags.IntVar(&config.BasePort, "base-port", 0, fmt.Sprintf("port of n1; node i listens on base-port + i - 1 (default %d)", devcluster.DefaultBasePort))
	startTimeout := flags.Duration("start-timeout", 5*time.Minute, "timeout for all shards to serve")
	buildSettings := addClusterSettingsFlags(command)
	serverConfig := server.DefaultConfig()
	tuning := newTuningFlags(&serverConfig)
	flags.AddFlagSet(tuning.flagSet)

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := refuseZeroFlags(command, "nodes", "zones", "base-port"); err != nil {
			return err
		}
		if err := tuning.applyToConfig(&serverConfig); err != nil {
			return err
		}
		if config.Settings, err = buildSettings(); err != nil {
			return err
		}
		if config.BinaryPath, err = os.Executable(); err != nil {
			return err
		}
		config.ServerArguments = tuning.listArguments()
		config.WaitForEqualVotes = !serverConfig.Engine.Mechanisms.MoveVotes
		return runDevCluster(command, config, *startTimeout)
	}
	return command
}

func runDevCluster(command *cobra.Command, config devcluster.Config, startTimeout time.Duration) error {
	ctx := command.Context()
	config.OnProgress = newProgressLogger(command).printLine
	config.OnNodeExit = func(id string, state *os.ProcessState) {
		if ctx.Err() == nil {
			command.PrintErrf("Node %s exited (%v). Its command in %s restarts it.\n", id, state, devcluster.ClusterFileName)
		}
	}
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startContext, config)
	if err != nil {
		return err
	}
	description := cluster.Describe()
	// A closed stdout is no reason to stop the cluster: cluster.json has the same content.
	_ = printResult(command, description, func(output io.Writer) {
		fmt.Fprintln(output, "NODE\tZONE\tPID\tURL")
		for _, node := range description.Nodes {
			fmt.Fprintf(output, "%s\t%s\t%d\t%s\n", node.ID, node.Zone, node.PID, node.APIURL)
		}
		fmt.Fprintf(output, "\nAll shards are serving. Data and logs are in %s. Press Ctrl-C to stop.\n", escapeText(config.DataDirectory))
		if endpoints := cluster.ListEndpoints(); endpoints[0] != devcluster.ListDefaultEndpoints()[0] {
			fmt.Fprintf(output, "For other commands: export WQKV_ENDPOINTS=%s\n", strings.Join(endpoints[:min(len(endpoints), 4)], ","))
		}
	})
	<-ctx.Done()
	command.PrintErrln("Stopping the nodes.")
	return cluster.Stop()
}
