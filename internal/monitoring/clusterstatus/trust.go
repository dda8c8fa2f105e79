package clusterstatus

import (
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/quorum"
)

// CountShardsByTrust divides the shards without a working leader into those in which the replicas
// on trustedNodes are a write quorum, and the rest. A replica with lost state does not count.
// limits has the shutdown records and intents by node name. Such a replica counts only beside its witnesses.
func (v *View) CountShardsByTrust(trustedNodes []string, limits map[string][]*wqkvv1.TrustLimit) (releasedCount, waitingCount int) {
	// The value for a shard and node is the replica's witnesses, or nil if its trust has no limit.
	trustedByShard := map[uint32]map[string][]string{}
	for _, report := range v.reports {
		name := report.Status.GetInfo().GetName()
		if !slices.Contains(trustedNodes, name) {
			continue
		}
		witnessesByShard := map[uint32][]string{}
		for _, limit := range limits[name] {
			witnessesByShard[limit.Shard] = limit.Witnesses
		}
		for _, replica := range report.Status.GetShards() {
			if replica.LostState {
				continue
			}
			if trustedByShard[replica.Shard] == nil {
				trustedByShard[replica.Shard] = map[string][]string{}
			}
			trustedByShard[replica.Shard][name] = witnessesByShard[replica.Shard]
		}
	}
	for index, shard := range v.shards {
		switch {
		case LeadsQuorum(shard.status):
		case shard.status != nil && isTrustedQuorum(shard.status, trustedByShard[uint32(index)]):
			releasedCount++
		default:
			waitingCount++
		}
	}
	return releasedCount, waitingCount
}

// isTrustedQuorum applies the replicas' quorum rule to the nodes in witnessesByNode, as unverified disks beside silent members.
func isTrustedQuorum(status *wqkvv1.ShardStatus, witnessesByNode map[string][]string) bool {
	// A member's NodeID and its index in the voters are both its index in names.
	var names []string
	buildTable := func(members []*wqkvv1.Member, writeThreshold uint32) quorum.Table {
		table := quorum.Table{WriteThreshold: int(writeThreshold)}
		for _, member := range members {
			if !slices.Contains(names, member.Node) {
				names = append(names, member.Node)
			}
			table.Members = append(table.Members, quorum.Member{Node: quorum.NodeID(slices.Index(names, member.Node)), Votes: int(member.Votes)})
		}
		return table
	}
	voters := quorum.NewVoters(buildTable(status.Members, status.WriteThreshold), buildTable(status.PreviousMembers, status.PreviousWriteThreshold))
	var trusted quorum.Set
	var records quorum.ShutdownRecords
	for index, name := range names {
		witnesses, isTrusted := witnessesByNode[name]
		if isTrusted {
			trusted = trusted.With(index)
		}
		if len(witnesses) > 0 {
			records.Intents, records.Witnesses[index] = records.Intents.With(index), findWitnesses(names, witnesses)
		}
	}
	return voters.HasQuorum(quorum.Write, quorum.Replies{Accepted: trusted, Recovering: trusted, Trusted: trusted, Silent: ^trusted, Records: &records})
}

// findWitnesses returns the indexes of witnesses in members. Like a replica, it returns none if a witness is no longer a member.
func findWitnesses(members, witnesses []string) (indexes quorum.Set) {
	for _, witness := range witnesses {
		index := slices.Index(members, witness)
		if index < 0 {
			return 0
		}
		indexes = indexes.With(index)
	}
	return indexes
}
