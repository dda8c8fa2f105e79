//go:build ignore

// put_load sends Puts at a constant rate, and prints the applied and failed count of each second.
// Arguments: endpoints, Puts per second, value bytes, duration in seconds.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/client"
)

func parseArgument(index int) int {
	number, err := strconv.Atoi(os.Args[index])
	if err != nil {
		log.Fatal(err)
	}
	return number
}

func main() {
	store, err := client.New(context.Background(), client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	rate, value, durationSeconds := parseArgument(2), make([]byte, parseArgument(3)), parseArgument(4)
	var appliedCount, failedCount atomic.Int64
	var lastError atomic.Value
	startTime := time.Now()
	for index := 1; index <= rate*durationSeconds; index++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		store.PutAsync(client.PutRequest{Key: fmt.Sprint("key/", index%1000), Value: value, Overwrite: true}, func(_ client.WriteResult, err error) {
			if err != nil {
				failedCount.Add(1)
				lastError.Store(err)
			} else {
				appliedCount.Add(1)
			}
		})
		if index%rate == 0 {
			fmt.Println(appliedCount.Swap(0), failedCount.Swap(0))
		}
	}
	fmt.Println("last error:", lastError.Load())
}
