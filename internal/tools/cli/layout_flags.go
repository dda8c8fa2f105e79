package cli

import "github.com/spf13/pflag"

// layoutFlags accept layouts that init, or a node's departure, would be refused for.
type layoutFlags struct {
	allowsCriticalZones, allowsExcessLinkMemory bool
}

func (f *layoutFlags) addTo(flags *pflag.FlagSet) {
	flags.BoolVar(&f.allowsCriticalZones, "allow-critical-zones", false, "accept a layout in which the loss of one zone stops a shard")
	addLinkMemoryFlag(flags, &f.allowsExcessLinkMemory)
}

func addLinkMemoryFlag(flags *pflag.FlagSet, isAllowed *bool) {
	flags.BoolVar(isAllowed, "allow-excess-link-memory", false, "accept a layout in which transfers between all shards would keep over a tenth of a node's memory-limit")
}
