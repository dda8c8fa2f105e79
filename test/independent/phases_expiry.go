package main

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

var expiryKeys = listKeys(record.ExpiryPrefix, 36)

// expireHoldsAcrossLeaderChanges pauses, kills and restarts one or two nodes at a time until each of expiryKeys has had a hold expire.
func (r *run) expireHoldsAcrossLeaderChanges() error {
	var observers sync.WaitGroup
	defer observers.Wait()
	const maxTimeout = 20 * time.Second
	for _, key := range expiryKeys {
		observers.Go(func() { r.observeExpiry(key, time.Second+rand.N(maxTimeout-time.Second)) })
	}
	for end := r.getTime() + maxTimeout + record.MaxExpiryDelay; r.getTime() < end; {
		pausesEnd := r.getTime() + time.Second
		r.pauseRandomNodes(r.cluster.ListMembers(), func() bool { return r.getTime() > pausesEnd })
		cluster.Stop([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[r.random.IntN(2)], r.shuffleMembers()[0].Process)
		if err := r.cluster.Heal(r.ctx, recoveryTimeout); err != nil {
			return err
		}
	}
	return nil
}

// observeExpiry only reads key until its hold is overdue, because a write could advance the shard's clock.
func (r *run) observeExpiry(key string, timeout time.Duration) {
	hold := addIdentity(record.Request{Method: record.Transfer, Key: key, To: merchantKey, Amount: 1, HoldTimeout: timeout})
	r.settleWrite(hold, r.send(r.targets.goClient, hold, 5*time.Second))
	overdueTime := r.getTime() + timeout + record.MaxExpiryDelay
	for isDone := false; !isDone && r.ctx.Err() == nil; r.sleep(20 * time.Millisecond) {
		isOverdue := r.getTime() > overdueTime
		isDone = r.send(r.targets.goClient, record.Request{Method: record.Get, Key: key}, time.Second).Code == "" && isOverdue
	}
	r.executeWrite(copyIdentity(record.Capture, hold))
}
