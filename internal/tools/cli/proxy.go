package cli

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/internal/frontend/proxy"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

// Without a certificate the proxy gives a local user nothing that the nodes do not.
const (
	defaultProxyAddress = "127.0.0.1:7390"
	// defaultProxySocket is in the working directory. In a shared one such as /tmp, another user could create it first.
	defaultProxySocket = "unix:wqkv-proxy.sock"
)

func newProxyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve the data API beside an application, with the Go client's routing",
		Long: `Serve the data API as gRPC and JSON, with /readyz and /metrics, until SIGINT or SIGTERM. The proxy sends each
request straight to its replicas, avoids slow nodes, and stores nothing.

Every caller acts with the proxy's certificate, so it listens only on loopback or on a Unix socket.
Any user of the machine can reach loopback, so with a certificate the default is a socket, which admits
only those whom --socket-mode allows.`,
		Example: `  wqkv proxy --listen unix:/run/payments/wqkv.sock --endpoints https://10.0.0.1:7400,https://10.0.0.2:7400 \
    --tls-ca certs/ca.crt --tls-cert certs/payments.crt --tls-key certs/payments.key
  wqkv proxy    # for the local dev cluster, on 127.0.0.1:7390`,
		Args: cobra.NoArgs,
	}
	connection := addClientFlags(command)
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	address := flags.String("listen", "", "loopback `host:port`, or unix:PATH (default: "+defaultProxySocket+" with a certificate, else "+defaultProxyAddress+")")
	modeText := flags.String("socket-mode", "600", "octal `permissions` of a Unix socket; 660 admits the proxy's group")
	shutdownTimeout := flags.Duration("shutdown-timeout", defaultClientTimeout+5*time.Second, "how long a shutdown waits for the requests in flight")
	var logLevel slog.Level
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "minimum `level`: debug, info, warn or error")
	command.Flags().AddFlagSet(flags)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := loadUnsetFlags(flags); err != nil {
			return err
		}
		mode, err := strconv.ParseUint(*modeText, 8, 9)
		if err != nil {
			return newUsageError("--socket-mode is %q, expected octal permissions such as 600", *modeText)
		}
		if *shutdownTimeout <= 0 {
			return newUsageError("--shutdown-timeout is %v, expected a positive duration", *shutdownTimeout)
		}
		defaultAddress := defaultProxyAddress
		if connection.tlsConfig != nil {
			defaultAddress = defaultProxySocket
		}
		listener, err := proxy.Listen(cmp.Or(*address, defaultAddress), fs.FileMode(mode))
		if errors.Is(err, proxy.ErrInvalidAddress) {
			return usageError{err}
		} else if err != nil {
			return err
		}
		logger, logQueue := startLogging(command, logLevel)
		slog.SetDefault(logger) // The credential logs a failed reload there.
		return proxy.Run(command.Context(), proxy.Config{
			Listener: listener, ShutdownTimeout: *shutdownTimeout, Logger: logger, LogQueue: logQueue,
			Router: router.Config{
				Endpoints: connection.endpoints, ClusterID: connection.getClusterID(),
				Dialer: transport.Dialer{TLS: connection.tlsConfig}, Timeout: connection.timeout,
			},
		})
	}
	return command
}
