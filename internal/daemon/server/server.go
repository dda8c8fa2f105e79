package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/fault"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/frontend/dataapi"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
)

// ErrInvalidConfig marks an error of Run that a restart with the same settings repeats.
var ErrInvalidConfig = errors.New("invalid configuration")

// server is a running node and its handlers. It implements wqkv.v1.Admin.
type server struct {
	config Config
	node   *node.Node
	dialer transport.Dialer
	// credential and connections are nil without TLS.
	credential  *security.Credential
	connections *security.ConnectionTable
	// grants is nil without Config.GrantsFile.
	grants *grant.File
	port   *port.Server
	health *port.Health
	// address is config.ListenAddress, resolved.
	address net.Addr
	// socket is the listener in use, without the wrappers of openListener.
	socket net.Listener
	// initMutex serializes Init, since two calls may hear from different nodes.
	initMutex sync.Mutex
	// adminClient carries Admin calls to other nodes.
	adminClient *http.Client
	// faults is nil unless fault injection is enabled.
	faults  *fault.Injector
	catchUp *catchUpState
	// addressError is the result of the last check of the node's address; see address.go.
	addressError atomic.Pointer[error]
	moveErrors   rate.Sometimes
}

// Run serves until ctx ends, then hands over leadership, drains requests and closes the node.
func Run(ctx context.Context, config Config) error {
	if config.Listener != nil {
		defer config.Listener.Close()
	}
	address, err := config.checkListenAddress()
	if err != nil {
		return err
	}
	if err := config.validate(address); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("node", config.Name)

	s := &server{config: config, address: address, moveErrors: rate.Sometimes{Interval: time.Minute}}
	if config.EnableFaultInjection {
		s.faults = &fault.Injector{}
	}
	if config.TLS.IsSet() {
		credential, err := security.LoadNodeCredential(config.TLS, config.Logger)
		if err != nil {
			return err
		}
		s.credential, s.dialer.TLS = credential, credential.BuildClientConfig()
		watchCtx, stopWatching := context.WithCancel(ctx)
		defer stopWatching()
		if err := s.trackConnections(watchCtx); err != nil {
			return err
		}
		if config.GrantsFile != "" {
			if s.grants, err = grant.LoadFile(config.GrantsFile, config.Logger); err != nil {
				return err
			}
			go s.grants.Watch(watchCtx)
		}
	}
	s.adminClient = newAdminClient(s.dialer.TLS)
	defer s.adminClient.CloseIdleConnections()

	s.node, err = s.openNode(false, nil)
	if copyError, isCopy := errors.AsType[*node.CopyError](err); isCopy {
		if isAdmitted, err := s.waitForAdmission(ctx, copyError); !isAdmitted {
			return err
		}
		s.node, err = s.openNode(true, nil)
	}
	if err != nil {
		return err
	}
	s.catchUp = newCatchUpState(config.Name, s.node.ClusterMap() == nil)
	err = s.serve(ctx)
	if request, isRequested := errors.AsType[*reopenRequest](err); isRequested {
		defer request.listener.Close()
		if err := s.reopenNode(request.firstMap); err != nil {
			return err
		}
		s.config.Listener = request.listener
		err = s.serve(ctx)
	}
	err = errors.Join(err, s.node.Close())
	config.Logger.Info("stopped")
	return err
}

func (s *server) openNode(isCopyAdmitted bool, firstMap *placement.Map) (*node.Node, error) {
	config := &s.config
	return node.Open(node.Config{
		Name:              config.Name,
		ClusterName:       config.ClusterName,
		DataDirectory:     config.DataDirectory,
		RuntimeDirectory:  config.RuntimeDirectory,
		AdmittedClusterID: config.RejoinClusterID,
		IsCopyAdmitted:    isCopyAdmitted,
		FirstMap:          firstMap,
		Dialer:            s.dialer,
		Faults:            s.faults,
		Engine:            config.Engine,
		MemoryLimitBytes:  config.MemoryLimitBytes,
		MinFreeDiskBytes:  config.MinFreeDiskBytes,

		MaxProtocolVersion: config.MaxProtocolVersion,
		Logger:             config.Logger,
	})
}

func (c *Config) validate(address net.Addr) error {
	switch {
	case c.DataDirectory == "":
		return errors.New("data directory is required")
	case !c.AllowVolatileStorage && storage.IsVolatile(c.DataDirectory):
		return fmt.Errorf("data directory %s is on tmpfs or ramfs, which a power loss erases: move it to a disk, or pass --allow-volatile-storage for a test node", c.DataDirectory)
	case c.ClusterName == "":
		return errors.New("cluster name is required")
	case c.Capacity < 1 || c.Capacity > placement.MaxCapacity:
		return fmt.Errorf("capacity is %d, expected 1 to %d", c.Capacity, placement.MaxCapacity)
	case c.RequestTimeout <= 0 || c.ShutdownTimeout <= 0:
		return fmt.Errorf("request timeout %v and shutdown timeout %v must be positive", c.RequestTimeout, c.ShutdownTimeout)
	case c.MaxProtocolVersion < protocol.Oldest || c.MaxProtocolVersion > protocol.Latest:
		return fmt.Errorf("--max-protocol-version is %d, expected %d to %d", c.MaxProtocolVersion, protocol.Oldest, protocol.Latest)
	case c.AdvertiseAddress != "" && validateAddress(c.AdvertiseAddress) != nil:
		return fmt.Errorf("--advertise-address is %q, expected host:port", c.AdvertiseAddress)
	case c.MaxClientConnections < 1:
		return fmt.Errorf("--max-client-connections is %d, expected a positive number", c.MaxClientConnections)
	case c.DenyListFile != "" && !c.TLS.IsSet():
		return errors.New("--tls-deny-list requires --tls-ca, --tls-cert and --tls-key")
	case c.GrantsFile != "" && !c.TLS.IsSet():
		return errors.New("--tls-grants requires --tls-ca, --tls-cert and --tls-key")
	case !port.IsLoopback(address) && !c.TLS.IsSet() && !c.Insecure:
		return fmt.Errorf("refusing to listen on %s without TLS: configure certificates, listen on loopback, or pass --insecure", address)
	}
	return placement.ValidateNodeName(c.Name)
}

func (s *server) serve(ctx context.Context) error {
	listener, err := s.openListener(s.computeMaxPendingCount())
	if err != nil {
		return err
	}
	defer listener.Close()
	logger := s.config.Logger
	s.health = port.NewHealth(s.checkStartup, dataapi.ServiceNames, []string{wqkvv1connect.AdminName}, logger)
	s.health.CheckCopies = s.checkArchives
	s.port = port.New(s.buildPortConfig())
	defer s.port.Close()
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go s.node.WatchReadiness(watchCtx, s.health.SetFault, s.health.SetCellFault)

	logger.Info("listening", "address", listener.Addr().String(), "tls", s.config.TLS.IsSet(), "initialized", s.node.ClusterMap() != nil)
	if !port.IsLoopback(s.address) && !s.config.TLS.IsSet() {
		logger.Warn("TLS is off: every caller that reaches this address has full access")
	}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.watchAddress(taskContext) })
	tasks.Go(func() error { return s.waitForReopenRequest(taskContext) })
	tasks.Go(func() error { s.watchProtocolVersion(taskContext); return nil })
	tasks.Go(func() error {
		s.watchLoggedSettings(taskContext)
		return nil
	})
	tasks.Go(func() error {
		if err := s.port.Serve(taskContext, listener); err != nil {
			return fmt.Errorf("serve %s: %w", listener.Addr(), err)
		}
		return nil
	})
	if err := tasks.Wait(); errors.As(err, new(*reopenRequest)) {
		s.runShutdownStep("request drain", s.port.Shutdown) // the response of InstallMap is in flight
		return err
	} else if err != nil {
		return err
	}

	logger.Info("shutting down")
	s.runShutdownStep("leadership handover", s.node.HandOverLeadership)
	s.runShutdownStep("request drain", s.port.Shutdown)
	s.runShutdownStep("shutdown record", s.node.RecordShutdown)
	return nil
}

// runShutdownStep only logs a failure: the cluster tolerates an abrupt stop.
func (s *server) runShutdownStep(name string, step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), s.config.ShutdownTimeout)
	defer cancel()
	if err := step(ctx); err != nil {
		s.config.Logger.Warn("shutdown step incomplete", "step", name, "error", err)
	}
}
