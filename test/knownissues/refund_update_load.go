//go:build ignore

// Command refund_update_load calls Update on one key beside payments from that key, and prints the Updates' outcomes as JSON.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"bunting.example/wqkv/client"
)

const sourceKey, existingKey = "merchant/1", "account/1"

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	endpoints := flag.String("endpoints", "", "comma-separated host:port list")
	duration := flag.Duration("duration", 20*time.Second, "length of the run")
	functionDuration := flag.Duration("function-duration", 100*time.Millisecond, "duration of an Update's function")
	paymentInterval := flag.Duration("payment-interval", 5*time.Millisecond, "time between two payments")
	destinationKey := flag.String("to", existingKey, "destination of the payments")
	holdTimeout := flag.Duration("hold-timeout", 0, "timeout of the payments, which are then holds that nobody closes")
	flag.Parse()
	ctx := context.Background()
	openClient := func() *client.Client {
		store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
		requireNoError(err)
		return store
	}
	payer, updater := openClient(), openClient()
	for _, key := range []string{sourceKey, existingKey} {
		_, err := payer.Add(ctx, client.AddRequest{Key: key, Delta: 1e9, Create: true})
		requireNoError(err)
	}
	go func() {
		for index := 0; ; index++ {
			// The holds of one turn arrive together. Different timeouts spread their expiries again.
			request := client.TransferRequest{From: sourceKey, To: *destinationKey, Amount: 1, HoldTimeout: *holdTimeout * time.Duration(8+index%8) / 8}
			send := payer.TransferAsync
			if request.HoldTimeout != 0 {
				send = payer.HoldAsync
			}
			send(request, func(client.WriteResult, error) {})
			time.Sleep(*paymentInterval)
		}
	}()
	time.Sleep(2 * time.Second)
	var report struct {
		SuccessCount int    `json:"success_count"`
		FailureCount int    `json:"failure_count"`
		AttemptCount int    `json:"attempt_count"`
		LastError    string `json:"last_error,omitempty"`
	}
	for startTime := time.Now(); time.Since(startTime) < *duration; {
		_, err := updater.Update(ctx, sourceKey, func(value []byte, _ bool) ([]byte, error) {
			report.AttemptCount++
			time.Sleep(*functionDuration)
			balance, err := strconv.ParseInt(string(value), 10, 64)
			return strconv.AppendInt(nil, balance+1e6, 10), err
		})
		if err == nil {
			report.SuccessCount++
		} else {
			report.FailureCount, report.LastError = report.FailureCount+1, err.Error()
		}
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(report))
}
