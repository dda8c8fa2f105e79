package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

const (
	shortRetention = 4 * time.Second
	// resendPeriod outlasts twice the retention, for which a cluster may keep a key after a restart.
	resendPeriod = 5 * shortRetention
	bankKey      = record.MoneyPrefix + "bank"
)

// resendAcrossShortRetention resends and resolves writes until they are long forgotten, in a side cluster whose nodes fail.
func (r *run) resendAcrossShortRetention(ctx context.Context) error {
	initFlags := []string{"--request-retention", shortRetention.String(), "--idempotency-retention", shortRetention.String()}
	return r.runSideCluster(ctx, "short-retention", r.record.ReplicaCount, initFlags, func(side *run) error {
		err := side.creditKeysUnderFaults()
		r.record.ShortRetention = record.ShortRetention{Retention: shortRetention, Calls: side.record.Calls}
		return err
	})
}

func (r *run) creditKeysUnderFaults() error {
	creditedKeys := listKeys(record.MoneyPrefix+"credited/", 200)
	balances := map[string]int64{bankKey: 1e9}
	for _, key := range creditedKeys {
		balances[key] = 0
	}
	if err := r.putBalances(balances); err != nil {
		return err
	}
	var writers sync.WaitGroup
	for _, key := range creditedKeys {
		writers.Go(func() { r.creditAndResend(key) })
	}
	err := r.restartNodesUntil(r.getTime() + 2*shortRetention + resendPeriod)
	writers.Wait()
	return errors.Join(err, r.readKeys(creditedKeys))
}

// restartNodesUntil alternates pauses with kills of a minority, and reboots all nodes once on the way.
func (r *run) restartNodesUntil(end time.Duration) error {
	rebootTime := (r.getTime() + end) / 2
	for r.getTime() < end {
		pausesEnd := r.getTime() + 2*time.Second
		r.pauseRandomNodes(r.cluster.ListMembers(), func() bool { return r.getTime() > pausesEnd })
		cluster.KillNodes(r.shuffleMembers()[:r.getMinority()])
		if r.getTime() > rebootTime {
			rebootTime = end
			for _, node := range r.cluster.ListMembers() {
				cluster.Stop(syscall.SIGKILL, node.Process)
				if err := node.ClearRuntimeDirectory(); err != nil {
					return err
				}
			}
		}
		if err := r.cluster.Heal(r.ctx, recoveryTimeout); err != nil {
			return err
		}
	}
	return nil
}

// creditAndResend credits 1 to key by an Add, a transfer or a captured hold, and repeats those calls for resendPeriod.
func (r *run) creditAndResend(key string) {
	r.sleep(rand.N(2 * shortRetention))
	write := addIdentity(pickRandom([]record.Request{
		{Method: record.Add, Key: key, Amount: 1},
		{Method: record.Transfer, Key: bankKey, To: key, Amount: 1},
		{Method: record.Transfer, Key: bankKey, To: key, Amount: 1, HoldTimeout: time.Hour},
	}))
	if write.IdempotencyKey != "" {
		write.FirstSentUnixMs = time.Now().UnixMilli() // Without it, the key is covered only for the retention.
	}
	requests := []record.Request{write}
	if r.sendAnywhere(write).Applied && write.HoldTimeout != 0 {
		capture := copyIdentity(record.Capture, write)
		capture.To = key // Not sent: it tells the check which key the Capture credits.
		requests = append(requests, capture)
	}
	for end := r.getTime() + resendPeriod; r.getTime() < end && r.ctx.Err() == nil; r.sleep(rand.N(600 * time.Millisecond)) {
		r.sendAnywhere(pickRetry(pickRandom(requests)))
	}
}
