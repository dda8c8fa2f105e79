//go:build ignore

// Command distant_batch_gets runs closed loops of BatchGet on one Go client for 10 s, and prints the count of each outcome as JSON.
//
// Usage: distant_batch_gets ENDPOINT TIMEOUT LOOP_COUNT
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"bunting.example/wqkv/client"
)

const warmUpKeyCount, keyCount = 1000, 32

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	timeout, err := time.ParseDuration(os.Args[2])
	requireNoError(err)
	loopCount, err := strconv.Atoi(os.Args[3])
	requireNoError(err)
	store, err := client.New(context.Background(), client.Config{Endpoints: []string{os.Args[1]}})
	requireNoError(err)
	keys := make([]string, warmUpKeyCount)
	for index := range keys {
		keys[index] = "account/" + strconv.Itoa(index)
	}
	for range 5 { // opens the connections, and lets the client estimate the size of a result
		_, err := store.BatchGet(context.Background(), keys)
		requireNoError(err)
	}

	var mutex sync.Mutex
	var loops sync.WaitGroup
	outcomeCounts, endTime := map[string]int{"ok": 0, "failed": 0}, time.Now().Add(10*time.Second)
	for range loopCount {
		loops.Go(func() {
			for time.Now().Before(endTime) {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				outcome := "ok"
				if _, err := store.BatchGet(ctx, keys[:keyCount]); err != nil {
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
