package sim

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/onset"
)

// walletLoad has the operations of `wqkv bench`: 80% reads, 10% Adds, and 10% writes that follow a read.
// Those writes are Adds too, so they never conflict.
type walletLoad struct {
	*loadGroup
	reads, writes []call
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
	recordCall := func(calls *[]call, status command.Status) {
		*calls = append(*calls, call{startedAt, c.now, status})
		if c.now-startedAt > onset.Delay || status != command.StatusOK {
			c.tracef("shard %d: a call on %s that started %v ago gave %v", c.clusterMap.FindShard(command.HashKey(target.name)), target.name, c.now-startedAt, status)
		}
	}
	startAdd := func() {
		add := w.buildAdd(target, 1)
		w.submit(add, w.timeout, func(result *command.Result) {
			recordCall(&w.writes, result.Status)
			if result.Status == command.StatusUnknown {
				w.unknownWrites = append(w.unknownWrites, add)
			}
		})
	}
	switch percentile := c.random.IntN(100); {
	case percentile < 10:
		startAdd()
	case percentile < 20:
		w.submit(buildGet(target), w.timeout, func(result *command.Result) {
			if result.Status == command.StatusOK {
				startAdd()
			} else {
				recordCall(&w.writes, result.Status)
			}
		})
	default:
		w.submit(buildGet(target), w.timeout, func(result *command.Result) { recordCall(&w.reads, result.Status) })
	}
}
