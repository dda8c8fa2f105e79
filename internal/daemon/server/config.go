// Package server runs one node and serves its port: the data and admin APIs as
// gRPC and JSON, framed client and peer connections, and health checks.
package server

import (
	"log/slog"
	"net"
	"runtime"
	"time"

	"bunting.example/wqkv/internal/base/logqueue"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/security"
)

// Config contains the settings of `wqkv server`. Start from DefaultConfig.
type Config struct {
	// Name identifies the node in its cluster. It is required.
	Name        string
	ClusterName string
	// RejoinClusterID, if not 0, is the cluster that the node rejoins by itself with an empty directory, or with a copy at
	// its registered address. It is off because nodes that start before their volumes are mounted then join too, and a
	// majority of them stops shards. Turn it on where lost disks are replaced unattended. See journal/node-admission.md.
	RejoinClusterID identity.ClusterID
	// DataDirectory is required.
	DataDirectory string
	// RuntimeDirectory is on tmpfs and outlives the process. It receives the flush marker.
	RuntimeDirectory string
	// ListenAddress is host:port. The address that others dial is given to Init or AddNodes.
	ListenAddress string
	// AdvertiseAddress, if set, replaces the node's address in the cluster map once the peers reach the node there.
	AdvertiseAddress string
	// Listener, if set, is used instead of ListenAddress. Run closes it.
	Listener net.Listener

	// Zone, Machine and Capacity are recorded when the node joins its cluster.
	Zone string
	// Machine is shared by the nodes of one machine; empty means a machine of its own.
	Machine string
	// Capacity is the node's relative share of replicas and leaders.
	Capacity int

	// TLS is the node's credential. When set, every caller needs a client certificate.
	TLS security.Files
	// DenyListFile names the revoked certificates; see security.ReadDenyList. It requires TLS.
	DenyListFile string
	// GrantsFile limits the certificates below the admin role to operations on key prefixes; see package grant. It requires TLS.
	GrantsFile string
	// MaxClientConnections limits the connections below the admin role. It applies only with TLS.
	MaxClientConnections int
	// Insecure allows listening beyond loopback without TLS. It is off because
	// every caller then has full access; turn it on only on an isolated test
	// network. See journal/security.md.
	Insecure bool
	// EnableFaultInjection allows Admin.SetFault. It is off because a fault degrades
	// the node until cleared; turn it on for tests and drills. See journal/security.md.
	EnableFaultInjection bool
	// AllowVolatileStorage allows a DataDirectory on tmpfs or ramfs. It is off because a power loss then
	// erases acknowledged writes; turn it on only for test nodes. See journal/k13-damaged-and-volatile-files.md.
	AllowVolatileStorage bool

	// BinaryVersion is reported in status and metrics.
	BinaryVersion string
	// MaxProtocolVersion below protocol.Latest keeps the cluster's version from rising, and so keeps a rollback
	// possible. Lower it only for an upgrade, since newer features wait for it. See journal/upgrades.md.
	MaxProtocolVersion protocol.Version

	Engine engine.Options
	// MemoryLimitBytes and MinFreeDiskBytes are the limits at which the node refuses
	// new data. Zero selects the defaults of node.Config.
	MemoryLimitBytes int64
	MinFreeDiskBytes int64
	// RequestTimeout bounds a data request, whether or not its caller sets a deadline.
	RequestTimeout time.Duration
	// ShutdownTimeout bounds the leadership handover, and then the wait for requests in flight.
	ShutdownTimeout time.Duration
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// LogQueue, if set, is the output of Logger. Its dropped lines are a metric.
	LogQueue *logqueue.Writer

	// Tests lower these limits. Zero selects the defaults.
	maxResponseBytes int64
	maxBufferBytes   int
	stallTimeout     time.Duration
}

// DefaultConfig returns the production settings, without Name and DataDirectory.
func DefaultConfig() Config {
	options := engine.DefaultOptions()
	options.Archive.FilterBytes = 0
	return Config{
		MaxProtocolVersion:   protocol.Latest,
		ClusterName:          "wqkv",
		RuntimeDirectory:     storage.GetDefaultRuntimeDirectory(),
		ListenAddress:        "127.0.0.1:7400",
		Capacity:             placement.ChooseCapacity(runtime.NumCPU()),
		MaxClientConnections: 10_000,
		Engine:               options,
		RequestTimeout:       5 * time.Second,
		ShutdownTimeout:      5 * time.Second,
	}
}
