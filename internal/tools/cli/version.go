package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by release builds: -ldflags "-X bunting.example/wqkv/internal/tools/cli.releaseVersion=v1.0.0".
var releaseVersion string

type buildInfo struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func readBuildInfo() buildInfo {
	var moduleVersion string
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		moduleVersion = info.Main.Version
	}
	return buildInfo{cmp.Or(releaseVersion, moduleVersion, "(devel)"), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  wqkv version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			info := readBuildInfo()
			return printResult(command, info, func(output io.Writer) { fmt.Fprintln(output, "wqkv", info.Version, info.GoVersion, info.Platform) })
		},
	}
}
