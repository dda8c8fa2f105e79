//go:build ignore

// Command stream_backlog sends one message of deposits on a stream, closes its side at once, and reads until the stream ends.
// It prints "sent" after the close, and then a JSON summary.
//
// Usage: stream_backlog ADDRESS OPERATION_COUNT MESSAGE_TIMEOUT
// A MESSAGE_TIMEOUT of 0 leaves the message's timeout unset.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

type summary struct {
	Status             string  `json:"status"`
	ResultCount        int     `json:"result_count"`
	AppliedCount       int     `json:"applied_count"`
	IsDraining         bool    `json:"is_draining"`
	LastResultSeconds  float64 `json:"last_result_seconds"`
	LastAppliedSeconds float64 `json:"last_applied_seconds"`
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	operationCount, err := strconv.Atoi(os.Args[2])
	requireNoError(err)
	timeout, err := time.ParseDuration(os.Args[3])
	requireNoError(err)
	connection, err := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/wqkv.v1.KVStream/Execute")
	requireNoError(err)
	_, err = stream.Header()
	requireNoError(err)

	request := &wqkvv1.StreamRequest{}
	if timeout > 0 {
		request.Timeout = durationpb.New(timeout)
	}
	for index := range operationCount {
		add := &wqkvv1.AddRequest{Key: "account/" + strconv.Itoa(index), Delta: new(int64(1)), Create: true, IdempotencyKey: "deposit"}
		request.Operations = append(request.Operations, &wqkvv1.StreamOperation{Id: uint64(index), Request: &wqkvv1.StreamOperation_Add{Add: add}})
	}
	startTime := time.Now()
	requireNoError(stream.SendMsg(request))
	requireNoError(stream.CloseSend())
	fmt.Println("sent")

	total := summary{Status: "OK"}
	for {
		response := &wqkvv1.StreamResponse{}
		if err := stream.RecvMsg(response); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			total.Status = err.Error()
			break
		}
		total.IsDraining = total.IsDraining || response.Draining
		for _, result := range response.Results {
			total.ResultCount, total.LastResultSeconds = total.ResultCount+1, time.Since(startTime).Seconds()
			if result.GetAdd().GetApplied() {
				total.AppliedCount, total.LastAppliedSeconds = total.AppliedCount+1, total.LastResultSeconds
			}
		}
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(total))
}
