// Package cli implements the commands of the wqkv binary.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Run executes the command line in arguments and returns the exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.SetArgs(separatePositionalArguments(root, arguments))
	// Cobra checks arguments and flags before PreRunE, so an earlier error is a usage error.
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		err := cmp.Or(command.ValidateFlagGroups(), refuseMissingValues(command.Flags(), arguments))
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	defer flushLog(command)
	if err == nil {
		return exitSuccess
	}
	if !isParsed {
		err = usageError{err}
		// Flag parsing stops at the first invalid flag, which can precede --json.
		if slices.Contains(arguments, "--json") {
			cobra.CheckErr(root.PersistentFlags().Set("json", "true"))
		}
	}
	return reportError(command, err)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "wqkv",
		Short: "A replicated, linearizable key-value store with weighted quorums",
		Long:  "wqkv is a replicated, linearizable key-value store with weighted quorums.\n\n" + exitCodeHelp,
		Example: `  wqkv dev --data-dir /tmp/wqkv      # in another terminal
  wqkv add account/1 100 --create
  wqkv add account/1 -30
  wqkv status`,
		Version:       readBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print JSON")
	addCommandGroup(root, "Data",
		append(newWriteCommands(), newGetCommand(), newScanCommand(), newHistoryCommand(), newLookupCommand(), newWatchCommand(),
			newAccountCommand(), newHoldsCommand(), newResolveCommand(), newRequestIDCommand())...)
	addCommandGroup(root, "Cluster", newDevCommand(), newServerCommand(), newProxyCommand(), newInitCommand(), newCertsCommand(),
		newStatusCommand(), newSettingsCommand(), newShardCommand(), newNodeCommand(), newRecoverCommand())
	addCommandGroup(root, "Bulk data", newImportCommand(), newExportCommand(), newBackupCommand(), newRestoreCommand())
	addCommandGroup(root, "Testing", newDemoCommand(), newBenchCommand(), newFaultCommand())
	root.AddCommand(newVersionCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newParentCommand returns a command that only contains subcommands, and fails on an unknown one.
func newParentCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// expectArguments accepts exactly the named positional arguments.
func expectArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) != len(names) {
			return fmt.Errorf("got %d arguments, expected %s", len(arguments), strings.Join(names, " "))
		}
		return nil
	}
}

// refuseMissingValues refuses what an empty shell variable leaves of a flag: an empty value, which would select the
// default, or without quotes the next flag as its value. An empty --cursor or --prefix means what it says.
func refuseMissingValues(flags *pflag.FlagSet, arguments []string) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" && flag.Value.Type() == "string" && flag.Name != "cursor" && flag.Name != "prefix" {
			err = fmt.Errorf("--%s is empty, expected a value", flag.Name)
		}
	})
	findFlag := func(argument string) *pflag.Flag {
		if name, isFlag := strings.CutPrefix(argument, "--"); isFlag {
			return flags.Lookup(name)
		}
		return nil
	}
	for index := 0; index+1 < len(arguments) && arguments[index] != "--"; index++ {
		if next, _, _ := strings.Cut(arguments[index+1], "="); takesValue(findFlag(arguments[index])) && findFlag(next) != nil {
			return fmt.Errorf("%s is followed by the flag %s, expected a value", arguments[index], next)
		}
	}
	return err
}

var negativeNumberPattern = regexp.MustCompile(`^-[0-9]`)

// separatePositionalArguments moves the positional arguments behind "--" if one may be
// a negative number, which the flag parser would take for a shorthand flag.
func separatePositionalArguments(root *cobra.Command, arguments []string) []string {
	command, remaining, err := root.Find(arguments)
	if err != nil || command == root || !slices.ContainsFunc(remaining, negativeNumberPattern.MatchString) {
		return append([]string{}, arguments...) // cobra reads os.Args in place of a nil slice
	}
	flags, positional := strings.Fields(command.CommandPath())[1:], []string{"--"}
	for index := 0; index < len(remaining); index++ {
		switch argument := remaining[index]; {
		case argument == "--":
			return slices.Concat(flags, positional, remaining[index+1:])
		case len(argument) < 2 || argument[0] != '-' || negativeNumberPattern.MatchString(argument):
			positional = append(positional, argument)
		case !takesValue(command.Flag(strings.TrimPrefix(argument, "--"))):
			flags = append(flags, argument)
		case index+1 == len(remaining):
			return append(flags, argument) // the parser reports the missing value
		default:
			flags = append(flags, argument, remaining[index+1])
			index++
		}
	}
	return append(flags, positional...)
}

func takesValue(flag *pflag.Flag) bool { return flag != nil && flag.NoOptDefVal == "" }
