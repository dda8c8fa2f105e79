package coordinator

// The Finishes that are not in flight wait by destination, so that a tick passes over a silent shard in constant time.

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// queuedFinish names the Finish at index of the decision id. It may have been acknowledged or settled since it was queued.
type queuedFinish struct {
	id    command.AttemptID
	index int
}

// finishQueues has at most one element for each Finish of the shard's decisions, and of those that were settled meanwhile.
type finishQueues struct {
	// byDestination has no empty queue, and destinations has its keys, in the order in which they are served.
	byDestination map[quorum.ShardID][]queuedFinish
	destinations  []quorum.ShardID
}

func (q *finishQueues) addFinish(destination quorum.ShardID, added queuedFinish) {
	if q.byDestination == nil {
		q.byDestination = map[quorum.ShardID][]queuedFinish{}
	}
	queue := q.byDestination[destination]
	if len(queue) == 0 {
		q.destinations = append(q.destinations, destination)
	}
	q.byDestination[destination] = append(queue, added)
}

// sendQueuedFinishes serves the destinations round-robin, so that the backlog of one that has returned delays no other.
func (c *Coordinator[Request]) sendQueuedFinishes() {
	queues := &c.unsentFinishes
	var blocked []quorum.ShardID
	for budget := maxResendsPerTick; budget > 0 && len(queues.destinations) > 0; {
		destination := queues.destinations[0]
		queues.destinations = queues.destinations[1:]
		if !c.canSend(destination) {
			blocked = append(blocked, destination)
			continue
		}
		budget--
		queue := queues.byDestination[destination]
		if len(queue) == 1 {
			delete(queues.byDestination, destination)
		} else {
			queues.byDestination[destination] = queue[1:]
			queues.destinations = append(queues.destinations, destination)
		}
		c.sendQueuedFinish(destination, queue[0])
	}
	queues.destinations = append(queues.destinations, blocked...)
}

func (c *Coordinator[Request]) sendQueuedFinish(destination quorum.ShardID, queued queuedFinish) {
	tracked := c.completions[queued.id]
	if tracked == nil || (tracked.unacknowledged&^tracked.inFlight)&(1<<queued.index) == 0 {
		return
	}
	decision := c.host.GetLedger().FindDecision(queued.id)
	if decision == nil {
		c.listCompletion(tracked) // tickCompletions then drops it
		return
	}
	for index, finish := range decision.IterateFinishes {
		if index == queued.index {
			c.sendFinish(tracked, decision, index, &finish, destination)
			return
		}
	}
}
