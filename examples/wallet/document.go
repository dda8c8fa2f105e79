package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"bunting.example/wqkv/client"
)

var errNotFound = errors.New("not found")

// document is a JSON value and the version at which it was read.
type document[T any] struct {
	key     string
	version uint64 // 0: the key does not exist
	content T
}

func readDocument[T any](ctx context.Context, store *client.Client, key string) (*document[T], error) {
	entry, err := store.Get(ctx, key)
	if err != nil {
		return nil, err
	} else if !entry.Found {
		return nil, fmt.Errorf("key %q: %w", key, errNotFound)
	}
	d := &document[T]{key: key, version: entry.Version}
	return d, json.Unmarshal(entry.Value, &d.content)
}

// compareAndSet writes d unless its key has changed since it was read.
func (d *document[T]) compareAndSet(ctx context.Context, store *client.Client) (isApplied bool, err error) {
	value, err := json.Marshal(d.content)
	if err != nil {
		return false, err
	}
	result, err := store.Put(ctx, client.PutRequest{Key: d.key, Value: value, ExpectedVersion: d.version})
	return result.Applied, err
}

// updateDocument applies change to the current content until a write succeeds or change returns false.
func updateDocument[T any](ctx context.Context, store *client.Client, key string, change func(*T) (shouldWrite bool, err error)) error {
	for {
		d, err := readDocument[T](ctx, store, key)
		if err != nil {
			return err
		}
		if shouldWrite, err := change(&d.content); err != nil || !shouldWrite {
			return err
		}
		if isApplied, err := d.compareAndSet(ctx, store); err != nil || isApplied {
			return err
		}
	}
}
