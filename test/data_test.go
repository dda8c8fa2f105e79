package test

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/client"
)

// dataSet is a range of keys whose values follow from their names.
type dataSet struct {
	prefix               string
	keyCount, valueBytes int
}

func (d dataSet) getKey(index int) string { return fmt.Sprint(d.prefix, "/", index) }

func (d dataSet) getValue(index int) []byte {
	return bytes.Repeat([]byte(d.getKey(index)), d.valueBytes)[:d.valueBytes]
}

// writeData requires every write to be acknowledged.
func (c *testCluster) writeData(data dataSet) {
	c.t.Helper()
	writer := c.openClient()
	defer writer.Close()
	var group errgroup.Group
	group.SetLimit(16)
	for index := range data.keyCount {
		group.Go(func() error {
			_, err := writer.Put(c.t.Context(), client.PutRequest{Key: data.getKey(index), Value: data.getValue(index), Overwrite: true})
			return err
		})
	}
	requireNoError(c.t, group.Wait())
}

// verifyData waits out errors, and fails at once on a wrong answer.
func (c *testCluster) verifyData(data dataSet) {
	c.t.Helper()
	reader := c.openClient()
	defer reader.Close()
	for index := range data.keyCount {
		var entry client.Entry
		c.waitUntil(func(ctx context.Context) (err error) {
			entry, err = reader.Get(ctx, data.getKey(index))
			return err
		})
		if !bytes.Equal(entry.Value, data.getValue(index)) {
			c.t.Fatalf("key %s has found=%v and the value %.40q, expected %.40q", entry.Key, entry.Found, entry.Value, data.getValue(index))
		}
	}
}
