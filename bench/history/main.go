// Command history times statements and the feed, on a cluster that `wqkv bench` fills.
// The cases "history" and "feed" of bench/archive/run.py run it.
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

	"github.com/HdrHistogram/hdrhistogram-go"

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
	catchUpDuration := flag.Duration("catch-up", 10*time.Second, "the longest catch-up through each interface")
	followDuration := flag.Duration("follow", 0, "only measure the delay of new changes, for this long")
	flag.Parse()
	ctx := context.Background()
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		log.Fatal(err)
	}
	if *followDuration > 0 {
		timeDelays(ctx, store, *followDuration)
		return
	}
	timeStatements(ctx, store, "ordinary keys", func() string { return fmt.Sprintf("account/%08d", rand.IntN(*keyCount)) })
	timeStatements(ctx, store, "the merchant", func() string { return *hotKey })
	timeStatements(ctx, store, "keys without any", func() string { return fmt.Sprint("unused/", rand.Uint64()) })
	url, _, _ := strings.Cut(*endpoints, ",")
	timeCatchUp("the Go client", countWithClient(ctx, store, *cursor), *changeCount, *catchUpDuration)
	timeCatchUp("gRPC", countWithGRPC(ctx, url, *cursor), *changeCount, *catchUpDuration)
	timeCatchUp("JSON lines", countWithJSON(ctx, url, *cursor), *changeCount, *catchUpDuration)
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

// timeDelays measures from the time of each change, which the leader reads before it proposes. The nodes must share this machine's clock.
func timeDelays(ctx context.Context, store *client.Client, duration time.Duration) {
	delaysMs := hdrhistogram.New(1, time.Hour.Milliseconds(), 3)
	start := time.Now()
	for response, err := range store.Watch(ctx, client.WatchRequest{}) {
		if err != nil {
			log.Fatal(err)
		}
		now := time.Now()
		for _, change := range response.Changes {
			if err := delaysMs.RecordValue(now.Sub(change.Time).Milliseconds()); err != nil {
				log.Fatal(err)
			}
		}
		if now.Sub(start) > duration {
			break
		}
	}
	fmt.Printf("the delay of %d changes: p50 %d ms, p99 %d ms, max %d ms\n",
		delaysMs.TotalCount(), delaysMs.ValueAtQuantile(50), delaysMs.ValueAtQuantile(99), delaysMs.Max())
}
