//go:build ignore

// Command deposit_burst sends deposits to distinct keys at once on one connection, and prints a JSON summary.
//
// Usage: deposit_burst ADDRESS unary|stream DEPOSIT_COUNT TIMEOUT
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func createDeposit(index int) *wqkvv1.AddRequest {
	return &wqkvv1.AddRequest{Key: "account/" + strconv.Itoa(index), Delta: new(int64(1)), Create: true, IdempotencyKey: rand.Text()}
}

func sendUnaryCalls(connection *grpc.ClientConn, outcomes []codes.Code, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var calls sync.WaitGroup
	for index := range outcomes {
		calls.Go(func() {
			outcomes[index] = status.Code(connection.Invoke(ctx, "/wqkv.v1.KV/Add", createDeposit(index), &wqkvv1.AddResponse{}))
		})
	}
	calls.Wait()
}

func sendStreamMessage(connection *grpc.ClientConn, outcomes []codes.Code, timeout time.Duration) {
	stream, err := connection.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/wqkv.v1.KVStream/Execute")
	requireNoError(err)
	request := &wqkvv1.StreamRequest{Timeout: durationpb.New(timeout)}
	for index := range outcomes {
		request.Operations = append(request.Operations, &wqkvv1.StreamOperation{Id: uint64(index), Request: &wqkvv1.StreamOperation_Add{Add: createDeposit(index)}})
	}
	requireNoError(stream.SendMsg(request))
	for resultCount := 0; resultCount < len(outcomes); {
		response := &wqkvv1.StreamResponse{}
		requireNoError(stream.RecvMsg(response))
		for _, result := range response.Results {
			outcomes[result.Id] = codes.Code(result.GetError().GetCode())
			resultCount++
		}
	}
}

func main() {
	depositCount, err := strconv.Atoi(os.Args[3])
	requireNoError(err)
	timeout, err := time.ParseDuration(os.Args[4])
	requireNoError(err)
	connection, err := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(err)
	defer connection.Close()
	outcomes, startTime := make([]codes.Code, depositCount), time.Now()
	if os.Args[2] == "unary" {
		sendUnaryCalls(connection, outcomes, timeout)
	} else {
		sendStreamMessage(connection, outcomes, timeout)
	}
	summary := map[string]int64{"duration_ms": time.Since(startTime).Milliseconds()}
	for _, code := range outcomes {
		summary[code.String()]++
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(summary))
}
