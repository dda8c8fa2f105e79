package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/bench"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/security"
	"bunting.example/wqkv/internal/transport"
)

const (
	scheduleKey = "tenants/schedule"
	// verifyTimeout follows a step. It bounds the wait for a tenant's slowest generator.
	verifyTimeout = 15 * time.Second
	// gcPercent applies to bench's ballast too; the default would touch gigabytes of new pages.
	gcPercent = 10
)

// schedule is the JSON value of scheduleKey, which the operator writes once the cluster serves.
type schedule struct {
	OriginUnixSeconds int64    `json:"origin"`
	Generators        []string `json:"generators"`
}

type generator struct {
	name, outputDirectory              string
	echoPort, tenantSize, clientCount  int
	keyCount, concurrency, historyKeys int
	windowStarts                       []int
	clientConfig                       client.Config

	origin                      time.Time
	tenant, member, memberCount int
	echoAddress                 string
}

func runGenerator(arguments []string) (err error) {
	g, flags := &generator{}, pflag.NewFlagSet("tenants run", pflag.ExitOnError)
	flags.StringVar(&g.name, "name", "", "this generator's entry in the schedule; an unlisted one only answers echoes")
	flags.StringSliceVar(&g.clientConfig.Endpoints, "endpoints", nil, "nodes that serve the cluster map")
	flags.StringVar(&g.outputDirectory, "output", ".", "directory of the result files")
	flags.IntVar(&g.echoPort, "echo-port", 7399, "port of the TCP echo on every node's machine")
	flags.IntVar(&g.tenantSize, "tenant-size", 3, "generators that share keys")
	flags.IntVar(&g.clientCount, "clients", 1, "clients in this generator, each with connections of its own")
	flags.IntVar(&g.keyCount, "keys", 10_000, "accounts per generator and step")
	flags.IntVar(&g.concurrency, "concurrency", 512, "operations in flight in a closed loop")
	flags.IntVar(&g.historyKeys, "history-keys", 2, "accounts per tenant whose histories are checked")
	flags.IntSliceVar(&g.windowStarts, "window-starts", nil, "seconds of a step at which a reported window may start; result files keep no finer timeline")
	certificates := flags.String("certificates", "", "directory of ca.crt, admin.crt and admin.key")
	scheduleTimeout := flags.Duration("schedule-timeout", 3*time.Minute, "how long to wait for the key "+scheduleKey)
	stepTexts := flags.StringArray("step", nil, stepSyntax+": seconds, operations/s of this generator (0: closed loop), cells per tenant (0: all); repeatable")
	_ = flags.Parse(arguments) // exits on an error
	steps := make([]step, len(*stepTexts))
	for index, text := range *stepTexts {
		if steps[index], err = parseStep(text); err != nil {
			return err
		}
	}
	if *certificates != "" {
		if g.clientConfig.TLS, err = security.LoadClientConfig(security.GetFiles(*certificates, "admin")); err != nil {
			return err
		}
	}
	debug.SetGCPercent(gcPercent)
	listener, err := net.Listen("tcp", ":"+strconv.Itoa(g.echoPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	go serveEchoes(listener)

	plan, err := g.awaitSchedule(*scheduleTimeout)
	if err != nil {
		return err
	}
	g.origin = time.Unix(plan.OriginUnixSeconds, 0)
	if err := os.WriteFile(filepath.Join(g.outputDirectory, "origin"), fmt.Appendln(nil, plan.OriginUnixSeconds), 0o644); err != nil {
		return err
	}
	if index := slices.Index(plan.Generators, g.name); index >= 0 {
		err = g.runSteps(steps, index, len(plan.Generators))
	}
	for _, current := range steps { // the other generators need the echo until their steps end
		time.Sleep(time.Until(g.origin.Add(current.startAt + current.warmUp + current.duration + time.Second)))
	}
	return err
}

func (g *generator) awaitSchedule(timeout time.Duration) (plan schedule, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var reader *client.Client
	for ctx.Err() == nil {
		time.Sleep(500*time.Millisecond + rand.N(time.Second))
		if reader == nil {
			if reader, err = client.New(ctx, g.clientConfig); err != nil {
				continue
			}
			defer reader.Close()
		}
		var entry client.Entry
		if entry, err = reader.Get(ctx, scheduleKey); err == nil && len(entry.Value) > 0 {
			return plan, json.Unmarshal(entry.Value, &plan)
		}
	}
	return plan, errors.Join(fmt.Errorf("key %q did not appear within %v", scheduleKey, timeout), err)
}

// runSteps gives every step its own goroutine, so that one that overruns does not delay the next.
func (g *generator) runSteps(steps []step, index, generatorCount int) error {
	tenantCount := max(generatorCount/g.tenantSize, 1)
	g.tenant, g.member = index%tenantCount, index/tenantCount
	g.memberCount = (generatorCount - g.tenant + tenantCount - 1) / tenantCount

	ctx, cancel := context.WithTimeout(context.Background(), verifyTimeout)
	defer cancel()
	routers := make([]*router.Router, max(g.clientCount, 1))
	for position := range routers {
		routers[position] = router.New(router.Config{Endpoints: g.clientConfig.Endpoints, Dialer: transport.Dialer{TLS: g.clientConfig.TLS}})
		defer routers[position].Close()
		if _, err := routers[position].LoadMap(ctx); err != nil {
			return err
		}
	}
	clusterMap := routers[0].GetMap()
	host, _, _ := net.SplitHostPort(clusterMap.Nodes[(index+1)%len(clusterMap.Nodes)].Address)
	g.echoAddress = net.JoinHostPort(host, strconv.Itoa(g.echoPort))

	var group sync.WaitGroup
	stepErrors := make([]error, len(steps))
	for position, current := range steps {
		group.Go(func() {
			if err := g.runStep(current, newTenantStore(routers, g.tenant, current.cellCount)); err != nil {
				stepErrors[position] = fmt.Errorf("step %s: %w", current.name, err)
			}
		})
	}
	group.Wait()
	return errors.Join(stepErrors...)
}

func (g *generator) runStep(current step, store *tenantStore) error {
	config := bench.DefaultConfig()
	config.KeyCount, config.KeyPrefix = g.keyCount*g.memberCount, fmt.Sprintf("%s/%d/", current.name, g.tenant)
	config.GeneratorIndex, config.GeneratorCount = g.member, g.memberCount
	config.Rate, config.Concurrency, config.HistoryKeyCount = float64(current.rate*g.memberCount), g.concurrency, g.historyKeys
	config.StartAt, config.WarmUp, config.Duration = g.origin.Add(current.startAt), current.warmUp, current.duration
	config.Timeout = 5 * time.Second
	start := config.StartAt.Add(config.WarmUp)
	end := start.Add(config.Duration)
	ctx, cancel := context.WithDeadline(context.Background(), end.Add(verifyTimeout))
	defer cancel()

	time.Sleep(time.Until(g.origin.Add(current.loadAt)))
	store.openConnections()
	echoResult := make(chan *hdrhistogram.Histogram, 1)
	go func() {
		roundTrips, err := measureEchoes(ctx, g.echoAddress, start, end)
		if err != nil {
			log.Printf("step %s: echo: %v", current.name, err)
		}
		echoResult <- roundTrips
	}()
	result, err := bench.Generate(ctx, config, store)
	if result == nil {
		return err
	}
	coarsenTimeline(result.Timeline, g.windowStarts)
	return errors.Join(err, writeResults(filepath.Join(g.outputDirectory, current.name), result, <-echoResult))
}

// coarsenTimeline moves each second into the first second of its window, which shrinks a result file severalfold.
func coarsenTimeline(timeline []bench.Second, windowStarts []int) {
	first := 0
	for second := 1; second < len(timeline); second++ {
		if slices.Contains(windowStarts, second) {
			first = second
			continue
		}
		timeline[first].Merge(&timeline[second])
		timeline[second] = bench.Second{}
	}
}

func writeResults(basePath string, result *bench.Result, roundTrips *hdrhistogram.Histogram) error {
	encoded, err := roundTrips.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return err
	}
	file, err := os.Create(basePath + resultExtension)
	if err != nil {
		return err
	}
	return errors.Join(result.Encode(file), file.Close(), os.WriteFile(basePath+echoExtension, encoded, 0o644))
}
