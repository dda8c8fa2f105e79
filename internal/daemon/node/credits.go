package node

import (
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// creditResults is a double buffer between the router's goroutines and the event loop, which is woken once per batch.
type creditResults struct {
	mutex            sync.Mutex
	filling, drained []engine.CreditResult
}

// SendCredit implements engine.Host. A credit has a client's default timeout, so a shard that serves clients also takes credits.
func (l *eventLoop) SendCredit(destination quorum.ShardID, credit *command.Command) {
	delivery, inbox := credit.Credit.Delivery, l.node.inbox
	l.node.router.Submit(destination, credit, time.Time{}, func(result *command.Result) {
		if inbox.credits.addResult(shard.BuildCreditResult(destination, delivery, result)) {
			inbox.pushCall(inbox.credits.drainResults)
		}
	})
}

func (c *creditResults) addResult(result engine.CreditResult) (isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.filling = append(c.filling, result)
	return len(c.filling) == 1
}

func (c *creditResults) drainResults(target *engine.Engine) {
	c.mutex.Lock()
	c.filling, c.drained = c.drained[:0], c.filling
	c.mutex.Unlock()
	for _, result := range c.drained {
		target.CompleteCredit(result)
	}
}
