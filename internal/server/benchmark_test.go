package server

import (
	"crypto/tls"
	"fmt"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/security"
	"bunting.example/wqkv/internal/transport"
)

const benchmarkCallerCount = 256

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runMix makes one write per four reads. cpu-µs/op covers five nodes and the callers.
func runMix(b *testing.B, execute func(key string, isWrite bool) error) {
	var sequence atomic.Int64
	b.SetParallelism(max(benchmarkCallerCount/runtime.GOMAXPROCS(0), 1))
	startCPU := getProcessCPU(b)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			number := sequence.Add(1)
			if err := execute(fmt.Sprintf("account/%08d", number%9973), number%5 == 0); err != nil {
				b.Error(err)
				return
			}
		}
	})
	b.ReportMetric(float64((getProcessCPU(b)-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
}

// BenchmarkInterfaces measures the cost of TLS and of gRPC against the framed protocol.
func BenchmarkInterfaces(b *testing.B) {
	b.Run("plaintext", func(b *testing.B) { measureInterfaces(b, initCluster(b, startNodes(b, 5)), nil) })
	b.Run("tls", func(b *testing.B) {
		directory := b.TempDir()
		_, clientTLS := issueCredential(b, directory, "admin", security.RoleAdmin)
		measureInterfaces(b, startTLSCluster(b, directory, clientTLS), clientTLS)
	})
}

func measureInterfaces(b *testing.B, nodes []*testNode, clientTLS *tls.Config) {
	framed := router.New(router.Config{Endpoints: []string{nodes[0].url}, Dialer: transport.Dialer{TLS: clientTLS}})
	defer framed.Close()
	b.Run("framed", func(b *testing.B) {
		runMix(b, func(key string, isWrite bool) error {
			request := &command.Command{Kind: command.Get, Key: []byte(key)}
			if isWrite {
				request.Kind, request.Value, request.Overwrite, request.RequestID = command.Put, []byte("100"), true, command.NewRequestID()
			}
			_, err := framed.Do(b.Context(), request)
			return err
		})
	})
	b.Run("grpc", func(b *testing.B) {
		runMix(b, func(key string, isWrite bool) (err error) {
			client := nodes[int(key[len(key)-1])%len(nodes)].kv
			if isWrite {
				_, err = client.Put(b.Context(), connect.NewRequest(buildOverwrite(key, "100")))
			} else {
				_, err = client.Get(b.Context(), connect.NewRequest(&wqkvv1.GetRequest{Key: key}))
			}
			return err
		})
	})
}
