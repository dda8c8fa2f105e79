package server

import (
	"crypto/tls"
	"fmt"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const benchmarkCallerCount = 256

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// buildMix returns one write per four reads.
func buildMix(number int64) []command.Command {
	request := command.Command{Kind: command.Get, Key: formatAccountKey(number)}
	if number%5 == 0 {
		request.Kind, request.RequestID = command.Add, command.NewRequestID()
		request.Add.Delta, request.Add.MaxBalance, request.Add.Create = 1, command.NoMaxBalance, true
	}
	return []command.Command{request}
}

const accountCount = 9973

func formatAccountKey(number int64) []byte {
	return fmt.Appendf(nil, "account/%08d", number%accountCount)
}

// runCommands runs the commands of each iteration in order. cpu-µs/op covers five nodes and the callers.
func runCommands(b *testing.B, store loadgen.Store, buildCommands func(number int64) []command.Command) {
	var sequence atomic.Int64
	b.SetParallelism(max(benchmarkCallerCount/runtime.GOMAXPROCS(0), 1))
	startCPU := getProcessCPU(b)
	b.RunParallel(func(iterations *testing.PB) {
		results := make(chan command.Result, 1)
		for iterations.Next() {
			for _, request := range buildCommands(sequence.Add(1)) {
				store.Submit(&request, time.Now().Add(waitTimeout), func(result *command.Result) { results <- *result })
				if result := <-results; !result.Status.IsDefinite() || result.Status != command.StatusOK && request.Kind != command.Get && request.Kind != command.Resolve {
					b.Errorf("%s returned %s: %s%s", request.Kind, result.Status, result.Reason, result.Message)
					return
				}
			}
		}
	})
	b.ReportMetric(float64((getProcessCPU(b)-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
}

// BenchmarkInterfaces measures the cost of TLS and of gRPC and JSON against the framed protocol.
func BenchmarkInterfaces(b *testing.B) {
	b.Run("plaintext", func(b *testing.B) { measureInterfaces(b, initCluster(b, startNodes(b, 5)), nil) })
	b.Run("tls", func(b *testing.B) {
		directory := b.TempDir()
		_, clientTLS := issueCredential(b, directory, "admin", security.RoleAdmin)
		measureInterfaces(b, startTLSCluster(b, directory, clientTLS), clientTLS)
	})
}

func measureInterfaces(b *testing.B, nodes []*testNode, clientTLS *tls.Config) {
	var endpoints []string
	for _, node := range nodes {
		endpoints = append(endpoints, node.url)
	}
	framed, err := loadgen.OpenClientStore(b.Context(), client.Config{Endpoints: endpoints, TLS: clientTLS})
	requireNoError(b, err)
	for name, store := range map[string]loadgen.Store{
		"framed": framed, "grpc": loadgen.NewGRPCStore(endpoints, clientTLS), "json": loadgen.NewJSONStore(endpoints, clientTLS),
	} {
		b.Run(name, func(b *testing.B) { runCommands(b, store, buildMix) })
		store.Close()
	}
}

// BenchmarkScan times one pass over a million keys in 64 shards.
func BenchmarkScan(b *testing.B) {
	const keyCount = 1_000_000
	nodes := startNodes(b, 5)
	request := buildInitRequest(nodes)
	request.Settings.ShardCount = 64
	mustCall(b, nodes[0].admin.Init, request)
	waitForStatus(b, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	framed := router.New(router.Config{Endpoints: []string{nodes[0].url}})
	defer framed.Close()
	var loaders errgroup.Group
	loaders.SetLimit(4096)
	for index := range keyCount {
		loaders.Go(func() error {
			_, err := framed.Do(b.Context(), &command.Command{
				Kind: command.Put, Key: fmt.Appendf(nil, "account/%08d", index), Value: []byte("100"), RequestID: command.NewRequestID(),
			})
			return err
		})
	}
	requireNoError(b, loaders.Wait())
	for prefix, expectedCount := range map[string]int{"account/": keyCount, "account/000012": 100} {
		b.Run(fmt.Sprint("matches=", expectedCount), func(b *testing.B) {
			for b.Loop() {
				entryCount, request := 0, &wqkvv1.ScanRequest{Prefix: prefix}
				for isFirst := true; isFirst || request.Cursor != ""; isFirst = false {
					page := mustCall(b, nodes[0].kv.Scan, request)
					entryCount, request.Cursor = entryCount+len(page.Entries), page.Cursor
				}
				if entryCount != expectedCount {
					b.Fatalf("Scan returned %d keys, expected %d", entryCount, expectedCount)
				}
			}
		})
	}
}
