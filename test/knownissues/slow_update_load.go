//go:build ignore

// Command slow_update_load calls Update with a slow function on one key beside fast Updates, and prints the outcomes per workload as JSON.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bunting.example/wqkv/client"
)

const hotKey = "merchant/1"

type workloadReport struct {
	SuccessCount int    `json:"success_count"`
	FailureCount int    `json:"failure_count"`
	MedianMs     int64  `json:"median_ms"`
	MaxMs        int64  `json:"max_ms"`
	LastError    string `json:"last_error,omitempty"`
	latenciesMs  []int64
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func incrementBalance(store *client.Client, key string, functionDuration time.Duration) error {
	_, err := store.Update(context.Background(), key, func(value []byte, _ bool) ([]byte, error) {
		time.Sleep(functionDuration)
		balance, _ := strconv.ParseInt(string(value), 10, 64) // a missing key counts as 0
		return strconv.AppendInt(nil, balance+1, 10), nil
	})
	return err
}

func main() {
	endpoints := flag.String("endpoints", "", "comma-separated host:port list")
	duration := flag.Duration("duration", 15*time.Second, "length of the run")
	functionDuration := flag.Duration("function-duration", time.Second, "duration of a slow Update's function")
	updateRate := flag.Float64("update-rate", 0, "fast Updates of the hot key per second")
	flag.Parse()
	ctx := context.Background()
	openClient := func() *client.Client {
		store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
		requireNoError(err)
		return store
	}
	fastClient, slowClient := openClient(), openClient()
	requireNoError(incrementBalance(fastClient, hotKey, 0))

	var mutex sync.Mutex
	var calls sync.WaitGroup
	reports, startTime := map[string]workloadReport{}, time.Now()
	recordOutcome := func(name string, callTime time.Time, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		report := reports[name]
		if report.latenciesMs = append(report.latenciesMs, time.Since(callTime).Milliseconds()); err == nil {
			report.SuccessCount++
		} else {
			report.FailureCount, report.LastError = report.FailureCount+1, err.Error()
		}
		reports[name] = report
	}
	calls.Go(func() {
		for sentCount := 0; time.Since(startTime) < *duration; time.Sleep(time.Millisecond) {
			for ; float64(sentCount) < *updateRate*min(time.Since(startTime), *duration).Seconds(); sentCount++ {
				calls.Go(func() { recordOutcome("fast_updates", time.Now(), incrementBalance(fastClient, hotKey, 0)) })
			}
		}
	})
	calls.Go(func() {
		for time.Since(startTime) < *duration {
			recordOutcome("slow_updates", time.Now(), incrementBalance(slowClient, hotKey, *functionDuration))
		}
	})
	calls.Wait()
	for name, report := range reports {
		slices.Sort(report.latenciesMs)
		report.MedianMs, report.MaxMs = report.latenciesMs[len(report.latenciesMs)/2], slices.Max(report.latenciesMs)
		reports[name] = report
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(reports))
}
