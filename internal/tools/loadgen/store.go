// Package loadgen generates the wallet, merchant and payments workloads against a Store,
// measures their latency and verifies every answer that can be verified.
package loadgen

import (
	"context"
	"crypto/tls"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
)

// Store is the system under test.
type Store interface {
	// Submit starts a single-key command and calls done exactly once, by about the
	// deadline. The caller leaves request unchanged until then. The result is
	// borrowed, and done may call Submit. Only an error status may be delivered
	// before Submit returns. With command.FlagIdempotencyKey, the text of
	// RequestID is the idempotency key, so that every interface sends the same one.
	Submit(request *command.Command, deadline time.Time, done func(*command.Result))
	Close() error
}

// BatchReader is a Store that supports the batch-get and scan workloads.
type BatchReader interface {
	// BatchGet returns one result per key, in order.
	BatchGet(ctx context.Context, keys []string) ([]command.Result, error)
	// Scan returns one page; an empty cursor is the start, an empty nextCursor the end.
	Scan(ctx context.Context, prefix, cursor string, limit int) (entries []command.ScanEntry, nextCursor string, err error)
}

// Updater is a Store that supports HotUpdate.
type Updater interface {
	// Update replaces the value of key with modify(value), atomically and once.
	// Its errors are those of client.Client.Update.
	Update(ctx context.Context, key string, modify func(value []byte) ([]byte, error)) error
	// Resolve settles the Request of an update that failed with client.ErrUnknown.
	Resolve(ctx context.Context, write client.Write) (client.ResolveResult, error)
}

// versionedStore is a Store whose cluster may be too old for the first_sent_at of a write.
type versionedStore interface {
	acceptsFirstSend() bool
}

// isRetriable reports whether a further attempt can yield a definite outcome.
func isRetriable(status command.Status) bool {
	return status == command.StatusUnknown || status == command.StatusUnavailable || status == command.StatusExhausted
}

// HTTPStores has the constructor of each interface of a node's or a proxy's port, by name. Endpoints are URLs.
var HTTPStores = map[string]func(endpoints []string, tlsConfig *tls.Config) Store{
	"grpc": NewGRPCStore, "grpc-health": NewHealthCheckedGRPCStore, "stream": NewStreamStore, "json": NewJSONStore,
}
