//go:build ignore

// Command phased_load offers an open-loop load in phases, with an idempotency key on every write, and prints one JSON line per second.
// It then resolves the writes with an unknown outcome, and compares every balance with the outcomes.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/client"
)

const initialBalance = 1_000_000_000

var (
	endpoints    = flag.String("endpoints", "", "comma-separated addresses")
	accountCount = flag.Int("accounts", 100000, "number of accounts")
	clientCount  = flag.Int("clients", 4, "number of Go clients")
	phases       = flag.String("phases", "", "comma-separated PATTERN:RATE:SECONDS; see startOperation for the patterns")
	prefix       = flag.String("prefix", "account/", "prefix of the keys")
	holdTimeout  = flag.Duration("hold-timeout", 5*time.Second, "timeout of each hold")
	holdsEndIn   = flag.Duration("holds-end-in", 0, "if positive, all holds expire this long after the start")
	metadataSize = flag.Int("metadata", 16, "bytes of metadata")
	isLoading    = flag.Bool("load", true, "create the accounts")
	isVerifying  = flag.Bool("verify", true, "verify the balances")
	verifyFor    = flag.Duration("verify-timeout", 60*time.Second, "timeout of the verification")

	runID     = strconv.FormatUint(rand.Uint64(), 36)
	deltas    []atomic.Int64
	openCount atomic.Int64
	metadata  string
	startedAt time.Time
)

type unknownWrite struct {
	write    client.Write
	from, to int
}

type generator struct {
	connection *client.Client
	mutex      sync.Mutex
	latencies  []time.Duration
	failures   map[string]int
	unknown    []unknownWrite
	sentCount  atomic.Int64
}

var samples sync.Map

func formatKey(index int) string { return *prefix + strconv.Itoa(index) }

func (g *generator) recordResult(sentAt time.Time, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	openCount.Add(-1)
	var failure *client.Error
	if err == nil {
		g.latencies = append(g.latencies, time.Since(sentAt))
	} else if errors.As(err, &failure) {
		name := failure.Class.Error() + "/" + failure.Reason
		g.failures[name]++
		samples.LoadOrStore(name+": "+strings.Map(dropDigit, failure.Message), true)
	}
}

func dropDigit(character rune) rune {
	if character >= '0' && character <= '9' {
		return -1
	}
	return character
}

func applyDeltas(from, to int) {
	if from >= 0 {
		deltas[from].Add(-1)
	}
	deltas[to].Add(1)
}

func (g *generator) buildCallback(write client.Write, from, to int, sentAt time.Time) func(client.WriteResult, error) {
	return func(result client.WriteResult, err error) {
		if err == nil && result.Applied {
			applyDeltas(from, to)
		} else if err == nil {
			err = &client.Error{Class: errors.New("rejected"), Reason: string(result.Reason)}
		} else if errors.Is(err, client.ErrUnknown) {
			g.mutex.Lock()
			g.unknown = append(g.unknown, unknownWrite{write, from, to})
			g.mutex.Unlock()
		}
		g.recordResult(sentAt, err)
	}
}

// startOperation sends one operation. Account 0 is the hot account.
func (g *generator) startOperation(pattern, identity string) {
	now := time.Now()
	from := 1 + rand.IntN(*accountCount-1)
	to := 1 + (from+rand.IntN(*accountCount-2))%(*accountCount-1)
	openCount.Add(1)
	g.sentCount.Add(1)
	pattern, isHot := strings.CutSuffix(pattern, "-both")
	pattern, isToHot := strings.CutSuffix(pattern, "-to")
	pattern, isFromHot := strings.CutSuffix(pattern, "-from")
	if isToHot || isHot && rand.IntN(2) == 0 {
		to = 0
	} else if isFromHot || isHot {
		from = 0
	}
	if pattern == "wallet" {
		pattern = []string{"get", "get", "get", "get", "transfer"}[rand.IntN(5)]
	}
	transfer := client.TransferRequest{From: formatKey(from), To: formatKey(to), Amount: 1, IdempotencyKey: identity, FirstSentAt: now, Metadata: metadata}
	switch pattern {
	case "get":
		g.connection.GetAsync(transfer.To, func(_ client.Entry, err error) { g.recordResult(now, err) })
	case "add":
		add := client.AddRequest{Key: transfer.To, Delta: 1, IdempotencyKey: identity, FirstSentAt: now, Metadata: metadata}
		g.connection.AddAsync(add, g.buildCallback(add, -1, to, now))
	case "transfer":
		g.connection.TransferAsync(transfer, g.buildCallback(transfer, from, to, now))
	case "hold", "capture":
		if transfer.HoldTimeout = *holdTimeout; *holdsEndIn > 0 {
			transfer.HoldTimeout = max(time.Until(startedAt.Add(*holdsEndIn)), time.Millisecond).Truncate(time.Millisecond)
		}
		g.connection.HoldAsync(transfer, func(result client.WriteResult, err error) {
			if pattern == "hold" || err != nil || !result.Applied {
				g.recordResult(now, err)
				return
			}
			capture := client.CaptureRequest{From: transfer.From, IdempotencyKey: identity, FirstSentAt: now, CaptureAll: true}
			g.connection.CaptureAsync(capture, g.buildCallback(capture, from, to, now))
		})
	default:
		log.Fatalf("unknown pattern %q", pattern)
	}
}

func (g *generator) runPhases(index int) {
	phaseStart, sequence := startedAt, 0
	for _, phase := range strings.Split(*phases, ",") {
		fields := strings.Split(phase, ":")
		rate, _ := strconv.ParseFloat(fields[1], 64)
		seconds, _ := strconv.Atoi(fields[2])
		rate /= float64(*clientCount)
		phaseEnd := phaseStart.Add(time.Duration(seconds) * time.Second)
		for sentCount := 0; time.Now().Before(phaseEnd); time.Sleep(time.Millisecond) {
			dueCount := int(time.Since(phaseStart).Seconds() * rate)
			// A generator that is over 100 ms late skips operations, so that it sends no burst.
			for sentCount = max(sentCount, dueCount-int(rate/10)-1); sentCount < dueCount; sentCount++ {
				sequence++
				g.startOperation(fields[0], runID+"-"+strconv.Itoa(index)+"-"+strconv.Itoa(sequence))
			}
		}
		phaseStart = phaseEnd
	}
}

func printJSON(value any) { _ = json.NewEncoder(os.Stdout).Encode(value) }

func printSecond(second int, generators []*generator) {
	var latencies []time.Duration
	failures, sentCount := map[string]int{}, int64(0)
	for _, g := range generators {
		g.mutex.Lock()
		latencies = append(latencies, g.latencies...)
		for name, count := range g.failures {
			failures[name] += count
		}
		g.latencies, g.failures = g.latencies[:0], map[string]int{}
		g.mutex.Unlock()
		sentCount += g.sentCount.Swap(0)
	}
	slices.Sort(latencies)
	row := map[string]any{"second": second, "sent": sentCount, "ok": len(latencies), "failures": failures, "open": openCount.Load(), "p50_ms": 0, "p99_ms": 0}
	if len(latencies) > 0 {
		row["p50_ms"], row["p99_ms"] = latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds()
	}
	printJSON(row)
}

// runParallel repeats action for each index until it succeeds, and returns the number of indexes that did not by the deadline.
func runParallel(count, workerCount int, deadline time.Time, action func(int) error) int64 {
	var next, failedCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := int(next.Add(1) - 1); index < count; index = int(next.Add(1) - 1) {
				for time.Now().After(deadline) || action(index) != nil {
					if time.Now().After(deadline) {
						failedCount.Add(1)
						break
					}
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	workers.Wait()
	return failedCount.Load()
}

func readBalances(connection *client.Client, deadline time.Time) []int64 {
	balances := make([]int64, *accountCount)
	if runParallel((*accountCount+999)/1000, 4, deadline, func(batch int) error {
		var keys []string
		for index := batch * 1000; index < min(batch*1000+1000, *accountCount); index++ {
			keys = append(keys, formatKey(index))
		}
		entries, err := connection.BatchGet(context.Background(), keys)
		for offset, entry := range entries {
			balances[batch*1000+offset], _ = strconv.ParseInt(string(entry.Value), 10, 64)
		}
		return err
	}) > 0 {
		return nil
	}
	return balances
}

func verifyBalances(generators []*generator, initial []int64) {
	deadline, connection := time.Now().Add(*verifyFor), generators[0].connection
	var unknown []unknownWrite
	for _, g := range generators {
		unknown = append(unknown, g.unknown...)
	}
	unresolvedCount := runParallel(len(unknown), 1024, deadline, func(index int) error {
		result, err := connection.Resolve(context.Background(), unknown[index].write)
		if err == nil && result.Outcome == client.OutcomePending {
			return errors.New("pending")
		} else if err == nil && result.Outcome == client.OutcomeApplied {
			applyDeltas(unknown[index].from, unknown[index].to)
		}
		return err
	})
	wrongCount := -1
	for ; wrongCount != 0 && time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if balances := readBalances(connection, deadline); balances != nil {
			wrongCount = 0
			for index, balance := range balances {
				if balance != initial[index]+deltas[index].Load() {
					wrongCount++
				}
			}
		}
	}
	printJSON(map[string]any{"unknown": len(unknown), "unresolved": unresolvedCount, "wrong_balances": wrongCount, "verify_s": int((*verifyFor - time.Until(deadline)).Seconds())})
}

func main() {
	flag.Parse()
	metadata, deltas = strings.Repeat("m", *metadataSize), make([]atomic.Int64, *accountCount)
	var generators []*generator
	for range *clientCount {
		connection, err := client.New(context.Background(), client.Config{Endpoints: strings.Split(*endpoints, ","), LoopCount: 1})
		if err != nil {
			log.Fatal(err)
		}
		generators = append(generators, &generator{connection: connection, failures: map[string]int{}})
	}
	if *isLoading && runParallel(*accountCount, 4096, time.Now().Add(5*time.Minute), func(index int) error {
		_, err := generators[index%len(generators)].connection.Put(context.Background(), client.PutRequest{
			Key: formatKey(index), Value: fmt.Append(nil, initialBalance), IdempotencyKey: "signup"})
		return err
	}) > 0 {
		log.Fatal("cannot create the accounts in 5 minutes")
	}
	if *phases == "" {
		return
	}
	var initial []int64
	if *isVerifying {
		if initial = readBalances(generators[0].connection, time.Now().Add(time.Minute)); initial == nil {
			log.Fatal("cannot read the initial balances in 1 minute")
		}
	}
	startedAt = time.Now()
	printJSON(map[string]any{"started": true})
	var runningCount atomic.Int64
	for index, g := range generators {
		runningCount.Add(1)
		go func() { g.runPhases(index); runningCount.Add(-1) }()
	}
	for second := 1; runningCount.Load() > 0 || openCount.Load() > 0; second++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(second) * time.Second)))
		printSecond(second, generators)
	}
	samples.Range(func(message, _ any) bool { printJSON(map[string]any{"message": message}); return true })
	if *isVerifying {
		verifyBalances(generators, initial)
	}
}
