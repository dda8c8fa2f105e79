package planner

import (
	"cmp"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// minZoneCount is the number of zones from which the zone rule applies.
const minZoneCount = 3

// zoneScope selects the tables to which the zone rule applies.
type zoneScope uint8

const (
	// zoneScopeSpread selects the tables whose members span at least minZoneCount zones.
	zoneScopeSpread zoneScope = iota
	// zoneScopeAll is for a move, which could otherwise escape the rule by removing the last member of a zone.
	zoneScopeAll
	zoneScopeNone
)

// policy contains the limits that a table must satisfy beyond quorum intersection.
type policy struct {
	minWriteCopies, failureMargin int
	// minoritySize is the largest minority of the replica count, which a joining member does not raise.
	minoritySize int
}

// buildPolicy returns the limits for a shard with degradedCount slow or down members.
func buildPolicy(settings placement.Settings, degradedCount int) policy {
	minority := (settings.ReplicaCount - 1) / 2
	copies := cmp.Or(settings.MinWriteCopies, minority+1)
	// No table has a margin above ReplicaCount - copies.
	margin := min(max(minority-degradedCount, 1), minority, settings.ReplicaCount-copies)
	return policy{minWriteCopies: copies, failureMargin: cmp.Or(settings.FailureMargin, margin), minoritySize: minority}
}

// ComputeRequiredMargin returns the failure margin that policy requires with degradedCount slow or down members.
func ComputeRequiredMargin(settings placement.Settings, degradedCount int) int {
	return buildPolicy(settings, degradedCount).failureMargin
}

// countHeaviest returns the fewest members that have at least votes.
func countHeaviest(members []quorum.Member, votes int) int {
	var buffer [quorum.MaxMembers]int
	sorted := buffer[:0]
	for _, member := range members {
		sorted = append(sorted, member.Votes)
	}
	slices.Sort(sorted)
	count := 0
	for ; votes > 0 && count < len(sorted); count++ {
		votes -= sorted[len(sorted)-1-count]
	}
	return count
}

// CountWriteCopies returns the number of replicas in the smallest write quorum.
func CountWriteCopies(table quorum.Table) int {
	return countHeaviest(table.Members, table.WriteThreshold)
}

// ComputeFailureMargin returns how many voters can fail, whichever they are, with W votes left.
func ComputeFailureMargin(table quorum.Table) int {
	return countHeaviest(table.Members, table.SumVotes()-table.WriteThreshold+1) - 1
}

// findCriticalZone returns the index of a member whose zone's loss leaves fewer than
// W votes, or -1, also if the zone rule does not apply in scope. zones is parallel to table.Members.
func findCriticalZone(table quorum.Table, zones []string, scope zoneScope) int {
	critical, zoneCount, spareVotes := -1, 0, table.SumVotes()-table.WriteThreshold
	for index, zone := range zones {
		if slices.Index(zones, zone) != index {
			continue
		}
		zoneCount++
		zoneVotes := 0
		for other, member := range table.Members {
			if zones[other] == zone {
				zoneVotes += member.Votes
			}
		}
		if zoneVotes > spareVotes {
			critical = index
		}
	}
	if scope == zoneScopeNone || scope == zoneScopeSpread && zoneCount < minZoneCount {
		return -1
	}
	return critical
}

// computeMinReadThreshold returns the lowest R that intersects every write quorum and exceeds the votes of any minority.
// It exceeds the total votes if a minority has them all.
func computeMinReadThreshold(table quorum.Table, limits policy) int {
	table.ReadThreshold = max(table.SumVotes()-table.WriteThreshold, table.SumHeaviestVotes(limits.minoritySize)) + 1
	return table.GetEffectiveReadThreshold()
}

// checkReadThreshold fails if a minority of replaced processes could answer reads among themselves.
func checkReadThreshold(table quorum.Table, limits policy) error {
	if votes := table.SumHeaviestVotes(limits.minoritySize); votes >= table.ReadThreshold {
		return fmt.Errorf("minority rule: %d members have %d votes, expected fewer than R=%d", limits.minoritySize, votes, table.ReadThreshold)
	}
	return nil
}

// chooseThresholds returns the table with the lowest W that gives minWriteCopies, and the lowest R for that W.
// If a minority has all votes, the result fails checkReadThreshold.
func chooseThresholds(members []quorum.Member, limits policy) quorum.Table {
	table := quorum.Table{Members: members}
	total := table.SumVotes()
	table.WriteThreshold = total/2 + 1
	for table.WriteThreshold < total && CountWriteCopies(table) < limits.minWriteCopies {
		table.WriteThreshold++
	}
	table.ReadThreshold = min(computeMinReadThreshold(table, limits), total)
	return table
}

// CheckTable returns an error that names the first rule of the vote policy that table
// violates. unhealthy reports the members that are slow or down, and may be nil.
func CheckTable(table quorum.Table, clusterMap *placement.Map, unhealthy func(quorum.NodeID) bool) error {
	if err := table.Validate(); err != nil {
		return err
	}
	var zones []string
	degradedCount := 0
	for _, member := range table.Members {
		node := clusterMap.FindNode(member.Node)
		if node == nil {
			return fmt.Errorf("vote table member %x is not in the cluster map", uint64(member.Node))
		}
		zones = append(zones, node.Zone)
		if unhealthy != nil && unhealthy(member.Node) {
			degradedCount++
		}
	}
	limits := buildPolicy(clusterMap.Settings, degradedCount)
	if copies := CountWriteCopies(table); copies < limits.minWriteCopies {
		return fmt.Errorf("min_write_copies: the smallest write quorum has %d replicas, expected at least %d",
			copies, limits.minWriteCopies)
	}
	if margin := ComputeFailureMargin(table); margin < limits.failureMargin {
		return fmt.Errorf("failure_margin: %d voters can fail with W=%d votes left (min_write_copies is %d), expected at least %d",
			margin, table.WriteThreshold, limits.minWriteCopies, limits.failureMargin)
	}
	if critical := findCriticalZone(table, zones, zoneScopeSpread); critical >= 0 {
		return fmt.Errorf("zone rule: losing zone %q leaves fewer than W=%d votes", zones[critical], table.WriteThreshold)
	}
	return checkReadThreshold(table, limits)
}

// BuildTable returns the table with these votes and the lowest thresholds that the
// policy allows, or the error of CheckTable. The caller sets Epoch.
func BuildTable(members []quorum.Member, clusterMap *placement.Map, unhealthy func(quorum.NodeID) bool) (quorum.Table, error) {
	// Validation bounds the members and votes before the threshold search iterates over them.
	table := quorum.Table{Members: slices.Clone(members), ReadThreshold: 1}
	table.WriteThreshold = table.SumVotes()
	if err := table.Validate(); err != nil {
		return quorum.Table{}, err
	}
	table = chooseThresholds(table.Members, buildPolicy(clusterMap.Settings, 0))
	if err := CheckTable(table, clusterMap, unhealthy); err != nil {
		return quorum.Table{}, err
	}
	return table, nil
}

// BuildInitialTable returns the table of a new shard: the one that a planner chooses when all members are healthy.
func BuildInitialTable(clusterMap *placement.Map, shard quorum.ShardID) quorum.Table {
	search := tableSearch{settings: clusterMap.Settings, weighted: true}
	for index, node := range clusterMap.Shards[shard].Members {
		search.members = append(search.members, member{
			id: node, node: clusterMap.FindNode(node), votes: 1, ready: true, isDesignated: index == 0,
		})
	}
	table, _, _ := search.findBestTable()
	table.Epoch = 1
	return table
}
