package main

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"bunting.example/wqkv/internal/core/command"
)

// connectionsPerMember keeps a single HTTP/2 connection from limiting etcd.
const connectionsPerMember = 2

// writeResolveTimeout lets a transaction outlive its operation's timeout. It cannot be resent,
// so cancelling it would leave its outcome unknown and the run unverified.
const writeResolveTimeout = 30 * time.Second

// etcdStore maps Get to a linearizable range and Put to a transaction on the
// key's modification revision. Requests go to each member in turn.
type etcdStore struct {
	clients   []*clientv3.Client
	callCount atomic.Uint64
}

func openEtcdStore(endpoints []string) (*etcdStore, error) {
	s := &etcdStore{}
	for index := range len(endpoints) * connectionsPerMember {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoints[index%len(endpoints)]}, Logger: zap.NewNop()})
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.clients = append(s.clients, client)
	}
	return s, nil
}

func (s *etcdStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	client := s.clients[s.callCount.Add(1)%uint64(len(s.clients))]
	go func() {
		if request.Kind == command.Put {
			deadline = deadline.Add(writeResolveTimeout)
		}
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		result := command.Result{Status: command.StatusInvalid, Message: "etcd supports only Get and Put"}
		switch request.Kind {
		case command.Get:
			result = readEtcdKey(ctx, client, string(request.Key))
		case command.Put:
			result = compareAndSetEtcdKey(ctx, client, request)
		default:
		}
		done(&result)
	}()
}

func readEtcdKey(ctx context.Context, client *clientv3.Client, key string) command.Result {
	response, err := client.Get(ctx, key)
	switch {
	case err != nil:
		return command.Result{Status: command.StatusUnavailable, Message: err.Error()}
	case len(response.Kvs) == 0:
		return command.Result{Status: command.StatusNotFound}
	}
	return command.Result{Value: response.Kvs[0].Value, Version: uint64(response.Kvs[0].ModRevision)}
}

func compareAndSetEtcdKey(ctx context.Context, client *clientv3.Client, request *command.Command) command.Result {
	key := string(request.Key)
	response, err := client.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(key), "=", int64(request.Condition.ExpectedVersion))).
		Then(clientv3.OpPut(key, string(request.Value))).Commit()
	switch {
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		return command.Result{Status: command.StatusExhausted, Message: err.Error()}
	case err != nil:
		// etcd has no request IDs, so a resend cannot tell the outcome, as with an expired ID.
		return command.Result{Status: command.StatusExpired, Message: err.Error()}
	case !response.Succeeded:
		return command.Result{Status: command.StatusRejected}
	}
	return command.Result{Version: uint64(response.Header.Revision)}
}

func (s *etcdStore) Close() (err error) {
	for _, client := range s.clients {
		err = errors.Join(err, client.Close())
	}
	return err
}
