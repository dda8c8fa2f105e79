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

// openLongHold opens a hold of a payer, who can always afford it.
func (r *run) openLongHold(timeout time.Duration) (record.Request, record.Response) {
	hold := addIdentity(record.Request{Method: record.Transfer, Key: pickRandom(payerKeys), To: merchantKey, Amount: 2, HoldTimeout: timeout})
	return hold, r.settleWrite(hold, r.send(r.targets.goClient, hold, 5*time.Second))
}

// captureAfterUnmeasuredOutage reboots all nodes, which delays every expiry. Only expires_at can then refuse a late Capture.
func (r *run) captureAfterUnmeasuredOutage() error {
	var opened, closed sync.WaitGroup
	defer closed.Wait()
	for range 100 {
		opened.Add(1)
		closed.Go(func() {
			hold, response := r.openLongHold(2*time.Second + rand.N(10*time.Second))
			opened.Done()
			r.sleep(time.Until(time.UnixMilli(response.ExpiresUnixMs)) + pickRandom([]time.Duration{time.Millisecond, -time.Second}))
			r.closeHold(copyIdentity(record.Capture, hold), copyIdentity(record.Void, hold))
		})
	}
	opened.Wait()
	cluster.KillNodes(r.cluster.ListMembers())
	r.sleep(4 * time.Second)
	return r.killEverything(true)
}
