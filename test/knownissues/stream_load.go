//go:build ignore

// Command stream_load runs writes on streams, checks that each has one result and that the balances match, and prints a report as JSON.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/wqkv/client"

	pb "bunting.example/wqkv/api/wqkv/v1"
)

const keyCount = 1000

var (
	address         = flag.String("address", "", "host:port of the streams' server")
	endpoint        = flag.String("endpoint", "", "host:port of a node for the check of the balances")
	streamCount     = flag.Int("streams", 1, "number of streams, each on its own connection")
	maxInFlight     = flag.Int("in-flight", 4000, "operations without a result per stream")
	messageSize     = flag.Int("message-size", 100, "operations per message")
	valueBytes      = flag.Int("value-bytes", 0, "size of a Put's value; 0 selects Adds")
	timeout         = flag.Duration("timeout", 5*time.Second, "timeout of a message")
	untimedInterval = flag.Int("untimed-interval", 0, "every n-th message has no timeout")
	rate            = flag.Float64("rate", 0, "operations per second and stream, whose latency counts from their due time; 0 for a closed loop")
	duration        = flag.Duration("duration", 8*time.Second, "length of the run")

	mutex  sync.Mutex
	report = struct {
		Outcomes        map[string]int `json:"outcomes"`
		AppliedBySecond []int          `json:"applied_by_second"`
		LateCount       int            `json:"late_count"`
		MaxLatencyMs    int64          `json:"max_latency_ms"`
	}{Outcomes: map[string]int{}}
	appliedCounts, uncertainCounts [keyCount]int
	startTime                      = time.Now()
	prefix                         = strconv.FormatInt(startTime.UnixNano(), 36) + "/"
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func buildOperation(streamIndex int, id uint64, value []byte) *pb.StreamOperation {
	key, idempotencyKey := prefix+strconv.Itoa(int(id%keyCount)), strconv.Itoa(streamIndex)+"/"+strconv.FormatUint(id, 10)
	if len(value) > 0 {
		return &pb.StreamOperation{Id: id, Request: &pb.StreamOperation_Put{Put: &pb.PutRequest{Key: key, BinaryValue: value, Overwrite: true, IdempotencyKey: idempotencyKey}}}
	}
	return &pb.StreamOperation{Id: id, Request: &pb.StreamOperation_Add{Add: &pb.AddRequest{Key: key, Delta: new(int64(1)), Create: true, IdempotencyKey: idempotencyKey}}}
}

func runStream(streamIndex int) {
	connection, err := grpc.NewClient(*address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(err)
	stream, err := connection.NewStream(context.Background(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/wqkv.v1.KVStream/Execute")
	requireNoError(err)
	var dueTimes []time.Time
	var isAnswered []bool
	var isDraining atomic.Bool
	permits := make(chan struct{}, *maxInFlight)
	go func() {
		value := make([]byte, *valueBytes)
		for index := 0; time.Since(startTime) < *duration && !isDraining.Load(); index++ {
			request := &pb.StreamRequest{Timeout: durationpb.New(*timeout)}
			if *untimedInterval > 0 && index%*untimedInterval == 0 {
				request.Timeout = nil
			}
			for offset := range *messageSize {
				permits <- struct{}{}
				request.Operations = append(request.Operations, buildOperation(streamIndex, uint64(index**messageSize+offset), value))
			}
			dueTime := time.Now()
			if *rate > 0 {
				dueTime = startTime.Add(time.Duration(float64(index**messageSize) / *rate * float64(time.Second)))
				time.Sleep(time.Until(dueTime))
			}
			mutex.Lock()
			dueTimes, isAnswered = append(dueTimes, dueTime), append(isAnswered, make([]bool, *messageSize)...)
			mutex.Unlock()
			if stream.SendMsg(request) != nil {
				return
			}
		}
		requireNoError(stream.CloseSend())
	}()
	for {
		response := &pb.StreamResponse{}
		if err = stream.RecvMsg(response); err != nil {
			break
		}
		if response.Draining {
			isDraining.Store(true)
		}
		now := time.Now()
		mutex.Lock()
		for _, result := range response.Results {
			if isAnswered[result.Id] {
				report.Outcomes["wrong_duplicate"]++
				continue
			}
			<-permits
			isAnswered[result.Id] = true
			latency := now.Sub(dueTimes[int(result.Id) / *messageSize])
			if report.MaxLatencyMs = max(report.MaxLatencyMs, latency.Milliseconds()); latency > *timeout {
				report.LateCount++
			}
			if failure := result.GetError(); failure != nil {
				if report.Outcomes[codes.Code(failure.Code).String()]++; codes.Code(failure.Code) == codes.Unknown {
					uncertainCounts[result.Id%keyCount]++
				}
				continue
			}
			report.Outcomes["applied"]++
			appliedCounts[result.Id%keyCount]++
			if second := int(now.Sub(startTime).Seconds()); second < len(report.AppliedBySecond) {
				report.AppliedBySecond[second]++
			}
		}
		mutex.Unlock()
	}
	mutex.Lock()
	defer mutex.Unlock()
	missingOutcome := "wrong_missing"
	if !errors.Is(err, io.EOF) {
		missingOutcome = "missing"
		report.Outcomes[fmt.Sprint("stream: ", err)]++
	}
	for id := range isAnswered {
		if !isAnswered[id] {
			report.Outcomes[missingOutcome]++
			uncertainCounts[id%keyCount]++
		}
	}
}

func checkBalances() {
	store, err := client.New(context.Background(), client.Config{Endpoints: []string{*endpoint}, Timeout: 30 * time.Second})
	requireNoError(err)
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = prefix + strconv.Itoa(index)
	}
	entries, err := store.BatchGet(context.Background(), keys)
	requireNoError(err)
	for index, entry := range entries {
		balance, _ := strconv.Atoi(string(entry.Value)) // a missing key counts as 0
		if balance < appliedCounts[index] || balance > appliedCounts[index]+uncertainCounts[index] {
			report.Outcomes["wrong_balance"]++
		}
	}
}

func main() {
	flag.Parse()
	report.AppliedBySecond = make([]int, int(duration.Seconds()))
	var streams sync.WaitGroup
	for index := range *streamCount {
		streams.Go(func() { runStream(index) })
	}
	if streams.Wait(); *valueBytes == 0 {
		checkBalances()
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(report))
}
