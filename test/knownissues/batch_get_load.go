//go:build ignore

// Command batch_get_load runs closed loops of BatchGet on one Go client, and prints the count of each outcome as JSON.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"bunting.example/wqkv/client"
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	endpoint := flag.String("endpoint", "", "host:port of a node")
	timeout := flag.Duration("timeout", 2*time.Second, "timeout of a call")
	loopCount := flag.Int("loops", 90, "number of closed loops")
	keyCount := flag.Int("keys", 1000, "keys per call")
	flag.Parse()
	store, err := client.New(context.Background(), client.Config{Endpoints: []string{*endpoint}})
	requireNoError(err)
	keys := make([]string, max(*keyCount, 1000))
	for index := range keys {
		keys[index] = "account/" + strconv.Itoa(index)
	}
	for range 5 { // opens the connections, and lets the client estimate the size of a result
		_, err := store.BatchGet(context.Background(), keys[:1000])
		requireNoError(err)
	}

	var mutex sync.Mutex
	var loops sync.WaitGroup
	outcomeCounts, endTime := map[string]int{"ok": 0, "failed": 0}, time.Now().Add(10*time.Second)
	for range *loopCount {
		loops.Go(func() {
			for time.Now().Before(endTime) {
				ctx, cancel := context.WithTimeout(context.Background(), *timeout)
				outcome := "ok"
				if _, err := store.BatchGet(ctx, keys[:*keyCount]); err != nil {
					outcome = "failed"
				}
				cancel()
				mutex.Lock()
				outcomeCounts[outcome]++
				mutex.Unlock()
			}
		})
		time.Sleep(time.Millisecond)
	}
	loops.Wait()
	requireNoError(json.NewEncoder(os.Stdout).Encode(outcomeCounts))
}
