package dataapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

func (f *fixture) setScripts(script routertest.Script) {
	for _, node := range f.cluster.ListNodes() {
		node.SetScript(script)
	}
}

func (f *fixture) findKey(shard quorum.ShardID) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint("k", index); f.cluster.FindShard(key) == shard {
			return key
		}
	}
}

// readMethods call each kind of read on the shard of key.
var readMethods = map[string]func(ctx context.Context, kv wqkvv1connect.KVClient, key string) error{
	"Get": func(ctx context.Context, kv wqkvv1connect.KVClient, key string) error {
		_, err := kv.Get(ctx, connect.NewRequest(&wqkvv1.GetRequest{Key: key}))
		return err
	},
	"BatchGet": func(ctx context.Context, kv wqkvv1connect.KVClient, key string) error {
		_, err := kv.BatchGet(ctx, connect.NewRequest(&wqkvv1.BatchGetRequest{Keys: slices.Repeat([]string{key}, 64)}))
		return err
	},
	"Scan": func(ctx context.Context, kv wqkvv1connect.KVClient, key string) error {
		_, err := kv.Scan(ctx, connect.NewRequest(&wqkvv1.ScanRequest{Cursor: fmt.Sprintf("%016x", command.HashKey([]byte(key))), Limit: 1}))
		return err
	},
}

func TestShardThatFillsAdmissionLimitBlocksNoOtherShard(t *testing.T) {
	const maxInFlight = 400 // BatchGet calls also fill the router's window of response bytes.
	for stalledName, callStalled := range readMethods {
		t.Run(stalledName, func(t *testing.T) {
			f := newLimitedFixture(t, security.RoleRead, maxInFlight)
			stoppedKey, healthyKey := f.findKey(1), f.findKey(2)
			f.cluster.Apply(command.Command{
				Kind: command.Put, Key: []byte(healthyKey), RequestID: command.NewRequestID(),
				Condition: command.Condition{Overwrite: true},
			})
			f.setScripts(func(call *routertest.Call) {
				if call.Request.Shard != 1 {
					call.Reply(call.Execute())
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			var calls sync.WaitGroup
			defer calls.Wait()
			defer cancel()
			errs := make(chan error, maxInFlight+1)
			for range cap(errs) {
				calls.Go(func() { errs <- callStalled(ctx, f.kv, stoppedKey) })
			}
			if err := <-errs; connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Fatalf("a call beyond the limit returned %v, expected resource_exhausted", err)
			}
			for name, call := range readMethods {
				if err := call(ctx, f.kv, healthyKey); err != nil {
					t.Errorf("%s of another shard returned %v", name, err)
				}
			}
			if count := f.service.CountPendingRequests(); count == 0 {
				t.Error("no call of the stopped shard is still pending")
			}
		})
	}
}

func TestLightConnectionIsNotRefusedBesideAHeavyOne(t *testing.T) {
	const maxInFlight = 200
	f := newLimitedFixture(t, security.RoleRead, maxInFlight)
	key := f.findKey(1)
	f.cluster.Apply(command.Command{
		Kind: command.Put, Key: []byte(key), RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	})
	// The marks shrink the shard's window to a few requests, so the others wait in the router.
	marks := make(chan struct{})
	f.setScripts(func(call *routertest.Call) {
		select {
		case marks <- struct{}{}:
		default:
		}
		result := call.Execute()
		result.IsCongested = true
		time.AfterFunc(time.Millisecond, func() { call.Reply(result) })
	})
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	refusals := make(chan struct{}, 1)
	for range 2 * maxInFlight {
		calls.Go(func() {
			for ctx.Err() == nil {
				if connect.CodeOf(readMethods["Get"](ctx, f.kv, key)) == connect.CodeResourceExhausted {
					select {
					case refusals <- struct{}{}:
					default:
					}
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	<-refusals
	for range 2 * maxInFlight { // Every call that was admitted before the window shrank has ended by then.
		<-marks
	}

	light := *f
	transport := &http.Transport{Protocols: f.httpClient.Transport.(*http.Transport).Protocols}
	http1Transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	defer http1Transport.CloseIdleConnections()
	light.httpClient = &http.Client{Transport: transport}
	clients := map[string]wqkvv1connect.KVClient{
		"gRPC":    wqkvv1connect.NewKVClient(light.httpClient, f.url, connect.WithGRPC()),
		"connect": wqkvv1connect.NewKVClient(light.httpClient, f.url),
		"JSON":    wqkvv1connect.NewKVClient(&http.Client{Transport: http1Transport}, f.url, connect.WithProtoJSON()),
	}
	for range 5 {
		for protocol, client := range clients {
			for name, call := range readMethods {
				if err := call(ctx, client, key); err != nil {
					t.Errorf("%s by %s returned %v", name, protocol, err)
				}
			}
		}
		if result := light.executeOperations(t, &wqkvv1.StreamRequest{Operations: []*wqkvv1.StreamOperation{buildGetOperation(1, key)}})[1]; result.GetGet() == nil {
			t.Errorf("the stream returned {%v}", result)
		}
	}
}
