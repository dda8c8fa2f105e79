package cli

import (
	"errors"
	"runtime"

	"github.com/peterbourgon/ff/v3"
	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/daemon/server"
	"bunting.example/wqkv/internal/network/identity"
)

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one node",
		Long: `Run one node until SIGINT or SIGTERM. With an empty or copied data directory, it waits for 'wqkv init'
or 'wqkv node add'.

Each setting comes from its flag, else from its environment variable (--data-dir is WQKV_DATA_DIR),
else from the TOML file named by --config (data-dir = "..."). An unknown key in the file is an error.`,
		Example: `  wqkv server --name n1 --data-dir /var/lib/wqkv --listen :7400 --zone a \
    --tls-ca certs/ca.crt --tls-cert certs/n1.crt --tls-key certs/n1.key
  WQKV_NAME=n1 wqkv server --config /etc/wqkv/wqkv.toml`,
		Args: cobra.NoArgs,
	}
	loadConfig := addServerFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, maxProcs, err := loadConfig()
		if err != nil {
			return err
		}
		runtime.GOMAXPROCS(maxProcs) // zero changes nothing
		if err = server.Run(command.Context(), config); errors.Is(err, server.ErrInvalidConfig) {
			return usageError{err}
		}
		return err
	}
	return command
}

// addServerFlags adds the flags of `server`, and returns the function that resolves them after parsing.
func addServerFlags(command *cobra.Command) func() (config server.Config, maxProcs int, err error) {
	config := server.DefaultConfig()
	config.BinaryVersion = readBuildInfo().Version
	flags := command.Flags()
	configPath := flags.String("config", "", "TOML `file` of settings, with the flag names as keys")
	flags.StringVar(&config.Name, "name", "", "the node's name, unique in its cluster (required)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` of the node's log and checkpoints (required)")
	flags.StringVar(&config.ClusterName, "cluster-name", config.ClusterName, "the cluster's name; another cluster's data directory is refused")
	rejoinClusterID := flags.String("rejoin-cluster-id", "", "rejoin the cluster with this `ID` from an empty or copied data directory, at the same address and without 'wqkv node add'")
	flags.StringVar(&config.ListenAddress, "listen", config.ListenAddress, "`host:port` for clients, peers, metrics and the status page")
	flags.StringVar(&config.AdvertiseAddress, "advertise-address", "", "`host:port` at which others now reach the node (default: the address given to init, or a new one if the node has moved)")
	flags.Uint8Var((*uint8)(&config.MaxProtocolVersion), "max-protocol-version", uint8(config.MaxProtocolVersion), "keep the cluster at or below this protocol `version`, so that an upgrade can be rolled back")
	flags.StringVar(&config.Zone, "zone", "", "failure zone; a shard's replicas are spread evenly over zones")
	flags.StringVar(&config.Machine, "machine", "", "name shared by the nodes of one machine, which then store different shards")
	flags.IntVar(&config.Capacity, "capacity", config.Capacity, "relative share of replicas and leaders; by default 2 * CPUs - 1, at most 7")
	addTLSFlags(flags, &config.TLS)
	flags.StringVar(&config.DenyListFile, "tls-deny-list", "", "`file` of revoked certificate names, one per line; reread every second")
	flags.StringVar(&config.GrantsFile, "tls-grants", "", "TOML `file` that limits each read and write certificate to operations on key prefixes; reread every second")
	flags.IntVar(&config.MaxClientConnections, "max-client-connections", config.MaxClientConnections, "with TLS, the most connections of the monitor, read and write roles")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow listening beyond loopback without TLS; every caller then has full access")
	flags.BoolVar(&config.EnableFaultInjection, "enable-fault-injection", false, "accept 'wqkv fault', for tests and drills")
	flags.BoolVar(&config.AllowVolatileStorage, "allow-volatile-storage", false, "accept a data directory on tmpfs or ramfs, for tests; a power loss erases it")
	tuning := newTuningFlags(&config)
	flags.AddFlagSet(tuning.flagSet)

	return func() (server.Config, int, error) {
		if err := loadUnsetFlags(flags, ff.WithConfigFileVia(configPath), ff.WithConfigFileParser(parseConfigFile)); err != nil {
			return config, 0, err
		}
		if config.Name == "" || config.DataDirectory == "" {
			return config, 0, newUsageError("--name and --data-dir are required")
		}
		var err error
		if config.RejoinClusterID, err = identity.ParseClusterID(*rejoinClusterID); err != nil {
			return config, 0, newUsageError("--rejoin-cluster-id: %v", err)
		}
		config.Logger, config.LogQueue = startLogging(command, tuning.logLevel)
		err = tuning.applyToConfig(&config)
		return config, tuning.maxProcs, err
	}
}
