package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// Both sizes exceed the 16,384 requests that one client has in flight to a shard. A cluster can absorb 24,000 Adds per client.
const (
	hotWriteBurstSize = 48_000
	transferBurstSize = 24_000
)

var (
	payerKeys   = listKeys(record.MoneyPrefix+"payer/", 2)
	merchantKey = record.MoneyPrefix + "merchant"
	hotKey      = record.RegisterPrefix + "hot"
)

func newHotWrite() record.Request { return newTally(hotKey) }

func newMerchantTransfer() record.Request {
	return addIdentity(record.Request{Method: record.Transfer, Key: pickSkewed(payerKeys), To: merchantKey, Amount: 1})
}

// overloadCluster sends bursts of writes during each of four faults, while readKeys are read.
func (r *run) overloadCluster(burstSize int, newWrite func() record.Request, readKeys ...string) error {
	slowDisk := &api.SetFaultRequest{DiskDelay: durationpb.New(200 * time.Millisecond)}
	for _, inject := range []func() error{
		func() error {
			end := r.getTime() + 3*time.Second
			r.pauseRandomNodes(r.cluster.ListMembers(), func() bool { return r.getTime() > end })
			return nil
		},
		func() error { cluster.KillNodes(r.shuffleMembers()[:r.getMinority()]); return nil },
		func() error { cluster.PauseNodes(r.shuffleMembers()[:r.getMinority()]); return nil },
		func() error { return cluster.SetFault(r.ctx, r.cluster.ListMembers(), slowDisk) },
	} {
		var writers sync.WaitGroup
		failedCalls := make(chan record.Call, 3*burstSize)
		node := r.shuffleMembers()[0]
		streamContext, closeStreams := context.WithCancel(r.ctx)
		for _, targets := range [][]target{
			{r.targets.goClient},
			openStreams(streamContext, burstSize, "proxy-stream", r.proxy.Address, r.targets.proxyConnection),
			openStreams(streamContext, burstSize, "stream", node.Address, node.Connection),
		} {
			writers.Go(func() { r.sendBurst(targets, burstSize, newWrite, failedCalls) })
		}
		stopReaders := r.startClients(4, 20*time.Millisecond, func() { r.sendAnywhere(record.Request{Method: record.Get, Key: pickRandom(readKeys)}) })
		r.sleep(150 * time.Millisecond)
		err := inject()
		writers.Wait()
		closeStreams()
		close(failedCalls)
		err = errors.Join(err, r.cluster.Heal(r.ctx, recoveryTimeout))
		stopReaders()
		if err != nil {
			return err
		}
		r.resolveCalls(failedCalls)
	}
	return nil
}

// openStreams opens enough streams for a burst, since each takes about 4,000 operations at a time.
func openStreams(ctx context.Context, burstSize int, name, address string, conn driver.Connection) (targets []target) {
	for range burstSize / 3000 {
		targets = append(targets, target{driver.NewStream(ctx, conn), name, address})
	}
	return targets
}

func (r *run) sendBurst(targets []target, burstSize int, newWrite func() record.Request, failedCalls chan<- record.Call) {
	var group sync.WaitGroup
	for range burstSize {
		group.Go(func() {
			call := r.sendUnrecorded(pickRandom(targets), newWrite(), 200*time.Millisecond+rand.N(3*time.Second))
			r.addCall(call)
			if call.Code != "" {
				failedCalls <- call
			}
		})
	}
	group.Wait()
}

// resolveCalls runs after the recovery and never resends. A resend would justify the effect of a refused attempt, and an earlier Resolve would cancel it.
func (r *run) resolveCalls(calls <-chan record.Call) {
	var group sync.WaitGroup
	for range 1024 {
		group.Go(func() {
			for call := range calls {
				for !r.send(r.targets.goClient, call.BuildResolve(), 3*time.Second).IsFinal() && r.ctx.Err() == nil {
					r.sleep(100 * time.Millisecond)
				}
			}
		})
	}
	group.Wait()
}
