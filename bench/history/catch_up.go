package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"iter"
	"log"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
)

// timeCatchUp takes the number of changes of each response from counts.
func timeCatchUp(label string, counts iter.Seq[int], expectedCount int, maxDuration time.Duration) {
	start := time.Now()
	receivedCount := 0
	for count := range counts {
		receivedCount += count
		if receivedCount >= expectedCount || time.Since(start) > maxDuration {
			break
		}
	}
	fmt.Printf("one consumer, through %s: %d changes at %.0f/s\n", label, receivedCount, float64(receivedCount)/time.Since(start).Seconds())
}

func countWithClient(ctx context.Context, store *client.Client, cursor string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for response, err := range store.Watch(ctx, client.WatchRequest{Cursor: cursor}) {
			if err != nil {
				log.Fatal(err)
			}
			if !yield(len(response.Changes)) {
				return
			}
		}
	}
}

func countWithGRPC(ctx context.Context, url, cursor string) iter.Seq[int] {
	return func(yield func(int) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
		kv := wqkvv1connect.NewKVClient(httpClient, url, connect.WithGRPC())
		stream, err := kv.Watch(ctx, connect.NewRequest(&wqkvv1.WatchRequest{Cursor: cursor}))
		if err != nil {
			log.Fatal(err)
		}
		for stream.Receive() {
			if !yield(len(stream.Msg().Changes)) {
				return
			}
		}
		log.Fatal("the stream has ended: ", stream.Err())
	}
}

// countWithJSON does not decode the lines, so it measures the server.
func countWithJSON(ctx context.Context, url, cursor string) iter.Seq[int] {
	return func(yield func(int) bool) {
		body := strings.NewReader(fmt.Sprintf(`{"cursor": %q}`, cursor))
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+wqkvv1connect.KVWatchProcedure, body)
		if err != nil {
			log.Fatal(err)
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := (&http.Client{Transport: &http.Transport{}}).Do(request)
		if err != nil {
			log.Fatal(err)
		}
		defer response.Body.Close()
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, 64<<20)
		for lines.Scan() {
			if !yield(bytes.Count(lines.Bytes(), []byte(`{"key":`))) {
				return
			}
		}
		log.Fatal("the stream has ended: ", lines.Err())
	}
}
