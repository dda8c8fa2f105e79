// Command released_client is built in the tree of the released commit, with that commit's Go client.
//
// It updates balances that only it writes, so it knows every answer in advance. It prints a line whenever every
// worker has completed another round, until its standard input ends. It exits with 1 at the first error or wrong answer.
// The arguments are a key prefix and the endpoints.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/client"
)

const (
	workerCount = 32
	// Half of the workers get a new client this often, so that clients start with every version of the map.
	clientLifetime = 500 * time.Millisecond
)

func openClient() *client.Client {
	opened, err := client.New(context.Background(), client.Config{Endpoints: os.Args[2:], Timeout: 20 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	return opened
}

// incrementTwice raises the balance of key from expected by 2.
func incrementTwice(store *client.Client, key string, expected int64) error {
	ctx := context.Background()
	added, err := store.Add(ctx, client.AddRequest{Key: key, Delta: 1, Create: true})
	if err != nil || !added.Applied || added.Balance != expected+1 {
		return fmt.Errorf("Add returned %+v, error %v; expected the balance %d", added, err, expected+1)
	}
	entry, err := store.Get(ctx, key)
	if err != nil || string(entry.Value) != strconv.FormatInt(expected+1, 10) {
		return fmt.Errorf("Get returned %+v, error %v; expected the balance %d", entry, err, expected+1)
	}
	written, err := store.Put(ctx, client.PutRequest{Key: key, Value: strconv.AppendInt(nil, expected+2, 10), ExpectedVersion: entry.Version})
	if err != nil || !written.Applied {
		return fmt.Errorf("Put returned %+v, error %v; expected it to apply", written, err)
	}
	return nil
}

func main() {
	var isStopped atomic.Bool
	go func() {
		io.Copy(io.Discard, os.Stdin)
		isStopped.Store(true)
	}()
	clients, openedAt := [2]*client.Client{openClient(), openClient()}, time.Now()
	for balance := int64(0); !isStopped.Load(); balance += 2 {
		if time.Since(openedAt) > clientLifetime {
			clients[1].Close()
			clients[1], openedAt = openClient(), time.Now()
		}
		var workers sync.WaitGroup
		for index := range workerCount {
			workers.Go(func() {
				key := fmt.Sprint(os.Args[1], "/", index)
				if err := incrementTwice(clients[index%2], key, balance); err != nil {
					log.Fatalf("key %s: %v", key, err)
				}
			})
		}
		workers.Wait()
		fmt.Println(balance + 2)
	}
}
