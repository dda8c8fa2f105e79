//go:build ignore

// Command batch_get_overload runs closed loops of BatchGet on one Go client, and prints the count of each outcome as JSON.
// A loop backs off for 100 ms after an error.
//
// Usage: batch_get_overload ENDPOINT LOOP_COUNT KEY_COUNT DURATION
package main

import (
	"context"
	"encoding/json"
	"errors"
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

func classifyError(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, client.ErrResourceExhausted):
		return "resource_exhausted"
	case errors.Is(err, client.ErrUnavailable):
		return "unavailable"
	}
	return "other"
}

func main() {
	loopCount, err := strconv.Atoi(os.Args[2])
	requireNoError(err)
	keyCount, err := strconv.Atoi(os.Args[3])
	requireNoError(err)
	duration, err := time.ParseDuration(os.Args[4])
	requireNoError(err)
	store, err := client.New(context.Background(), client.Config{Endpoints: []string{os.Args[1]}})
	requireNoError(err)
	defer store.Close()
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = "account/" + strconv.Itoa(index)
	}

	var mutex sync.Mutex
	var loops sync.WaitGroup
	outcomeCounts, endTime := map[string]int{"ok": 0}, time.Now().Add(duration)
	for range loopCount {
		loops.Go(func() {
			for {
				_, err := store.BatchGet(context.Background(), keys)
				if time.Now().After(endTime) {
					return
				}
				mutex.Lock()
				outcomeCounts[classifyError(err)]++
				mutex.Unlock()
				if err != nil {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	loops.Wait()
	requireNoError(json.NewEncoder(os.Stdout).Encode(outcomeCounts))
}
