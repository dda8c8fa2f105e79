package replica_test

import (
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

type envelope struct {
	replica.Message
	from, to quorum.NodeID
	// state is the encoded store that follows a StateCopy header.
	state []byte
}

// filter selects messages. A zero field matches every message.
type filter struct {
	from, to  nodeIDs
	kind      replica.MessageKind
	predicate func(*envelope) bool
}

func (f *filter) matches(sent *envelope) bool {
	return (f.from == nil || slices.Contains(f.from, sent.from)) && (f.to == nil || slices.Contains(f.to, sent.to)) &&
		(f.kind == 0 || f.kind == sent.Kind) && (f.predicate == nil || f.predicate(sent))
}

// rule intercepts the messages that match its filter until it is removed.
type rule struct {
	filter
	cluster     *cluster
	blocks      bool
	intercepted []*envelope
	// keepsStateCopyOpen leaves NoteStateCopyEnd for a blocked state copy to the script.
	keepsStateCopyOpen bool
}

type network struct {
	inFlight []*envelope
	rules    []*rule
}

// drop blocks matching messages. They are lost unless the script calls release or replay.
func (c *cluster) drop(selected filter) *rule {
	added := c.record(selected)
	added.blocks = true
	return added
}

// record delivers matching messages and keeps a duplicate of each for replay.
func (c *cluster) record(selected filter) *rule {
	added := &rule{filter: selected, cluster: c}
	c.rules = append(c.rules, added)
	return added
}

func (r *rule) remove() {
	r.cluster.rules = slices.DeleteFunc(r.cluster.rules, func(active *rule) bool { return active == r })
}

// replay delivers the intercepted messages, regardless of partitions and rules.
func (r *rule) replay() {
	r.cluster.T.Helper()
	if len(r.intercepted) == 0 {
		r.cluster.T.Fatal("the rule intercepted no message to replay")
	}
	for _, sent := range r.intercepted {
		r.cluster.nodes[sent.to].receive(sent)
	}
	r.cluster.deliverAll()
}

func (r *rule) release() {
	r.cluster.T.Helper()
	r.remove()
	r.replay()
}

// dropAcross is like Partition, except that no node detects it, so that a leader does not step down.
func (c *cluster) dropAcross(ids ...quorum.NodeID) *rule {
	return c.drop(filter{predicate: func(sent *envelope) bool {
		return slices.Contains(ids, sent.from) != slices.Contains(ids, sent.to)
	}})
}

func (c *cluster) routeMessages() (progressed bool) {
	routed := c.inFlight
	c.inFlight = nil
	for _, sent := range routed {
		delivered, endsStateCopy := !c.IsCut[sent.from][sent.to], sent.Kind == replica.StateCopy
		for _, active := range c.rules {
			if active.matches(sent) {
				active.intercepted = append(active.intercepted, sent)
				delivered = delivered && !active.blocks
				endsStateCopy = endsStateCopy && !active.keepsStateCopyOpen
			}
		}
		if delivered {
			c.nodes[sent.to].receive(sent)
		}
		if endsStateCopy {
			c.nodes[sent.from].replica.NoteStateCopyEnd(sent.to, delivered && c.nodes[sent.to].isRunning())
		}
	}
	return len(routed) > 0
}
