// Command callers measures one Go client with default settings and blocking calls, as most programs use it:
// 80% Get and 20% Add on 100,000 keys, for each number of goroutines.
//
//	callers --endpoint http://127.0.0.1:7400 --goroutines 1,16,512,8192
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"bunting.example/wqkv/client"
)

const keyCount = 100_000

func main() {
	endpoint := pflag.String("endpoint", "http://127.0.0.1:7400", "a node of the cluster")
	goroutineCounts := pflag.IntSlice("goroutines", []int{1, 16, 512, 8192}, "the number of callers of each run")
	duration := pflag.Duration("duration", 2*time.Second, "the length of each run")
	pflag.Parse()
	if err := measureAll(*endpoint, *goroutineCounts, *duration); err != nil {
		log.Fatal(err)
	}
}

func measureAll(endpoint string, goroutineCounts []int, duration time.Duration) error {
	store, err := client.New(context.Background(), client.Config{Endpoints: []string{endpoint}})
	if err != nil {
		return err
	}
	defer store.Close()
	if _, err := runCallers(store, 64, time.Second); err != nil { // opens the connections
		return err
	}
	for _, goroutineCount := range goroutineCounts {
		startCPUTime := readCPUTime()
		latencies, err := runCallers(store, goroutineCount, duration)
		if err != nil {
			return err
		}
		count := len(latencies)
		cpuTimePerCall := (readCPUTime() - startCPUTime) / time.Duration(count)
		slices.Sort(latencies)
		fmt.Printf("%d goroutines: %.0f calls/s, CPU %v, p50 %v, p99 %v\n", goroutineCount, float64(count)/duration.Seconds(),
			cpuTimePerCall.Round(100*time.Nanosecond), latencies[count/2].Round(time.Microsecond), latencies[count*99/100].Round(time.Microsecond))
	}
	return nil
}

// runCallers returns the latency of every call.
func runCallers(store *client.Client, goroutineCount int, duration time.Duration) ([]time.Duration, error) {
	var group errgroup.Group
	latencies := make([][]time.Duration, goroutineCount)
	deadline := time.Now().Add(duration)
	for index := range goroutineCount {
		group.Go(func() error {
			var own []time.Duration
			for startTime := time.Now(); startTime.Before(deadline); startTime = time.Now() {
				if err := callOnce(store); err != nil {
					return err
				}
				own = append(own, time.Since(startTime))
			}
			latencies[index] = own
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(latencies...), err
}

func callOnce(store *client.Client) (err error) {
	key := "callers/" + strconv.Itoa(rand.IntN(keyCount))
	if rand.IntN(5) == 0 {
		_, err = store.Add(context.Background(), client.AddRequest{Key: key, Delta: 1, Create: true})
	} else {
		_, err = store.Get(context.Background(), key)
	}
	return err
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
