package main

// The generators in this file run in this process, so their Go client is this build's, whatever --binary is.

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"sync"
	"time"

	"bunting.example/wqkv/bench/internal/affinity"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/loadgen"
)

// clientInterface is a value of `wqkv bench --interface`, to the nodes or to a proxy.
type clientInterface struct {
	storeName string
	usesProxy bool
}

var clientInterfaces = map[string]clientInterface{
	"go": {"go", false}, "stream": {"stream", false}, "grpc": {"grpc", false}, "proxy": {"stream", true}, "proxy-grpc": {"grpc", true},
}

// loadPattern sets the workload and the total rate, which is 0 for a closed loop.
type loadPattern func(config *loadgen.Config, rate float64)

func spreadPattern(config *loadgen.Config, rate float64) { config.Rate = rate }

func oneKeyPattern(config *loadgen.Config, rate float64) {
	config.Workload, config.HotRate, config.Rate, config.KeyCount = loadgen.Merchant, rate, 0.01, 1000
}

func buildTransferPattern(pattern loadgen.PaymentPattern) loadPattern {
	return func(config *loadgen.Config, rate float64) {
		config.Workload, config.PaymentPattern, config.WritePercent, config.Rate = loadgen.Payments, pattern, 100, rate
	}
}

// maxGeneratorCount bounds the ledgers, logs and pacers. Those of hundreds would cost more than the clients.
const maxGeneratorCount = 4

// heavyLoad has a log for each generator. The generators divide --clients among them.
type heavyLoad struct {
	load
	logs []*outcomeLog
}

func (h *heavyLoad) sumOutcomes(fromSecond, toSecond int) *outcomeCounts {
	return sumOutcomes(h.logs, float64(fromSecond), float64(toSecond))
}

func (r *run) buildHeavyConfig(pattern loadPattern, rate float64, seconds int) loadgen.Config {
	config := loadgen.DefaultConfig()
	config.KeyCount, config.HotKey, config.Timeout, config.HistoryLimit = r.keyCount, hotKey, r.timeout, 200_000
	config.WarmUp, config.Duration, config.MaxSendDelay = warmUp, time.Duration(seconds)*time.Second, min(50*time.Millisecond, r.timeout/5)
	config.GeneratorCount = min(r.clientCount, maxGeneratorCount)
	pattern(&config, rate)
	return config
}

// heavyClient is one of --clients. Its bulkStore is a Go client, which is store itself with that interface.
type heavyClient struct {
	store, bulkStore loadgen.Store
}

// openHeavyClients returns the first clientCount clients, which stay open until the run ends.
func (r *run) openHeavyClients(clientCount int) ([]heavyClient, error) {
	storeName := r.selectedInterface.storeName
	for len(r.heavyClients) < clientCount {
		var opened heavyClient
		if storeName == "go" || len(r.heavyClients) < maxGeneratorCount {
			store, err := r.openStore()
			if err != nil {
				return nil, err
			}
			opened = heavyClient{store, store}
			r.openStores = append(r.openStores, store)
		}
		if storeName != "go" {
			opened.store = loadgen.HTTPStores[storeName](r.listHTTPEndpoints(), nil)
			r.openStores = append(r.openStores, opened.store)
		}
		r.heavyClients = append(r.heavyClients, opened)
	}
	return r.heavyClients[:clientCount], nil
}

// startHeavyLoad returns once the keys are loaded, and has then chosen second 0. The warm-up begins after startDelay.
func (r *run) startHeavyLoad(config loadgen.Config, startDelay time.Duration) *heavyLoad {
	return r.startHeavyClients(r.ctx, config, r.clientCount, startDelay)
}

// startHeavyClients is startHeavyLoad with clientCount clients, which ends with ctx.
func (r *run) startHeavyClients(ctx context.Context, config loadgen.Config, clientCount int, startDelay time.Duration) *heavyLoad {
	heavy := &heavyLoad{load: load{results: make([]*loadgen.Result, config.GeneratorCount)}}
	clients, openErr := r.openHeavyClients(clientCount)
	var loading sync.WaitGroup
	loading.Add(config.GeneratorCount)
	chooseStart := sync.OnceValue(func() time.Time { loading.Wait(); return time.Now().Add(startDelay) })
	for index := range config.GeneratorCount {
		log, share, noteLoaded := &outcomeLog{}, config, sync.OnceFunc(loading.Done)
		heavy.logs = append(heavy.logs, log)
		if share.GeneratorIndex = index; share.OnOutcome == nil {
			share.OnOutcome = log.recordOutcome
		}
		share.WaitForStart = func() (time.Time, error) { noteLoaded(); return chooseStart(), nil }
		r.tasks.Go(func() (err error) {
			defer noteLoaded()
			if openErr != nil {
				return openErr
			}
			var stores []loadgen.Store
			for clientIndex := index; clientIndex < clientCount; clientIndex += config.GeneratorCount {
				stores = append(stores, r.addRetries(clients[clientIndex].store))
			}
			share.BulkStore, share.ExtraStores = clients[index].bulkStore, stores[1:]
			if share.HotStores == nil {
				share.HotStores = stores
			}
			heavy.results[index], err = loadgen.Generate(ctx, share, stores[0])
			return err
		})
	}
	r.origin = chooseStart().Add(config.WarmUp)
	return heavy
}

func (r *run) listHTTPEndpoints() []string {
	if r.selectedInterface.usesProxy {
		return []string{"http://" + r.proxyAddress}
	}
	return r.cluster.ListEndpoints()
}

// startProxy starts a proxy, on proxyCPUs or else the clients' CPUs, if the interface has one. It ends with the run.
func (r *run) startProxy() error {
	if !r.selectedInterface.usesProxy {
		return nil
	}
	port := r.basePort + len(r.admins)
	if r.basePort == 0 {
		reservedPort, reservation, err := devcluster.ReservePorts()
		if err != nil {
			return err
		}
		context.AfterFunc(r.ctx, func() { reservation.Close() })
		port = reservedPort
	}
	r.proxyAddress = fmt.Sprint("127.0.0.1:", port)
	proxy := exec.Command(r.binaryPath, "proxy", "--listen", r.proxyAddress, "--endpoints", r.cluster.ListEndpoints()[0])
	if err := proxy.Start(); err != nil {
		return err
	}
	r.proxy = proxy
	if err := affinity.PinProcess(proxy.Process.Pid, r.proxyCPUs); err != nil {
		return err
	}
	if err := affinity.AvoidProcess(proxy.Process.Pid); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	for {
		connection, err := net.Dial("tcp", r.proxyAddress)
		if err == nil {
			return connection.Close()
		} else if !timeutil.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("the proxy did not start: %w", err)
		}
	}
}

// retryingStore resends a refused request at once, up to retryCount times.
type retryingStore struct {
	loadgen.Store
	retryCount int
}

// addRetries also hides the methods by which a generator would replace a busy Go client with several.
func (r *run) addRetries(store loadgen.Store) loadgen.Store {
	retrying := retryingStore{store, r.retryCount}
	if updater, ok := store.(loadgen.Updater); ok {
		return struct {
			retryingStore
			loadgen.Updater
		}{retrying, updater}
	}
	return retrying
}

func (s retryingStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	if s.retryCount == 0 {
		s.Store.Submit(request, deadline, done)
		return
	}
	s.Store.Submit(request, deadline, func(result *command.Result) {
		if result.Status == command.StatusExhausted {
			retryingStore{s.Store, s.retryCount - 1}.Submit(request, deadline, done)
		} else {
			done(result)
		}
	})
}
