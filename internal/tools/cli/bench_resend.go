package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/tools/loadgen"
)

func newBenchResendCommand() *cobra.Command {
	options := &benchOptions{isHedging: true}
	command := &cobra.Command{
		Use:   "resend FILE",
		Short: "Resend the writes of an earlier run, and verify their first outcomes",
		Long: `Resend the writes in the --outcome-file of an earlier run, and compare each answer with the
first one. Each write is retried for --timeout. Exit code 3: not all got their first outcome.`,
		Example: `  wqkv bench --idempotency-keys --outcome-file outcomes.jsonl
  wqkv bench resend outcomes.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	options.connection = addClientFlags(command)
	options.addInterfaceFlag(command.Flags())
	allowsExpired := command.Flags().Bool("allow-expired", false, "accept the refusal of a write that is older than a finite idempotency_retention")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if err := options.validateInterface(); err != nil {
			return usageError{err}
		}
		file, err := os.Open(paths[0])
		if err != nil {
			return err
		}
		defer file.Close()
		store, err := options.openStore(command.Context(), options.interfaceName)
		if err != nil {
			return err
		}
		defer store.Close()
		report, err := loadgen.Resend(command.Context(), store, file, options.connection.timeout)
		if err != nil {
			return fmt.Errorf("%s: %w", paths[0], err)
		}
		if err := printResendReport(command, &report); err != nil {
			return err
		}
		switch {
		case report.ResentCount == 0:
			return rejectionError{errors.New("verification was inconclusive: the file has no write")}
		case report.DifferentCount > 0 || report.FailedCount > 0 || report.ExpiredCount > 0 && !*allowsExpired:
			return rejectionError{fmt.Errorf("verification failed: %d resends did not get their first outcome", report.ResentCount-report.SameCount)}
		}
		return nil
	}
	return command
}

func printResendReport(command *cobra.Command, report *loadgen.ResendReport) error {
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "resent %d writes in %.1f s: %d got their first outcome, %d another answer, %d expired, %d failed\n",
			report.ResentCount, report.DurationSeconds, report.SameCount, report.DifferentCount, report.ExpiredCount, report.FailedCount)
		for _, violation := range report.Violations {
			fmt.Fprintln(output, "violation:", escapeMessage(violation))
		}
		if report.FirstFailure != "" {
			fmt.Fprintln(output, "first failure:", escapeMessage(report.FirstFailure))
		}
	})
}
