//go:build ignore

// Command feed_consumer_load runs feed consumers, each with a Go client of its own, and prints one JSON line per second.
// Every consumer takes a cursor at the start, waits for -delay, and then reads the feed from that cursor. After an error it resumes from its last cursor.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/client"
)

var (
	endpoints     = flag.String("endpoints", "", "comma-separated addresses")
	consumerCount = flag.Int("consumers", 1, "number of consumers")
	isPartitioned = flag.Bool("partitioned", false, "give each consumer one partition instead of all keys")
	prefix        = flag.String("prefix", "", "prefix of the keys")
	delay         = flag.Duration("delay", 0, "time between the cursor and the first read")
	duration      = flag.Duration("duration", 20*time.Second, "time for which the consumers read")

	changeCount, errorCount atomic.Int64
	lastError               atomic.Value
)

func consumeFeed(ctx context.Context, connection *client.Client, request client.WatchRequest) {
	for ctx.Err() == nil {
		for response, err := range connection.Watch(ctx, request) {
			if err != nil && ctx.Err() == nil {
				errorCount.Add(1)
				lastError.Store(err.Error())
			}
			changeCount.Add(int64(len(response.Changes)))
			if response.Cursor != "" {
				request.Cursor = response.Cursor
			}
		}
	}
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), *delay+*duration)
	defer cancel()
	readAt := time.Now().Add(*delay)
	var consumers sync.WaitGroup
	for index := range *consumerCount {
		connection, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ","), LoopCount: 1})
		if err != nil {
			log.Fatal(err)
		}
		request := client.WatchRequest{Prefix: *prefix}
		if *isPartitioned {
			request.PartitionIndex, request.PartitionCount = index, *consumerCount
		}
		consumers.Go(func() {
			for response, err := range connection.Watch(ctx, request) {
				if err != nil {
					log.Fatal(err)
				}
				request.Cursor = response.Cursor
				break
			}
			time.Sleep(time.Until(readAt))
			consumeFeed(ctx, connection, request)
		})
	}
	for second := 1; ctx.Err() == nil; second++ {
		time.Sleep(time.Until(readAt.Add(time.Duration(second) * time.Second)))
		_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"feed_second": second, "changes": changeCount.Swap(0), "errors": errorCount.Swap(0), "last_error": lastError.Load()})
	}
	consumers.Wait()
}
