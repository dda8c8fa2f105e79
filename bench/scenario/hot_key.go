package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	injection "bunting.example/wqkv/internal/daemon/fault"
)

const (
	hotKey           = "merchant/1"
	hotRate          = 5000
	maxHotRatio      = 1.3
	reweightInterval = 0.1 // seconds
)

// startHotClients starts processes that each have one client of the hot key, and next to no other load.
func (r *run) startHotClients(processCount, seconds int, arguments ...string) *load {
	return r.startProcesses(processCount, seconds, append([]string{
		"--workload", "merchant", "--hot-key", hotKey, "--hot-clients", "1", "--key-prefix", "unused/", "--keys", "1000", "--rate", "1",
	}, arguments...)...)
}

// measureHotKey reweights the hot key's shard, and then applies the fault that selectFault returns for its leader.
func measureHotKey(selectFault func(leader string) injector) func(*run) error {
	return func(r *run) error {
		const processCount, reweightSecond, slowSecond, lastSecond = 48, faultSecond, 2 * faultSecond, 3*faultSecond + 1
		rate, err := r.chooseRate(defaultLoadFraction)
		if err != nil {
			return err
		}
		r.chooseOrigin(processCount)
		hot, wallet := r.startHotClients(processCount, lastSecond, "--hot-rate", fmt.Sprint(hotRate)), r.startWalletAt(rate, lastSecond)
		r.scheduleHotReweights(reweightSecond, slowSecond, lastSecond, func(leader string) error { return selectFault(leader)(r, lastSecond) })
		if err := r.finishRun(hot, wallet); err != nil {
			return err
		}
		fixed := printInterval("fixed", hot, 0, reweightSecond)
		reweighted := printInterval("reweight", hot, reweightSecond, slowSecond-1)
		onset := printInterval("onset", hot, slowSecond, slowSecond+1)
		slowed := printInterval("slowed", hot, slowSecond+1, lastSecond)
		others := printInterval("others", wallet, 0, reweightSecond)
		othersReweightedMs, othersSlowedMs := wallet.summarize(reweightSecond, slowSecond-1).Write.P99Ms, wallet.summarize(slowSecond+1, lastSecond).Write.P99Ms
		r.printHotReweights(reweightSecond, slowSecond, lastSecond)
		checkNoFailure(hot, wallet)
		checkRatio("hot p99, reweighted", reweighted.Hot.P99Ms, 2, fixed.Hot.P99Ms)
		checkRatio("hot p99, reweighted and slowed", slowed.Hot.P99Ms, 2, fixed.Hot.P99Ms)
		checkRatio("other keys' write p99, reweighted", othersReweightedMs, 1.5, others.Write.P99Ms)
		checkRatio("other keys' write p99, slowed", othersSlowedMs, 1.5, others.Write.P99Ms)
		checkAtMost("hot p99 / others', reweighted", reweighted.Hot.P99Ms/othersReweightedMs, maxHotRatio)
		checkAtMost("hot p99 / others', first second", onset.Hot.P99Ms/wallet.summarize(slowSecond, slowSecond+1).Write.P99Ms, maxHotRatio)
		checkAtMost("hot p99 / others', slowed", slowed.Hot.P99Ms/othersSlowedMs, maxHotRatio)
		return nil
	}
}

func delayHotLeader(leader string) injector { return injectFault(delayOutbound(grayDelay, leader)) }

func stallHotLeader(leader string) injector {
	return stallNodes(injection.StallPattern{Percent: 20, Duration: injection.DefaultDurationRange}, leader)
}

func (r *run) getHotShardStatus(second float64) *wqkvv1.ShardStatus {
	return r.observer.findState(r.getTime(second)).shards[uint32(r.clusterMap.FindShard(command.HashKey([]byte(hotKey))))]
}

// scheduleHotReweights changes the votes of the hot key's shard from firstSecond on, and passes its first leader to inject at slowSecond.
func (r *run) scheduleHotReweights(firstSecond, slowSecond, lastSecond float64, inject func(leader string) error) {
	r.scheduleAction(firstSecond, func() error {
		firstLeader := r.getHotShardStatus(firstSecond).Leader
		r.scheduleAction(slowSecond, func() error { return inject(firstLeader) })
		for step := 0; float64(step)*reweightInterval < lastSecond-firstSecond; step++ {
			second := firstSecond + float64(step)*reweightInterval
			if err := r.sleepUntil(second); err != nil {
				return err
			}
			r.moveExtraVote(r.getHotShardStatus(second), step, firstLeader, second >= slowSecond)
		}
		return nil
	})
}

func (r *run) printHotReweights(firstSecond, slowSecond, lastSecond float64) {
	first, slow, last := r.getHotShardStatus(firstSecond), r.getHotShardStatus(slowSecond), r.getHotShardStatus(lastSecond)
	fmt.Printf("reweights: %d before the fault, %d after\n", slow.Epoch-first.Epoch, last.Epoch-slow.Epoch)
}

// moveExtraVote gives every member two votes, and three to a different one at each step. Once
// firstLeader is slow it has none. A change that a failover refuses is not repeated: the epochs count the rest.
func (r *run) moveExtraVote(shard *wqkvv1.ShardStatus, step int, firstLeader string, isSlow bool) {
	request := &wqkvv1.ReweightRequest{Target: &wqkvv1.ReweightRequest_Shard{Shard: shard.Shard}, Local: true}
	var voters []*wqkvv1.Member
	for _, member := range shard.Members {
		next := &wqkvv1.Member{Node: member.Node}
		if request.Members = append(request.Members, next); !isSlow || member.Node != firstLeader {
			next.Votes, voters = 2, append(voters, next)
		}
	}
	voters[step%len(voters)].Votes++
	ctx, cancel := context.WithTimeout(r.ctx, 100*time.Millisecond)
	defer cancel()
	_, _ = r.admins[shard.Leader].Reweight(ctx, connect.NewRequest(request))
}

func measureHotCeiling(r *run) error {
	const processCount, seconds = 8, 6
	r.chooseOrigin(processCount)
	hot := r.startHotClients(processCount, seconds, "--hot-rate", "0", "--concurrency", "256", "--history-limit", "50000")
	if err := r.finishRun(hot); err != nil {
		return err
	}
	summary := printInterval("all", hot, 0, seconds)
	checkNoFailure(hot)
	checkAtLeast("successful updates/s", summary.Hot.OpsPerSecond, 100_000)
	return nil
}

func measureHotUpdate(r *run) error {
	const processCount, seconds = 200, 10
	r.chooseOrigin(processCount)
	hot := r.startHotClients(processCount, seconds, "--hot-operation", "update", "--hot-rate", fmt.Sprint(hotRate))
	if err := r.finishRun(hot); err != nil {
		return err
	}
	summary := printInterval("all", hot, 0, seconds)
	checkNoFailure(hot)
	checkAtLeast("successful updates/s", float64(summary.Hot.Succeeded)/seconds, hotRate)
	checkAtLeast("updates/s of the slowest process", float64(slices.Min(hot.report.HotClientSuccesses))/seconds, hotRate/processCount)
	checkAtMost("p99, ms", summary.Hot.P99Ms, 250)
	return nil
}
