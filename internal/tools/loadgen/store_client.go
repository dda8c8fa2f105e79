package loadgen

import (
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

// clientStore is the Go client. Submit enters at the client's routing core,
// which takes a deadline per request and needs no closure per call.
type clientStore struct {
	*router.Router
	updater *client.Client
	config  client.Config
}

// OpenClientStore returns a Store with its own connections, over the framed protocol.
func OpenClientStore(ctx context.Context, config client.Config) (Store, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	updater, err := client.New(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &clientStore{updater: updater, config: config, Router: router.New(router.Config{
		Endpoints: config.Endpoints, Dialer: transport.Dialer{TLS: config.TLS},
		MaxInFlight: maxInFlight, LoopCount: config.LoopCount, DisableHedging: config.DisableHedging,
	})}
	if _, err := s.LoadMap(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *clientStore) openLoopStore(ctx context.Context) (loopStore, error) {
	config := s.config
	config.LoopCount = 1
	opened, err := OpenClientStore(ctx, config)
	if err != nil {
		return nil, err
	}
	return opened.(*clientStore), nil
}

func (s *clientStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	if request.HasIdempotencyKey() {
		keyed := *request
		_ = keyed.SetIdempotencyKey(request.RequestID.String()) // the length of a UUID is valid
		request = &keyed
	}
	s.Router.Submit(s.FindShard(request.Key), request, deadline, done)
}

func (s *clientStore) acceptsFirstSend() bool { return s.GetMap().Supports(protocol.Version5) }

func (s *clientStore) Update(ctx context.Context, key string, modify func([]byte) ([]byte, error)) error {
	_, err := s.updater.Update(ctx, key, func(value []byte, _ bool) ([]byte, error) { return modify(value) })
	return err
}

func (s *clientStore) Resolve(ctx context.Context, write client.Write) (client.ResolveResult, error) {
	return s.updater.Resolve(ctx, write)
}

func (s *clientStore) Close() error {
	s.Router.Close()
	return s.updater.Close()
}
