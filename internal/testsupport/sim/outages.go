package sim

// An outage run injects one long fault that leaves a write quorum healthy, and requires a new router to
// write and read while the fault lasts. The runs of sim.go heal their short faults before they require progress.

import (
	"fmt"
	"io"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const (
	outageRecoveryTimeout = 5 * time.Second
	// outageProgressTimeout covers a leader's step-down, the recovery timeout and an election.
	outageProgressTimeout = 12 * time.Second
	// peerSettleDuration exceeds the time after which a node drops a peer that it does not need.
	peerSettleDuration = 4 * time.Second
)

type outage struct {
	name      string
	configure func(*scenario)
	// inject returns the nodes that are healthy and reach each other.
	inject func(*cluster, *shardOracle) nodeSet
}

var outages = []outage{
	{name: "restarts beside a stalled disk", inject: (*cluster).restartBesideStalledDisk},
	{name: "leader cut off beside a stalled disk", inject: (*cluster).cutLeaderBesideStalledDisk},
	{name: "deaths in turn", inject: (*cluster).killMembersInTurn, configure: func(s *scenario) {
		s.nodeCount, s.zoneCount, s.settings.RebuildDelay = 2*s.settings.ReplicaCount+2, 1, 200*millisecond
	}},
	{name: "restarts after a change of peers", inject: (*cluster).restartAfterReplacement, configure: func(s *scenario) {
		s.nodeCount, s.spareCount, s.zoneCount, s.settings.ReplicaCount, s.settings.CellSize = 17, 1, 1, 5, 8
	}},
}

// extendedOutages are for the extended seeds, so that the others keep their schedules.
var extendedOutages = []outage{
	{name: "slow state copy", inject: (*cluster).copyStateSlowly, configure: func(s *scenario) {
		s.options.RetainedLogBytes, s.requestInterval, s.defersStateLoads = 128, 100*millisecond, true
		// The backlog is a multiple of RetainedLogBytes, which the entries of tiny files would exceed.
		s.keyedPercent, s.options.Archive = 0, filesync.DefaultOptions()
	}},
	{name: "stale hub", inject: (*cluster).connectOnlyStaleHub},
	{name: "stale hub behind a compaction", inject: (*cluster).connectOnlyStaleHub, configure: func(s *scenario) { s.options.RetainedLogBytes = 128 }},
	{name: "one-way partition", inject: (*cluster).cutMinorityOneWay},
	{name: "cut link beside limited nodes", inject: (*cluster).cutLinkBesideLimitedNodes},
}

// RunOutage is like Run for the outage that seed selects.
func RunOutage(seed uint64, trace io.Writer) (Result, error) {
	c, selected := newCluster(seed, trace), outages[seed%uint64(len(outages))]
	if isExtendedSeed(seed) {
		selected = pick(c.random, extendedOutages...)
	}
	return c.finishRun(seed, " -outages", c.catchViolation(func() {
		replicaCount := pick(c.random, 5, 5, 6, 7)
		s := buildProductionScenario(replicaCount, replicaCount, 1)
		s.zoneCount, s.options.RecoveryTimeout = pick(c.random, 1, 3, 3), outageRecoveryTimeout
		s.clientCount, s.routerCount, s.keyCount, s.readPercent, s.requestInterval = 1, 1, 2, 50, pick(c.random, 100*millisecond, time.Second)
		s.keyedPercent = 80
		s.options.Archive = c.drawArchiveOptions()
		s.settings.IdempotencyRetention = placement.UnlimitedRetention
		if selected.configure != nil {
			selected.configure(&s)
		}
		c.start(s)
		c.waitForStableTable(c.shards[1], 0)
		c.runFor(time.Second)
		c.requireProgress(selected.name, c.shards[1], selected.inject(c, c.shards[1]))
		c.checkLinearizability()
	}))
}

// requireProgress requires a read, and writes with and without an idempotency key, through a new router among healthy, unless those lack a write quorum.
func (c *cluster) requireProgress(name string, shard *shardOracle, healthy nodeSet) {
	c.tracef("%s: %v are healthy", name, c.describeNodes(healthy))
	r := c.newRouter(pick(c.random, c.listNodes(healthy)...), nil, time.Minute)
	hasWritten := c.startRouterLivenessCheck(r, c.keys[0], livenessCommands[quorum.Write])
	hasChecked := c.startRouterLivenessCheck(r, c.keys[0], buildKeyedLivenessWrite())
	hasRead := c.startRouterLivenessCheck(r, c.keys[0], livenessCommands[quorum.Read])
	c.runUntil(outageProgressTimeout, func() string {
		switch {
		case *hasWritten && *hasChecked && *hasRead:
			c.count("progress: " + name)
		case !c.hasLiveQuorums(shard, quorum.Write, healthy):
			c.count("no healthy quorum: " + name)
		default:
			return fmt.Sprintf("%s: the router at %s is not served by the write quorum %v", name, r.home.name, c.describeNodes(healthy))
		}
		return ""
	})
}

func (c *cluster) listNodes(set nodeSet) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !set.has(n) })
}

// drawMembers returns the members of the committed table in random order.
func (c *cluster) drawMembers(shard *shardOracle) (members []*node) {
	table := shard.getLastCommitted().config.Table
	for _, index := range c.random.Perm(len(table.Members)) {
		members = append(members, c.findNode(table.Members[index].Node))
	}
	return members
}

// waitForStableTable waits for a leader and a finished table of recovered members, none of which is in excluded.
func (c *cluster) waitForStableTable(shard *shardOracle, excluded nodeSet) {
	c.runUntil(5*time.Minute, func() string {
		config := shard.getLastCommitted().config
		if c.findLeader(shard) == nil || len(config.Old.Members) > 0 || slices.ContainsFunc(config.Table.Members, func(member quorum.Member) bool {
			n := c.findNode(member.Node)
			return excluded.has(n) || n.process.replicas[shard.id].Recovering
		}) {
			return fmt.Sprintf("shard %d has no stable table without %v", shard.id, c.describeNodes(excluded))
		}
		return ""
	})
}

// waitForCopies waits for the leader's word that a write quorum has all files, as `wqkv status --check` does.
func (c *cluster) waitForCopies(shard *shardOracle) {
	c.runUntil(progressTimeout, func() string {
		leader := c.findLeader(shard)
		if leader == nil || leader.engine.InspectReplica(shard.id).GetFiles().GetStatus().LacksCopies {
			return fmt.Sprintf("shard %d has no leader, or lacks copies of its files", shard.id)
		}
		return ""
	})
}

func (c *cluster) killNodes(victims []*node) (killed nodeSet) {
	for _, victim := range victims {
		victim.stop(processKill)
		killed |= victim.bit
	}
	return killed
}

// restartSomeNodes restarts the processes of at least one of candidates.
func (c *cluster) restartSomeNodes(candidates []*node) {
	victims := candidates[:1+c.random.IntN(len(candidates))]
	c.killNodes(victims)
	for _, victim := range victims {
		c.runFor(c.drawDuration(pick(c.random, 10*millisecond, time.Second)))
		victim.boot()
	}
}

func (c *cluster) restartBesideStalledDisk(shard *shardOracle) nodeSet {
	members := c.drawMembers(shard)
	faultyCount := pick(c.random, 1, 2)
	faulty := members[0].bit | c.killNodes(members[1:faultyCount])
	members[0].diskDelay = time.Hour
	c.runFor(c.drawDuration(pick(c.random, time.Second, 30*time.Second)))
	c.restartSomeNodes(members[faultyCount:])
	return ^faulty
}

// cutLeaderBesideStalledDisk cuts the leader off from two followers, in one direction or both.
func (c *cluster) cutLeaderBesideStalledDisk(shard *shardOracle) nodeSet {
	leader := c.findLeader(shard).node
	followers := slices.DeleteFunc(c.drawMembers(shard), func(n *node) bool { return n == leader })
	followers[0].diskDelay = time.Hour
	c.runFor(c.drawDuration(pick(c.random, 100*millisecond, 20*time.Second)))
	cut, direction := followers[1].bit|followers[2].bit, pick(c.random, "both", "outbound", "inbound")
	if direction != "inbound" {
		c.changeBlockCounts(leader.bit, cut, 1)
	}
	if direction != "outbound" {
		c.changeBlockCounts(cut, leader.bit, 1)
	}
	c.runFor(c.drawDuration(time.Second))
	return ^(leader.bit | followers[0].bit)
}

// killMembersInTurn kills every node that the map names for the shard, each after the previous one's rebuild.
func (c *cluster) killMembersInTurn(shard *shardOracle) nodeSet {
	var dead nodeSet
	for _, victim := range c.drawMembers(shard) {
		c.waitForStableTable(shard, dead)
		c.waitForCopies(shard)
		dead |= c.killNodes([]*node{victim})
	}
	return ^dead
}

// restartAfterReplacement changes the links between two cells, which leaves peers that neither end needs.
func (c *cluster) restartAfterReplacement(shard *shardOracle) nodeSet {
	// Two nodes that started together would drop each other at the same instant.
	for _, n := range c.nodes {
		c.restartSomeNodes([]*node{n})
		c.runFor(c.drawDuration(500 * millisecond))
	}
	spare, replaced := c.nodes[len(c.nodes)-1], pick(c.random, c.nodes[:4]...) // only the later nodes of its cell get other links
	next, err := c.clusterMap.ReplaceNode(replaced.name, spare.describe())
	requireNoError("replace a node", err)
	c.clusterMap = next
	for _, n := range c.nodes {
		n.adoptMap(next)
		c.runFor(c.drawDuration(200 * millisecond))
	}
	c.waitForStableTable(shard, replaced.bit)
	c.runFor(peerSettleDuration + c.drawDuration(peerSettleDuration))
	members := c.drawMembers(shard)
	dead := c.killNodes(append([]*node{replaced}, members[:2]...))
	c.runFor(c.drawDuration(2 * time.Second))
	c.restartSomeNodes(members[2:])
	return ^dead
}

// copyStateSlowly wipes a member, requires progress during its state copy, and requires that one copy suffices even if the leader changes.
func (c *cluster) copyStateSlowly(shard *shardOracle) nodeSet {
	victim := c.drawMembers(shard)[0]
	victim.stop(powerLoss)
	c.runFor(peerSettleDuration)
	victim.fs, c.stateCopyDelay = memfs.New(), pick(c.random, 5*time.Second, 20*time.Second)
	victim.boot()
	for range 3 {
		c.runFor(c.stateCopyDelay / 4)
		if leader, successor := c.findLeader(shard), c.drawMembers(shard)[0]; leader != nil && c.drawPercent(50) {
			leader.post(func() { _ = leader.engine.InspectReplica(shard.id).HandOverTo(successor.id) }) // It refuses an unfit successor.
		}
	}
	c.requireProgress("during a state copy", shard, ^victim.bit)
	c.runUntil(c.stateCopyDelay/4+peerSettleDuration, func() string {
		if state := victim.process.replicas[shard.id]; state.last == nil || state.Recovering {
			return fmt.Sprintf("%s has not recovered from a state copy of %v", victim.name, c.stateCopyDelay)
		}
		return ""
	})
	return ^nodeSet(0)
}
