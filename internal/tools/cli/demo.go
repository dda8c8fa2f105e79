package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/tools/devcluster"
)

func newDemoCommand() *cobra.Command {
	var rate float64
	var basePort int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Show votes moving off a slow node, on a temporary cluster under load",
		Long: `Start a temporary cluster of seven processes, run the wallet workload, delay one
node's messages by 800 ms, then stall another at random moments, show their votes and
leaderships moving, verify every balance and remove the cluster. It takes about 25 seconds.`,
		Example: "  wqkv demo\n  wqkv demo --rate 20000 --base-port 8400",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if command.Flags().Changed("base-port") && basePort < 1 {
				return newUsageError("--base-port is %d, expected a positive value; omit it for any free ports", basePort)
			}
			run := newDemoRun(command, rate)
			if err := run.config.Validate(); err != nil {
				return usageError{err}
			}
			directory, err := os.MkdirTemp("", "wqkv-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			fmt.Fprintf(run.output, "Starting %d nodes in %s\n", devcluster.DefaultNodeCount, escapeText(directory))
			cluster, err := startDemoCluster(command.Context(), directory, cmp.Or(basePort, devcluster.AnyBasePort))
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, cluster.Stop()) }()
			return run.runScenario(cluster)
		},
	}
	command.Flags().Float64Var(&rate, "rate", 1000, "operations per second")
	command.Flags().IntVar(&basePort, "base-port", 0, "port of n1; node i listens on base-port + i - 1 (default: any free ports)")
	return command
}

func startDemoCluster(ctx context.Context, directory string, basePort int) (*devcluster.Cluster, error) {
	binaryPath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return devcluster.Start(ctx, devcluster.Config{BinaryPath: binaryPath, DataDirectory: directory, BasePort: basePort})
}
