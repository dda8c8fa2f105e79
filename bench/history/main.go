// Command history times statements and the catch-up of the feed, on a cluster that `wqkv bench` has filled.
// The case "history" of bench/archive/run.py runs it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"bunting.example/wqkv/client"
)

const (
	statementCount   = 2000
	statementChanges = 50
)

func main() {
	endpoints := flag.String("endpoints", "", "URLs of the nodes, separated by commas")
	keyCount := flag.Int("keys", 100_000, "the value of that flag of `wqkv bench`")
	hotKey := flag.String("hot-key", "bench/merchant", "the merchant's key")
	cursor := flag.String("cursor", "", "the cursor from which the feed catches up")
	changeCount := flag.Int("changes", 0, "the number of changes after the cursor to receive")
	flag.Parse()
	ctx := context.Background()
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		log.Fatal(err)
	}
	timeStatements(ctx, store, "ordinary keys", func() string { return fmt.Sprintf("account/%08d", rand.IntN(*keyCount)) })
	timeStatements(ctx, store, "the merchant", func() string { return *hotKey })
	timeFeed(ctx, store, *cursor, *changeCount)
}

// readStatement returns the last changes of key, and fails unless they add up.
func readStatement(ctx context.Context, store *client.Client, key string) (changes []client.Change) {
	request := client.ListChangesRequest{Key: key}
	for isDone := false; !isDone; {
		request.Limit = statementChanges - len(changes)
		page, err := store.ListChanges(ctx, request)
		if err != nil {
			log.Fatal(err)
		}
		changes = append(changes, page.Changes...)
		request.Cursor = page.Cursor
		isDone = page.Cursor == "" || len(changes) == statementChanges
	}
	for index := 1; index < len(changes); index++ {
		if changes[index-1].Balance != changes[index].Balance+changes[index-1].Delta {
			log.Fatalf("WRONG ANSWER: %+v does not follow %+v", changes[index-1], changes[index])
		}
	}
	return changes
}

func timeStatements(ctx context.Context, store *client.Client, label string, drawKey func() string) {
	durations := make([]time.Duration, statementCount)
	changeCount := 0
	for index := range durations {
		start := time.Now()
		changeCount += len(readStatement(ctx, store, drawKey()))
		durations[index] = time.Since(start).Round(10 * time.Microsecond)
	}
	slices.Sort(durations)
	fmt.Printf("last %d changes of %s (a mean of %.1f): p50 %v, p99 %v, max %v\n", statementChanges, label,
		float64(changeCount)/statementCount, durations[statementCount/2], durations[statementCount*99/100], durations[statementCount-1])
}

func timeFeed(ctx context.Context, store *client.Client, cursor string, expectedCount int) {
	start := time.Now()
	receivedCount := 0
	for response, err := range store.Watch(ctx, client.WatchRequest{Cursor: cursor}) {
		if err != nil {
			log.Fatal(err)
		}
		receivedCount += len(response.Changes)
		if receivedCount >= expectedCount {
			break
		}
	}
	fmt.Printf("one consumer: %d changes at %.0f/s\n", receivedCount, float64(receivedCount)/time.Since(start).Seconds())
}
