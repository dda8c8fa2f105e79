package sim

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/onset"
)

// walletLoad has the operations of `wqkv bench`: 80% reads, 10% Adds, and 10% writes that follow a read.
// Those writes are Adds too, so they never conflict.
type walletLoad struct {
	*loadGroup
	// writes include the read that precedes half of them. longestCall is of one read or Add, as the timeout is.
	reads, writes []call
	longestCall   time.Duration
}

// newWalletLoad has two clients, on a machine that no fault affects.
func (c *cluster) newWalletLoad(accountCount int) *walletLoad {
	group := c.newLoadGroup("account", Spread, 2, onsetTimeout)
	for _, client := range group.routers {
		client.home = &node{cluster: c}
	}
	group.createAccounts("wallet", accountCount-len(group.accounts))
	return &walletLoad{loadGroup: group}
}

func (w *walletLoad) startOperation() {
	c := w.cluster
	target := pick(c.random, w.accounts...)
	startedAt := c.now
	recordResult := func(calls *[]call, status command.Status) { *calls = append(*calls, call{startedAt, c.now, status}) }
	startAdd := func() {
		add := w.buildAdd(target, 1)
		w.submitCall(add, func(status command.Status) {
			recordResult(&w.writes, status)
			if status == command.StatusUnknown {
				w.unknownWrites = append(w.unknownWrites, add)
			}
		})
	}
	switch percentile := c.random.IntN(100); {
	case percentile < 10:
		startAdd()
	case percentile < 20:
		w.submitCall(buildGet(target), func(status command.Status) {
			if status == command.StatusOK {
				startAdd()
			} else {
				recordResult(&w.writes, status)
			}
		})
	default:
		w.submitCall(buildGet(target), func(status command.Status) { recordResult(&w.reads, status) })
	}
}

func (w *walletLoad) submitCall(sent *loadOperation, onResult func(command.Status)) {
	c := w.cluster
	startedAt := c.now
	w.submit(sent, w.timeout, func(result *command.Result) {
		duration := c.now - startedAt
		w.longestCall = max(w.longestCall, duration)
		if duration > onset.Delay || result.Status != command.StatusOK {
			shard := c.clusterMap.FindShard(command.HashKey(sent.Key))
			c.tracef("shard %d: a %v of %s that started %v ago gave %v", shard, sent.Kind, sent.Key, duration, result.Status)
		}
		onResult(result.Status)
	})
}
