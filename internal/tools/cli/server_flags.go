package cli

import (
	"log/slog"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/daemon/server"
)

const (
	allMechanisms = "votes,leaders,replicas,hedging"

	// The upper bounds leave a file that turns out larger than planned far below archive.MaxFileBytes.
	minArchiveFileBytes = 16 << 10
	maxArchiveFileBytes = 64 << 20
	maxArchiveTailBytes = 8 << 20
)

// tuningFlags are the server flags that `dev` also accepts and passes to its nodes.
type tuningFlags struct {
	flagSet     *pflag.FlagSet
	reweighting switchValue
	mechanisms  string
	logLevel    slog.Level
	maxProcs    int
	// archiveFileBytes exists because the option is an int.
	archiveFileBytes int64
}

func newTuningFlags(config *server.Config) *tuningFlags {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	f := &tuningFlags{flagSet: flags, reweighting: true, archiveFileBytes: int64(config.Engine.Archive.MergedFileBytes)}
	flags.Var(&f.reweighting, "reweighting", "off keeps equal votes and leaves leaders and replicas where they are, for comparisons")
	flags.StringVar(&f.mechanisms, "mechanisms", allMechanisms, "`list` of the enabled responses to a slow node, or none, for comparisons")
	flags.Var((*timeoutValue)(&config.Engine.RecoveryTimeout), "recovery-timeout", "how long restarted replicas wait for an unresponsive voter; off waits for every voter")
	flags.StringVar(&config.RuntimeDirectory, "runtime-dir", config.RuntimeDirectory, "`directory` on tmpfs that outlives the process; its file shows a restarted node that its disk is current")
	flags.Var((*sizeValue)(&config.MemoryLimitBytes), "memory-limit", "memory budget of a node, such as 4GiB; near it, new data is refused (default: 90% of the container's or machine's memory)")
	flags.Var((*sizeValue)(&config.MinFreeDiskBytes), "min-free-disk", "free disk space below which a node refuses new data (default 256MiB)")
	flags.Var((*sizeValue)(&config.Engine.MinLogBytes), "min-log-size", "log size below which no checkpoint is written")
	archive := &config.Engine.Archive
	flags.Var((*sizeValue)(&archive.TailBytes), "archive-tail-size", "size at which a shard's recent outcomes become an archive file; its history then takes eight times that; lower it only for tests")
	flags.Var((*sizeValue)(&f.archiveFileBytes), "archive-file-size", "size of a merged archive file, at most 1/64 of --memory-limit; lower it only for tests")
	flags.Var((*sizeValue)(&archive.FilterBytes), "archive-filter-memory", "memory for the filters that spare a new write a read of the archive (default and maximum: 1/4 of --memory-limit)")
	flags.IntVar(&config.Engine.MaxPendingRequests, "max-pending-requests", config.Engine.MaxPendingRequests, "unanswered requests above which a node refuses new ones")
	flags.DurationVar(&config.RequestTimeout, "request-timeout", config.RequestTimeout, "timeout of a gRPC or JSON data request")
	flags.DurationVar(&config.ShutdownTimeout, "shutdown-timeout", config.ShutdownTimeout, "timeout of the leadership handover at shutdown; 1s under dev")
	flags.IntVar(&f.maxProcs, "max-procs", 0, "GOMAXPROCS of a node (default: all cores; under dev, an equal share)")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "minimum `level`: debug, info, warn or error")
	return f
}

// applyToConfig validates the flags and sets the fields of config that depend on several of them.
func (f *tuningFlags) applyToConfig(config *server.Config) error {
	names := strings.Split(f.mechanisms, ",")
	for _, name := range names {
		if f.mechanisms != "none" && !slices.Contains(strings.Split(allMechanisms, ","), name) {
			return newUsageError("--mechanisms contains %q, expected none or a subset of %s", name, allMechanisms)
		}
	}
	config.Engine.Hedging = slices.Contains(names, "hedging")
	if !f.reweighting {
		names = nil
	}
	config.Engine.Mechanisms = planner.Mechanisms{
		MoveVotes:    slices.Contains(names, "votes"),
		MoveLeaders:  slices.Contains(names, "leaders"),
		MoveReplicas: slices.Contains(names, "replicas"),
	}
	config.Engine.Archive.MergedFileBytes = int(f.archiveFileBytes)
	if f.flagSet.Changed("archive-tail-size") {
		config.Engine.Archive.HistoryTailFactor = 2
	}
	switch {
	case f.archiveFileBytes < minArchiveFileBytes || f.archiveFileBytes > maxArchiveFileBytes:
		return newUsageError("--archive-file-size is %d bytes, expected 16KiB to 64MiB", f.archiveFileBytes)
	case config.Engine.Archive.TailBytes == 0 || config.Engine.Archive.TailBytes > maxArchiveTailBytes:
		return newUsageError("--archive-tail-size is %d bytes, expected 1 byte to 8MiB", config.Engine.Archive.TailBytes)
	case f.maxProcs < 0:
		return newUsageError("--max-procs is %d, expected a positive number", f.maxProcs)
	case config.MemoryLimitBytes > 0 && config.MemoryLimitBytes < humanize.MiByte:
		return newUsageError("--memory-limit is %d bytes, expected a size with a unit, such as 12GiB", config.MemoryLimitBytes)
	case config.Engine.MaxPendingRequests < 1:
		return newUsageError("--max-pending-requests is %d, expected a positive number", config.Engine.MaxPendingRequests)
	case config.RequestTimeout <= 0 || config.ShutdownTimeout <= 0:
		return newUsageError("--request-timeout is %v and --shutdown-timeout is %v, expected positive durations", config.RequestTimeout, config.ShutdownTimeout)
	}
	return nil
}

// listArguments returns the flags given on the command line, in a form that `server` parses.
func (f *tuningFlags) listArguments() []string {
	var arguments []string
	f.flagSet.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return arguments
}
