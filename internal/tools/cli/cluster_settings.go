package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the cluster's settings",
		Example: `  wqkv settings
  wqkv settings set read_only=true`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := callWithReadyFallback(command.Context(), flags, wqkvv1connect.AdminClient.GetSettings, &wqkvv1.GetSettingsRequest{})
		if err != nil {
			return err
		}
		return printSettings(command, list)
	}
	command.AddCommand(newSettingsSetCommand())
	return command
}

func newSettingsSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME=VALUE...",
		Short: "Change settings under load",
		Long: "Change all the named settings, or none, and print the result. The command succeeds once no shard can act on\n" +
			"the earlier values. Otherwise it names the nodes that it waits for; the change stays stored, and reaches them later.",
		Example: `  wqkv settings set history_retention=2160h
  wqkv settings set idempotency_retention=720h --confirm
  wqkv settings set rebuild_delay=30m max_concurrent_moves=1`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(command)
	isConfirmed := command.Flags().Bool("confirm", false, "allow a shorter retention, which deletes older outcomes or history")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &wqkvv1.SetSettingsRequest{Values: map[string]string{}, Confirm: *isConfirmed}
		for _, argument := range arguments {
			name, value, isAssignment := strings.Cut(strings.ToValidUTF8(argument, "\ufffd"), "=")
			if !isAssignment {
				return newUsageError("argument is %q, expected NAME=VALUE", argument)
			}
			if _, ok := request.Values[name]; ok {
				return newUsageError("setting %q is given twice", name)
			}
			request.Values[name] = value
		}
		list, err := callWithReadyFallback(command.Context(), flags, wqkvv1connect.AdminClient.SetSettings, request)
		if err != nil {
			return err
		}
		return printSettings(command, list)
	}
	return command
}

// printSettings prints, under --json, one object with each setting's value, in which integers and bools are not strings.
func printSettings(command *cobra.Command, list *wqkvv1.SettingList) error {
	values := map[string]any{}
	for _, setting := range list.Settings {
		values[setting.Name] = setting.Value
		if setting.Name == "default_asset" { // 978 and T are names
			continue
		}
		if number, err := strconv.Atoi(setting.Value); err == nil {
			values[setting.Name] = number
		} else if isTrue, err := strconv.ParseBool(setting.Value); err == nil {
			values[setting.Name] = isTrue
		}
	}
	return printResult(command, values, func(output io.Writer) {
		fmt.Fprintln(output, "SETTING\tVALUE\tCHANGEABLE\tDESCRIPTION")
		for _, setting := range list.Settings {
			changeable := "no"
			if setting.Changeable {
				changeable = "yes"
			}
			fmt.Fprintf(output, "%s\t%s\t%s\t%s\n",
				escapeText(setting.Name), escapeText(setting.Value), changeable, escapeText(setting.Description))
		}
	})
}
