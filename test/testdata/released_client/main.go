// Command released_client is built in the tree of the released commit, with that commit's Go client.
//
// It updates balances that only it writes, so it knows every answer in advance. It prints a line whenever every
// worker has completed another round, until its standard input ends. It exits with 1 at the first error or wrong answer.
// The arguments are a key prefix and the endpoints.
package main

import (
	"context"
	"errors"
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
	callTimeout = 20 * time.Second
	// Half of the workers get a new client after this many rounds, so that clients start with every version of the map.
	roundsPerClient = 10
)

// startTime precedes the first send of every write.
var startTime = time.Now()

func openClient() *client.Client {
	opened, err := client.New(context.Background(), client.Config{Endpoints: os.Args[2:], Timeout: callTimeout})
	if err != nil {
		log.Fatal(err)
	}
	return opened
}

// incrementTwice raises the balance of key from expected by 2. It reads first, because any replica answers a read.
func incrementTwice(store *client.Client, key string, expected int64) error {
	ctx := context.Background()
	entry, err := store.Get(ctx, key)
	if err != nil || entry.Found != (expected > 0) || entry.Found && string(entry.Value) != strconv.FormatInt(expected, 10) {
		return fmt.Errorf("Get returned %+v, error %v; expected the balance %d", entry, err, expected)
	}
	written, err := store.Put(ctx, client.PutRequest{Key: key, Value: strconv.AppendInt(nil, expected+1, 10), ExpectedVersion: entry.Version})
	if err != nil || !written.Applied {
		return fmt.Errorf("Put returned %+v, error %v; expected it to apply", written, err)
	}
	added, err := store.Add(ctx, client.AddRequest{Key: key, Delta: 1})
	if err != nil || !added.Applied || added.Balance != expected+2 {
		return fmt.Errorf("Add returned %+v, error %v; expected the balance %d", added, err, expected+2)
	}
	return nil
}

func expectOutcome(store *client.Client, request client.TransferRequest, expected client.Outcome) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	resolved, err := store.Resolve(ctx, request)
	// A transfer is acknowledged before its source has logged the credit, so a change of leader can leave it pending.
	for err == nil && resolved.Outcome == client.OutcomePending {
		resolved, err = store.Resolve(ctx, request)
	}
	if err != nil || resolved.Outcome != expected {
		return fmt.Errorf("Resolve of %s returned %+v, error %v; expected %s", request.IdempotencyKey, resolved, err, expected)
	}
	return nil
}

// transferOnce moves 1 between two keys beside key, in every other round through a hold, and resolves it. The destination then has round+1.
func transferOnce(store *client.Client, key string, round int64) error {
	ctx := context.Background()
	request := client.TransferRequest{From: "source/" + key, To: "destination/" + key, Amount: 1, IdempotencyKey: fmt.Sprint("order-", round), FirstSentAt: startTime}
	send := store.Transfer
	if round == 0 {
		for side, balance := range map[string]int64{request.From: 1 << 30, request.To: 0} {
			if _, err := store.Add(ctx, client.AddRequest{Key: side, Delta: balance, Create: true}); err != nil {
				return err
			}
		}
	} else if round%2 == 1 {
		request.HoldTimeout = time.Hour
		send = store.Hold
	}
	result, err := send(ctx, request)
	if err != nil || !result.Applied || result.Balance != 1<<30-round-1 {
		return fmt.Errorf("Transfer %d returned %+v, error %v", round, result, err)
	}
	if err := expectOutcome(store, request, client.OutcomeApplied); err != nil {
		return err
	}
	if request.HoldTimeout != 0 {
		unsent := request
		unsent.IdempotencyKey = fmt.Sprint("unsent-", round)
		if err := expectOutcome(store, unsent, client.OutcomeCanceled); err != nil {
			return err
		}
		if captured, err := store.Capture(ctx, client.CaptureRequest{From: request.From, IdempotencyKey: request.IdempotencyKey, CaptureAll: true}); err != nil || !captured.Applied {
			return fmt.Errorf("Capture %d returned %+v, error %v", round, captured, err)
		}
	}
	if entry, err := store.Get(ctx, request.To); err != nil || string(entry.Value) != fmt.Sprint(round+1) {
		return fmt.Errorf("the destination has %+v, error %v; expected the balance %d", entry, err, round+1)
	}
	return nil
}

func main() {
	var isStopped atomic.Bool
	go func() {
		io.Copy(io.Discard, os.Stdin)
		isStopped.Store(true)
	}()
	clients := [2]*client.Client{openClient(), openClient()}
	for balance := int64(0); !isStopped.Load(); balance += 2 {
		if balance/2%roundsPerClient == 0 {
			clients[1].Close()
			clients[1] = openClient()
		}
		var workers sync.WaitGroup
		for index := range workerCount {
			workers.Go(func() {
				key := fmt.Sprint(os.Args[1], "/", index)
				if err := errors.Join(incrementTwice(clients[index%2], key, balance), transferOnce(clients[index%2], key, balance/2)); err != nil {
					log.Fatalf("key %s: %v", key, err)
				}
			})
		}
		workers.Wait()
		fmt.Println(balance + 2)
	}
}
