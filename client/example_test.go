package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"time"

	"bunting.example/wqkv/client"
)

// store stands for the Client that the process opened with New.
var store *client.Client

func Example() {
	ctx := context.Background()
	store, err := client.New(ctx, client.Config{Endpoints: []string{"http://127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	result, err := store.Add(ctx, client.AddRequest{Key: "account/42", Delta: 500, Create: true})
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println(result.Applied, result.Balance)
}

// A write that ends as unknown is repeated under the same request ID.
func ExampleClient_Add() {
	debit := client.AddRequest{Key: "account/42", Delta: -250, RequestID: client.NewRequestID()}
	result, err := store.Add(context.Background(), debit)
	for attempt := 0; errors.Is(err, client.ErrUnknown) && attempt < 3; attempt++ {
		result, err = store.Add(context.Background(), debit)
	}
	switch {
	case err != nil:
		log.Print(err)
	case !result.Applied:
		fmt.Println("declined:", result.Reason)
	default:
		fmt.Println("new balance:", result.Balance)
	}
}

// The payment's own record supplies the identity, so that any process can repeat the call at any time.
func ExampleClient_Transfer() {
	payment := struct {
		ID        string
		CreatedAt time.Time
	}{"payment/8412", time.Now()} // stored before the first call
	result, err := store.Transfer(context.Background(), client.TransferRequest{
		From: "account/42", To: "merchant/7", Amount: 250, IdempotencyKey: payment.ID, FirstSentAt: payment.CreatedAt,
	})
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println(result.Applied, result.Reason)
}

func ExampleClient_Update() {
	entry, err := store.Update(context.Background(), "account/42", func(value []byte, found bool) ([]byte, error) {
		if !found {
			return nil, errors.New("no such account")
		}
		balance, err := strconv.ParseInt(string(value), 10, 64)
		return strconv.AppendInt(nil, balance+balance/100, 10), err
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("balance with interest: %s\n", entry.Value)
}

func ExampleClient_ScanAll() {
	for entry, err := range store.ScanAll(context.Background(), "account/") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s = %s\n", entry.Key, entry.Value)
	}
}

func ExampleClient_GetAsync() {
	balances := make(chan string, 1)
	store.GetAsync("account/42", func(entry client.Entry, err error) {
		if err != nil {
			log.Print(err)
		}
		balances <- string(entry.Value) // a copy: Value is valid only during the callback
	})
	fmt.Println(<-balances)
}
