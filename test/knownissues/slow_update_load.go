//go:build ignore

// Command slow_update_load calls Update with a slow function on one key beside other operations, and prints the outcomes per workload as JSON.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bunting.example/wqkv/client"
)

const hotKey, otherKey, accountCount = "merchant/1", "merchant/2", 64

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
	slowKey := flag.String("slow-key", hotKey, "the key of the slow Updates")
	slowCount := flag.Int("slow-clients", 1, "number of clients with slow Updates")
	functionDuration := flag.Duration("function-duration", time.Second, "duration of a slow Update's function")
	updateRate := flag.Float64("update-rate", 0, "fast Updates of the hot key per second")
	addRate := flag.Float64("add-rate", 0, "Adds to the hot key per second")
	transferRate := flag.Float64("transfer-rate", 0, "transfers to the hot key per second")
	flag.Parse()
	ctx := context.Background()
	openClient := func() *client.Client {
		store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
		requireNoError(err)
		return store
	}
	store, slowClients := openClient(), make([]*client.Client, *slowCount)
	for index := range slowClients {
		slowClients[index] = openClient()
	}
	addAmount := func(key string, amount int64) error {
		_, err := store.Add(ctx, client.AddRequest{Key: key, Delta: amount, Create: true})
		return err
	}
	for index := range accountCount {
		requireNoError(addAmount(fmt.Sprint("account/", index), 1e9))
	}
	requireNoError(addAmount(hotKey, 1))
	requireNoError(addAmount(otherKey, 1))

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
	startWorkload := func(name string, rate float64, operation func(index int) error) {
		calls.Go(func() {
			for sentCount := 0; rate > 0 && time.Since(startTime) < *duration; time.Sleep(time.Millisecond) {
				for ; float64(sentCount) < rate*min(time.Since(startTime), *duration).Seconds(); sentCount++ {
					index := sentCount
					calls.Go(func() { recordOutcome(name, time.Now(), operation(index)) })
				}
			}
		})
	}
	transferOne := func(index int, key string) error {
		_, err := store.Transfer(ctx, client.TransferRequest{From: fmt.Sprint("account/", index%accountCount), To: key, Amount: 1})
		return err
	}
	startWorkload("fast_updates", *updateRate, func(int) error { return incrementBalance(store, hotKey, 0) })
	startWorkload("hot_adds", *addRate, func(int) error { return addAmount(hotKey, 1) })
	startWorkload("other_adds", min(*addRate, 50), func(int) error { return addAmount(otherKey, 1) })
	startWorkload("hot_transfers", *transferRate, func(index int) error { return transferOne(index, hotKey) })
	startWorkload("other_transfers", min(*transferRate, 50), func(index int) error { return transferOne(index, otherKey) })
	for _, updater := range slowClients {
		calls.Go(func() {
			for time.Since(startTime) < *duration {
				recordOutcome("slow_updates", time.Now(), incrementBalance(updater, *slowKey, *functionDuration))
			}
		})
	}
	calls.Wait()
	for name, report := range reports {
		slices.Sort(report.latenciesMs)
		report.MedianMs, report.MaxMs = report.latenciesMs[len(report.latenciesMs)/2], slices.Max(report.latenciesMs)
		reports[name] = report
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(reports))
}
