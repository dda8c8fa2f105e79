package sim

// The raise of the protocol version. The oracle checks that:
//   - No entry needs a later version than its shard's, except the SetVersion itself.
//   - A leader logs a SetVersion only once the map has that version.
//   - A healed cluster has the map's version in every shard, and no checkpoint from before it.

import (
	"fmt"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
)

// One seed in upgradeSeedInterval starts at the previous version. The interval is prime, so these seeds include all other kinds.
const upgradeSeedInterval = 3

// configureUpgrade alternates between the previous version and the last one with the legacy rules, whose data still opens.
func configureUpgrade(s *scenario, seed uint64) {
	s.protocolVersion = protocol.Latest - 1
	if seed/upgradeSeedInterval%2 == 0 {
		s.protocolVersion = protocol.Version4
	}
	s.raisesVersion = true
}

// scheduleUpgrade raises the version at a random time of the fault phase.
func (c *cluster) scheduleUpgrade() {
	if c.raisesVersion {
		c.schedule(c.drawDuration(c.faultDuration), c.raiseProtocolVersion)
	}
}

// refuseNewerCommand answers a command that the process's map is too old for, as package node does, and reports whether it has.
func (p *process) refuseNewerCommand(ticket engine.Ticket, body []byte) bool {
	if p.clusterMap == nil || p.clusterMap.Supports(protocol.Latest) {
		return false
	}
	var request command.Command
	if request.Decode(body) != nil || p.clusterMap.Supports(request.GetMinVersion()) {
		return false
	}
	p.cluster.count("command refused by a node with an older map")
	p.Respond(ticket, request.RefuseVersion(p.clusterMap.ProtocolVersion))
	return true
}

// checkVersion precedes the execution of a committed command.
func (o *shardOracle) checkVersion(request *command.Command, index uint64) {
	if request.Kind != command.SetVersion {
		if request.GetMinVersion() > o.store.GetVersion() {
			failf("shard %d: the %v at index %d needs protocol version %d, and the shard is at %d",
				o.id, request.Kind, index, request.GetMinVersion(), o.store.GetVersion())
		}
		return
	}
	version := request.GetSetVersion().Version
	if !o.cluster.clusterMap.Supports(version) || version <= o.store.GetVersion() {
		failf("shard %d: the entry at index %d sets protocol version %d; the shard is at %d and the map at %d",
			o.id, index, version, o.store.GetVersion(), o.cluster.clusterMap.ProtocolVersion)
	}
	o.upgradeIndex = index
	stats := o.store.Stats()
	if stats.OutcomeCount > 0 {
		o.cluster.count("version set in a shard with outcomes")
	}
	if stats.Payments.HoldCount+stats.Payments.TransitCount > 0 {
		o.cluster.count("version set in a shard with holds or transfers")
	}
}

func (c *cluster) findUnfinishedUpgrade() string {
	for _, shard := range c.shards {
		if shard.store.GetVersion() < c.clusterMap.ProtocolVersion {
			return fmt.Sprintf("shard %d is at protocol version %d, expected %d", shard.id, shard.store.GetVersion(), c.clusterMap.ProtocolVersion)
		}
		for _, n := range c.nodes {
			if n.process.replicas[shard.id].HasOutdatedCheckpoint {
				return fmt.Sprintf("%s has a checkpoint of shard %d from before its SetVersion", n.name, shard.id)
			}
		}
	}
	return ""
}
