package server

// A copied directory stays closed until it is admitted: no engine runs, so the process can neither dial a peer nor change its
// address. Meanwhile its port says why, to the health checks and to every other caller.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/frontend/dataapi"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/security"
)

const (
	originalCheckInterval = time.Second
	// copyBufferBytes is ample, since every request and response of a waiting copy is small.
	copyBufferBytes     = 16 << 20
	maxCopyRequestBytes = 1 << 10
)

// errAdmitted is the cause with which an admission cancels the wait.
var errAdmitted = errors.New("the copy was admitted")

// waitingCopy serves the port of a process whose directory is an unadmitted copy.
type waitingCopy struct {
	wqkvv1connect.UnimplementedAdminHandler
	server    *server
	directory *node.CopyError
	// bootID identifies this process until the node opens with another.
	bootID  uint64
	endWait context.CancelCauseFunc
}

// waitForAdmission returns when the copy is admitted or ctx ends, or with an error once the original answers.
func (s *server) waitForAdmission(ctx context.Context, directory *node.CopyError) (isAdmitted bool, err error) {
	listener, err := s.openListener(minPendingConnections)
	if err != nil {
		return false, err
	}
	defer listener.Close()
	ctx, endWait := context.WithCancelCause(ctx)
	defer endWait(nil)
	waiting := &waitingCopy{server: s, directory: directory, bootID: rand.Uint64(), endWait: endWait}
	refusal := errors.New(describeAdmission(waiting.buildNodeInfo(), "ADDRESS"))
	health := port.NewHealth(func(context.Context) error { return refusal }, dataapi.ServiceNames, []string{wqkvv1connect.AdminName}, s.config.Logger)
	portServer := port.New(s.buildBasePortConfig(waiting.buildHandler(health, refusal), health, copyBufferBytes))
	defer portServer.Close()

	s.config.Logger.Warn("waiting for admission", "address", listener.Addr().String(), "reason", refusal)
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return waiting.watchRegisteredAddress(taskContext) })
	tasks.Go(func() error { return portServer.Serve(taskContext, listener) })
	if err := tasks.Wait(); err != nil {
		return false, err
	}
	s.runShutdownStep("request drain", portServer.Shutdown) // the response of AdmitNode is in flight
	return errors.Is(context.Cause(ctx), errAdmitted), nil
}

func (w *waitingCopy) buildHandler(health *port.Health, refusal error) http.Handler {
	refuse := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		port.WriteError(writer, request, connect.NewError(connect.CodeUnavailable, refusal))
	})
	_, admin := wqkvv1connect.NewAdminHandler(w, port.BuildHandlerOptions(maxCopyRequestBytes, port.JSONHooks{}))
	checkedAdmin := port.CheckBody(admin, maxCopyRequestBytes)
	admin = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A request that names a cluster is meant for a member.
		if port.CheckTarget(request, identity.Identity{NodeName: w.server.config.Name}) != nil {
			refuse(writer, request)
			return
		}
		checkedAdmin.ServeHTTP(writer, request)
	})
	mux := http.NewServeMux()
	mux.Handle("/", w.server.requireRole(security.RoleMonitor, refuse))
	mux.Handle(wqkvv1connect.AdminGetNodeInfoProcedure, w.server.requireRole(security.RoleMonitor, admin))
	mux.Handle(wqkvv1connect.AdminAdmitNodeProcedure, w.server.requireRole(security.RoleAdmin, admin))
	health.AddRoutes(mux)
	return mux
}

func (w *waitingCopy) getMemberIdentity() identity.Identity {
	return identity.Identity{ClusterID: w.directory.ClusterID, NodeName: w.server.config.Name, NodeID: w.directory.NodeID}
}

func (w *waitingCopy) buildNodeInfo() *wqkvv1.NodeInfo {
	config := &w.server.config
	info := config.buildProcessInfo(w.bootID, max(config.MaxProtocolVersion, w.directory.ProtocolVersion))
	info.Initialized = true
	info.IsUnadmittedCopy = true
	info.ClusterId = uint64(w.directory.ClusterID)
	info.NodeId = uint64(w.directory.NodeID)
	return info
}

func (w *waitingCopy) GetNodeInfo(context.Context, *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
	return connect.NewResponse(w.buildNodeInfo()), nil
}

func (w *waitingCopy) AdmitNode(ctx context.Context, request *admitRequest) (*admitResponse, error) {
	if err := checkAdmitRequest(request.Msg, w.getMemberIdentity()); err != nil {
		return nil, err
	}
	if _, err := w.checkRegisteredAddress(ctx); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	w.endWait(errAdmitted)
	return connect.NewResponse(&wqkvv1.AdmitNodeResponse{}), nil
}

// watchRegisteredAddress applies RejoinClusterID only at the registered address, as for an empty node. The original cannot
// be there, whereas elsewhere the copy would supersede an original that is only paused or cut off.
func (w *waitingCopy) watchRegisteredAddress(ctx context.Context) error {
	for interval := time.Duration(0); timeutil.Sleep(ctx, interval); interval = originalCheckInterval {
		isOwnAddress, err := w.checkRegisteredAddress(ctx)
		if err != nil {
			return fmt.Errorf("%w: %w; stop that process, or start this node with a new name and an empty data directory", ErrInvalidConfig, err)
		}
		if isOwnAddress && w.server.config.RejoinClusterID == w.directory.ClusterID {
			w.endWait(errAdmitted)
		}
	}
	return nil
}

// checkRegisteredAddress reports whether this process answers at the address in the copied map. It fails if the original does.
func (w *waitingCopy) checkRegisteredAddress(ctx context.Context) (isOwnAddress bool, err error) {
	address := w.directory.RegisteredAddress
	if address == "" {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	info, err := w.server.fetchNodeInfo(ctx, address)
	if err == nil && isRunningMember(info, w.getMemberIdentity()) {
		return false, fmt.Errorf("%w %q, at %s", node.ErrDuplicate, info.Name, address)
	}
	return err == nil && info.BootId == w.bootID, nil
}
