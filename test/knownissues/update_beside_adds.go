//go:build ignore

// Command update_beside_adds calls Update on a key that receives Adds at a constant rate, and prints the outcomes as JSON.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/client"
)

const key = "merchant/1"

func openClient(endpoints string) *client.Client {
	store, err := client.New(context.Background(), client.Config{Endpoints: strings.Split(endpoints, ",")})
	if err != nil {
		log.Fatal(err)
	}
	return store
}

func main() {
	endpoints := flag.String("endpoints", "", "comma-separated host:port list")
	addKey := flag.String("add-key", key, "the key of the Adds")
	rate := flag.Float64("rate", 5000, "Adds per second")
	duration := flag.Duration("duration", 30*time.Second, "length of the run")
	flag.Parse()
	adder, updater := openClient(*endpoints), openClient(*endpoints)
	var appliedAddCount, failedAddCount atomic.Int64
	startTime := time.Now()
	go func() {
		for sentCount := 0; time.Since(startTime) < *duration+6*time.Second; time.Sleep(200 * time.Microsecond) {
			for ; float64(sentCount) < *rate*time.Since(startTime).Seconds(); sentCount++ {
				adder.AddAsync(client.AddRequest{Key: *addKey, Delta: 1, Create: true}, func(_ client.WriteResult, err error) {
					if err == nil {
						appliedAddCount.Add(1)
					} else {
						failedAddCount.Add(1)
					}
				})
			}
		}
	}()
	time.Sleep(time.Second)
	var succeededCount, attemptCount int
	var slowest time.Duration
	failures := []string{}
	for ; time.Since(startTime) < *duration; time.Sleep(50 * time.Millisecond) {
		callTime := time.Now()
		_, err := updater.Update(context.Background(), key, func(value []byte, _ bool) ([]byte, error) {
			attemptCount++
			balance, _ := strconv.ParseInt(string(value), 10, 64) // a missing key counts as 0
			return strconv.AppendInt(nil, balance+1, 10), nil
		})
		if slowest = max(slowest, time.Since(callTime)); err == nil {
			succeededCount++
		} else {
			failures = append(failures, err.Error())
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(map[string]any{
		"succeeded": succeededCount, "failures": failures, "attempts": attemptCount, "slowest_s": slowest.Seconds(),
		"applied_adds": appliedAddCount.Load(), "failed_adds": failedAddCount.Load(),
	}); err != nil {
		log.Fatal(err)
	}
}
