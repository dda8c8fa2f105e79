package cli

import (
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/tools/loadgen"
)

func newBenchMergeCommand() *cobra.Command {
	var options loadgen.MergeOptions
	var windowTexts []string
	var readsBalances bool
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Merge and verify the result files of a distributed run",
		Long: `Merge the generators' histograms, verify every balance and check the recorded
histories for linearizability. The balances are those that the generators read
back at the end of the run, so no cluster is needed unless --read-balances is given.
Exit code 3: not verified.`,
		Example: "  wqkv bench merge generator-*.result --window healthy=0-30 --window onset=30-31",
		Args:    cobra.MinimumNArgs(1),
	}
	connection := addClientFlags(command)
	command.Flags().StringArrayVar(&windowTexts, "window", nil, benchWindowHelp)
	command.Flags().DurationVar(&options.ClockError, "clock-error", 50*time.Millisecond, "largest difference between two generators' clocks")
	command.Flags().BoolVar(&readsBalances, "read-balances", false, "read every balance from the cluster now")
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		if options.ClockError < 0 {
			return newUsageError("--clock-error %v must not be negative", options.ClockError)
		}
		results := make([]*loadgen.Result, len(paths))
		for index, path := range paths {
			if results[index], err = loadgen.ReadResultFile(path); err != nil {
				return err
			}
		}
		if options.Windows, err = loadgen.ParseWindows(windowTexts, results[0].Plan.Duration); err != nil {
			return usageError{err}
		}
		if readsBalances {
			if options.Store, err = loadgen.OpenClientStore(command.Context(), connection.buildClientConfig()); err != nil {
				return err
			}
			defer options.Store.Close()
		}
		options.Progress = command.ErrOrStderr()
		report, err := loadgen.Merge(command.Context(), results, options)
		if err != nil {
			return err
		}
		if err := printBenchReport(command, &report); err != nil {
			return err
		}
		return checkBenchVerified(&report)
	}
	return command
}
