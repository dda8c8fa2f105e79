package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/engine"
)

// checkReadiness returns nil once a rolling restart may move on to the next node.
func (s *server) checkReadiness(ctx context.Context) error {
	if s.stopping.Load() {
		return errors.New("node is shutting down")
	}
	if _, err := s.getMap(); err != nil {
		return err
	}
	status, err := s.node.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.DiskError != "" {
		return errors.New("the log cannot be flushed")
	}
	if slices.ContainsFunc(status.Shards, func(shard engine.ShardStatus) bool { return shard.Store.IsRestoring }) {
		return errors.New("a restore has not finished")
	}
	// Replicas that join later also recover, which must not take the node out of a load balancer.
	if !s.recovered.Load() && status.AwaitedReplicas > 0 {
		return fmt.Errorf("%d replicas have not arrived", status.AwaitedReplicas)
	}
	if !s.recovered.Load() && slices.ContainsFunc(status.Shards, func(shard engine.ShardStatus) bool { return shard.Recovering }) {
		return errors.New("replicas are recovering")
	}
	if len(status.Shards) > 0 {
		s.recovered.Store(true)
	}
	return nil
}

func serveLiveness(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }

func (s *server) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkReadiness(request.Context()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// healthChecker reports readiness through grpc.health.v1.Health.
type healthChecker struct{ server *server }

func (c healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if !slices.Contains([]string{"", wqkvv1connect.KVName, wqkvv1connect.AdminName}, request.Service) {
		return nil, newError(connect.CodeNotFound, "unknown service %q", request.Service)
	}
	if request.Service != wqkvv1connect.AdminName && c.server.checkReadiness(ctx) != nil {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
