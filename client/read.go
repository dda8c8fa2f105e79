package client

import (
	"context"
	"iter"

	"bunting.example/wqkv/internal/core/command"
)

// Entry is the state of one key.
type Entry struct {
	Key   string
	Found bool
	Value []byte
	// Version increases with every write of the key and never repeats; a restore relies on the clock for that. It is 0 if the key is missing.
	Version uint64
}

// GetBalance returns Value as a number, and whether it is a balance.
func (e Entry) GetBalance() (balance int64, isBalance bool) { return command.ParseBalance(e.Value) }

func buildEntry(key string, result *command.Result) Entry {
	isFound := result.Status == command.StatusOK
	return Entry{Key: key, Found: isFound, Value: normalizeValue(result.Value, isFound), Version: result.Version}
}

// normalizeValue never returns nil for a key that exists, so that Put accepts every value that was read.
func normalizeValue(value []byte, isFound bool) []byte {
	if value == nil && isFound {
		return []byte{}
	}
	return value
}

// Get reads key. A missing key is not an error: check Found.
func (c *Client) Get(ctx context.Context, key string) (Entry, error) {
	result, err := c.router.Do(ctx, &command.Command{Kind: command.Get, Key: []byte(key)})
	if err != nil {
		return Entry{}, convertError(err)
	}
	return buildEntry(key, &result), nil
}

// BatchGet reads up to MaxBatchKeys keys and returns their entries in the same
// order. Each read is linearizable; together they are not a snapshot.
func (c *Client) BatchGet(ctx context.Context, keys []string) ([]Entry, error) {
	results, err := c.router.BatchGet(ctx, keys)
	if err != nil {
		return nil, convertError(err)
	}
	entries := make([]Entry, len(keys))
	for index, key := range keys {
		entries[index] = buildEntry(key, &results[index])
	}
	return entries, nil
}

// ScanRequest selects one page of keys.
type ScanRequest struct {
	Prefix string
	// Cursor is empty for the first page, and then the previous page's Cursor.
	Cursor string
	// Limit is the page size, at most MaxScanLimit. Default: 1,000.
	Limit int
}

// ScanPage is one page of keys in hash order. It may be short or empty without being the last.
type ScanPage struct {
	Entries []Entry
	// Cursor continues the scan. It is empty after the last page.
	Cursor string
}

// Scan reads one page of the keys that start with request.Prefix. A scan is not a snapshot.
func (c *Client) Scan(ctx context.Context, request ScanRequest) (ScanPage, error) {
	entries, cursor, err := c.router.Scan(ctx, request.Prefix, request.Cursor, request.Limit)
	if err != nil {
		return ScanPage{}, convertError(err)
	}
	page := ScanPage{Entries: make([]Entry, len(entries)), Cursor: cursor}
	for index, entry := range entries {
		page.Entries[index] = Entry{Key: string(entry.Key), Found: true, Value: entry.Value, Version: entry.Version}
	}
	return page, nil
}

// ScanAll iterates over the keys that start with prefix, in hash order. An error ends the iteration.
func (c *Client) ScanAll(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		request := ScanRequest{Prefix: prefix}
		for {
			page, err := c.Scan(ctx, request)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if request.Cursor = page.Cursor; request.Cursor == "" {
				return
			}
		}
	}
}
