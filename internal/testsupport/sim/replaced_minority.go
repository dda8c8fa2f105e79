package sim

import (
	"math/bits"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const replacedMinorityInterval = 40

func isReplacedMinoritySeed(seed uint64) bool {
	return seed >= firstExtendedSeed && seed%replacedMinorityInterval == 7
}

// configureReplacedMinority forces no random tables, since few of them tolerate the loss of a minority.
func configureReplacedMinority(s *scenario) {
	added := fault{"minority replaced under a low R", (*cluster).lowerReadThreshold}
	s.faults = []fault{s.faults[0], added, added}
	s.faultDuration = 3 * time.Second
	s.faultInterval = 300 * millisecond
	s.reweightInterval = 0
	s.hasSeveralOldDisks = true
}

// checkPlannedReadThreshold enumerates the minorities, so that it shares no code with the planner.
func (c *cluster) checkPlannedReadThreshold(config *replica.Config) {
	if config.Manual {
		return
	}
	for set := range nodeSet(1) << len(c.nodes) {
		if 2*bits.OnesCount32(uint32(set)) < c.settings.ReplicaCount && c.sumVotes(config.Table, set) >= config.Table.ReadThreshold {
			failf("the minority %v is a read quorum of the planned table %s", c.describeNodes(set), c.describeConfig(config))
		}
	}
}

// lowerReadThreshold stores the table that protocol version 4 chose beside a slow member, and replaces a minority of its voters.
func (c *cluster) lowerReadThreshold() {
	shard := pick(c.random, c.shards[1:]...)
	leader := c.findLeader(shard)
	if leader == nil || c.hasSecondMachine {
		return
	}
	table := quorum.Table{Members: slices.Clone(shard.getLastCommitted().config.Table.Members)}
	minoritySize := (len(table.Members) - 1) / 2
	var victims nodeSet
	for rank, index := range c.random.Perm(len(table.Members)) {
		member := &table.Members[index]
		member.Votes = min(rank, 1)
		if rank > 0 && rank <= minoritySize {
			victims |= c.findNode(member.Node).bit
		}
	}
	table.WriteThreshold = table.SumVotes()/2 + 1
	table.ReadThreshold = table.SumVotes() - table.WriteThreshold + 1
	leader.post(func() {
		if epoch, err := leader.engine.ForceTable(shard.id, table); err == nil {
			c.replaceOnceTableIsStored(shard, epoch, victims)
		}
	})
}

// replaceOnceTableIsStored acts before the victims receive the table by which the planner raises R.
func (c *cluster) replaceOnceTableIsStored(shard *shardOracle, epoch uint64, victims nodeSet) {
	lacksTable := func(n *node) bool {
		if !victims.has(n) {
			return false
		}
		if n.process == nil || n.process.replicas[shard.id].last == nil {
			return true
		}
		config := n.process.replicas[shard.id].last.config
		return config.Table.Epoch < epoch || config.Table.Epoch == epoch && len(config.Old.Members) > 0
	}
	c.schedule(millisecond, func() {
		switch {
		case !c.isInjecting || c.hasSecondMachine:
		case slices.ContainsFunc(c.nodes, lacksTable):
			c.replaceOnceTableIsStored(shard, epoch, victims)
		default:
			c.replaceAndResume(victims)
		}
	})
}

// replaceAndResume pauses the victims and runs them on second machines. The first ones then resume, connected only to each other.
func (c *cluster) replaceAndResume(victims nodeSet) {
	const replacementDuration, resumptionDuration = time.Second, 400 * millisecond
	replaced := c.replaceNodes(victims)
	c.schedule(replacementDuration, func() {
		if !c.isInjecting {
			return
		}
		if replaced == victims {
			c.count("replaced minority resumes")
		}
		c.isolateNodes(replaced, resumptionDuration)
		c.switchMachines(replaced)
		c.scheduleRepairAfter(resumptionDuration, func() { c.switchMachines(replaced) })
	})
}

// replaceNodes starts a second machine for each victim that the limits on damage admit, and returns those.
func (c *cluster) replaceNodes(victims nodeSet) (replaced nodeSet) {
	for _, n := range c.nodes {
		if !victims.has(n) || n.inactive != nil || !c.admitSecondMachine(n) {
			continue
		}
		second := newMachineState(n.fs.Clone(memfs.AsImage))
		second.fs.SetCapacity(0)
		n.inactive = &second
		n.switchMachine()
		c.repairs = append(c.repairs, func() { n.inactive = nil })
		replaced |= n.bit
	}
	return replaced
}

func (c *cluster) switchMachines(nodes nodeSet) {
	for _, n := range c.nodes {
		if nodes.has(n) && n.inactive != nil {
			n.switchMachine()
		}
	}
}
