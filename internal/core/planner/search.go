package planner

import (
	"math/bits"
	"slices"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// Criteria by which tables are compared, most important first. Lower is better.
// A table replaces the current one only if it is strictly better, so with
// constant inputs the search reaches a fixed point in one step.
const (
	copiesDeficit = iota
	// minorityReads is 1 if R is below computeMinReadThreshold, as in a table of an earlier release.
	minorityReads
	zoneViolation
	marginDeficit
	// needsSlowVoter is 1 if no write quorum consists of fast members.
	needsSlowVoter
	// blocksReboot is the result of scoreReboots.
	blocksReboot
	downVotes
	// probationPromotions ranks below the criteria that restore availability,
	// so those are never damped, and above all that only improve latency.
	probationPromotions
	slowVotes
	healthyNonVoters
	writeQuorumSize
	negatedMargin
	readQuorumSize
	totalVotes
	heaviestVotes
	// designatedNotHeaviest is 1 if some member has more votes than the one that should lead.
	designatedNotHeaviest
	changedMembers
	criterionCount
)

type score [criterionCount]int

// isBetterThan compares the criteria up to and including last.
func (s *score) isBetterThan(other *score, last int) bool {
	return slices.Compare(s[:last+1], other[:last+1]) < 0
}

// weakensPolicy reports that s violates some rule of the policy by more than current does.
func (s *score) weakensPolicy(current *score) bool {
	return s[copiesDeficit] > current[copiesDeficit] || s[zoneViolation] > current[zoneViolation] ||
		s[marginDeficit] > current[marginDeficit]
}

// voteShape gives heavyVotes to heavyCount voters, and one vote to the other voters.
type voteShape struct{ heavyCount, heavyVotes int }

// The default policy needs only the first two shapes and rebootShapes; the others serve lowered limits.
var voteShapes = []voteShape{{0, 1}, {1, 2}, {2, 2}, {3, 2}, {1, 3}, {2, 3}, {3, 3}, {1, 4}, {2, 4}}

// rebootShapes let the running voters outweigh those that are down together with a rebooted one, as quorum rule C requires.
var rebootShapes = []voteShape{{3, 2}, {4, 2}}

// A rescaled table gives these votes to the voters that are down and to the others. It breaks a tie of rule C where
// rebootShapes would break the zone rule, as beside three dead members of seven, of which one has no vote.
const rescaledDownVotes, rescaledRunningVotes = 2, 3

// tableSearch chooses the votes of a fixed list of members.
type tableSearch struct {
	settings placement.Settings
	members  []member
	// weighted is false if votes ignore health, and are equal unless the zone rule needs an extra one.
	weighted  bool
	zoneScope zoneScope
}

func (s *tableSearch) buildLimits() policy {
	downCount := countMembers(s.members, func(m *member) bool { return m.class == classDown })
	// While a member is down, slow voters are part of the remaining margin and keep their votes.
	// A recovered member raises the required margin at once, so damping cannot delay its promotion.
	degradedCount := countMembers(s.members, func(m *member) bool {
		isFaulty := m.class == classDown || downCount == 0 && m.class == classSlow
		return m.votes == 0 && !m.ready || isFaulty && !m.keepsVote
	})
	// A joining member is no reason to lower the margin.
	degradedCount = max(degradedCount-max(len(s.members)-s.settings.ReplicaCount, 0), 0)
	if s.settings.ReplicaCount%2 == 0 {
		// An even count keeps the full margin with one non-voter, and a second one would not shrink the write quorum.
		degradedCount = 0
	}
	return buildPolicy(s.settings, degradedCount)
}

// findRebootReadThreshold returns the lowest R with which a voter recovers from a reboot without the
// voters that are down, or 0 if R makes no difference. See quorum rule C.
func (s *tableSearch) findRebootReadThreshold(table quorum.Table) int {
	absentVotes, rebootedVotes := 0, 0
	for index, entry := range table.Members {
		if s.members[index].class == classDown {
			absentVotes += entry.Votes
		} else {
			rebootedVotes = max(rebootedVotes, entry.Votes)
		}
	}
	if threshold := absentVotes + rebootedVotes + 1; s.weighted && absentVotes > 0 && threshold <= table.WriteThreshold {
		return threshold
	}
	return 0
}

// scoreReboots returns 2 if one reboot would make the shard wait for the voters that are down. It returns 1
// if two at once would, while several members are down and fewer than a full minority. Otherwise it returns 0.
func (s *tableSearch) scoreReboots(table quorum.Table, limits policy) int {
	var absent quorum.Set
	absentVotes := 0
	for index, entry := range table.Members {
		if s.members[index].class == classDown {
			absent = absent.With(index)
			absentVotes += entry.Votes
		}
	}
	if !s.weighted || absentVotes == 0 {
		return 0
	}
	voters := quorum.NewVoters(table)
	isBlockedBy := func(first, second int) bool {
		rebooted := quorum.Set(0).With(first).With(second)
		return rebooted&absent == 0 && !voters.HasQuorum(quorum.Write, quorum.Replies{Accepted: ^absent, Recovering: rebooted, Silent: absent})
	}
	for index := range table.Members {
		if isBlockedBy(index, index) {
			return 2
		}
	}
	if downCount := bits.OnesCount32(uint32(absent)); downCount < 2 || downCount >= limits.minoritySize {
		return 0
	}
	for first := range table.Members {
		for second := range first {
			if isBlockedBy(first, second) {
				return 1
			}
		}
	}
	return 0
}

func (s *tableSearch) scoreTable(table quorum.Table, limits policy) score {
	var result score
	var zones [quorum.MaxMembers]string
	fastVotes, designatedVotes, maxVotes := 0, quorum.MaxVotes, 0
	for index := range s.members {
		m, votes := &s.members[index], table.Members[index].Votes
		zones[index], maxVotes = m.getZone(), max(maxVotes, votes)
		switch {
		case m.isFast() || !s.weighted:
			fastVotes += votes
		case m.class == classSlow:
			result[slowVotes] += votes
		default:
			result[downVotes] += votes
		}
		if m.isDesignated {
			designatedVotes = votes
		}
		result[probationPromotions] += countIf(s.weighted && m.class == classProbation && votes > m.votes)
		result[healthyNonVoters] += countIf((m.class == classHealthy || !s.weighted) && votes == 0)
		result[changedMembers] += countIf(votes != m.votes)
	}
	copies, margin := CountWriteCopies(table), ComputeFailureMargin(table)
	result[copiesDeficit] = max(limits.minWriteCopies-copies, 0)
	result[minorityReads] = countIf(table.ReadThreshold < computeMinReadThreshold(table, limits))
	result[marginDeficit] = max(limits.failureMargin-margin, 0)
	result[zoneViolation] = countIf(findCriticalZone(table, zones[:len(s.members)], s.zoneScope) >= 0)
	result[blocksReboot] = s.scoreReboots(table, limits)
	result[needsSlowVoter] = countIf(fastVotes < table.WriteThreshold)
	result[totalVotes], result[heaviestVotes] = table.SumVotes(), maxVotes
	if s.weighted {
		result[writeQuorumSize], result[negatedMargin] = copies, -margin
		result[readQuorumSize] = countHeaviest(table.Members, table.ReadThreshold)
		result[designatedNotHeaviest] = countIf(designatedVotes < maxVotes)
	}
	return result
}

// findBestTable returns the best table in which ready members have W votes and
// only they gain votes. It returns false if there is none.
func (s *tableSearch) findBestTable() (best quorum.Table, bestScore score, found bool) {
	heavyOrder := s.listHeavyOrder()
	shapes := s.listShapes()
	if !s.weighted {
		best, bestScore, found = s.searchTables(heavyOrder, shapes[:1])
	}
	// While a zone with half the members is down, only the current extra vote makes a table feasible.
	if s.weighted || !found && countMembers(s.members, func(m *member) bool { return m.votes > 1 }) > 0 {
		best, bestScore, found = s.searchTables(heavyOrder, shapes)
	}
	// If a zone has half the members, the zone rule needs an extra vote in another zone, even if s.weighted is false.
	for count := countIf(s.weighted); count < len(heavyOrder) && found && (bestScore[zoneViolation] > 0 || s.hasUnusedVoter(best)); count++ {
		table, tableScore, isFeasible := s.searchTables(slices.Concat(heavyOrder[count:], heavyOrder[:count]), shapes)
		addsVoter := tableScore[healthyNonVoters] < bestScore[healthyNonVoters] && tableScore.isBetterThan(&bestScore, healthyNonVoters)
		if isFeasible && (addsVoter || tableScore.isBetterThan(&bestScore, zoneViolation)) {
			best, bestScore = table, tableScore
		}
	}
	return best, bestScore, found
}

// findRescaledTable returns a table with the quorums of current in which the voters that are down have a lower share of the votes.
func (s *tableSearch) findRescaledTable(current quorum.Table) (table quorum.Table, tableScore score, found bool) {
	members := slices.Clone(current.Members)
	readyVotes := 0
	for index := range members {
		switch {
		case members[index].Votes == 0:
		case s.members[index].class == classDown:
			members[index].Votes = rescaledDownVotes
		default:
			members[index].Votes = rescaledRunningVotes
		}
		readyVotes += members[index].Votes * countIf(s.members[index].ready)
	}
	limits := s.buildLimits()
	table = chooseThresholds(members, limits)
	found = readyVotes >= table.WriteThreshold && checkReadThreshold(table, limits) == nil && table.HasSameQuorums(current)
	return table, s.scoreTable(table, limits), found
}

// hasUnusedVoter reports that table has fewer voters than the replica count, and no vote for a healthy, ready member.
// Such a table can keep the zone rule at the expense of that member.
func (s *tableSearch) hasUnusedVoter(table quorum.Table) bool {
	voterCount, unusedCount := 0, 0
	for index, entry := range table.Members {
		m := &s.members[index]
		voterCount += countIf(entry.Votes > 0)
		unusedCount += countIf(entry.Votes == 0 && m.ready && m.class == classHealthy)
	}
	return unusedCount > 0 && voterCount < s.settings.ReplicaCount
}

// listShapes starts with the shape of equal votes.
func (s *tableSearch) listShapes() []voteShape {
	switch {
	case s.settings.MinWriteCopies != 0 || s.settings.FailureMargin != 0:
		return voteShapes
	case s.weighted && countMembers(s.members, func(m *member) bool { return m.class == classDown }) > 1:
		return slices.Concat(voteShapes[:2], rebootShapes)
	}
	return voteShapes[:2]
}

// searchTables is findBestTable for the given shapes, and one order in which members receive extra votes.
func (s *tableSearch) searchTables(heavyOrder []int, shapes []voteShape) (best quorum.Table, bestScore score, found bool) {
	var buffer [quorum.MaxMembers]quorum.Member
	candidate, limits := buffer[:len(s.members)], s.buildLimits()
	demotable := 0
	for index := range s.members {
		if m := &s.members[index]; m.votes == 0 || s.weighted && !m.isFast() {
			demotable |= 1 << index
		}
	}
	// A joining member does not raise the replica count, so it does not add a voter.
	maxVoters := max(s.settings.ReplicaCount, countMembers(s.members, func(m *member) bool { return m.votes > 0 }))
	for nonVoters := demotable; ; nonVoters = (nonVoters - 1) & demotable {
		for _, shape := range shapes {
			readyVotes, valid := s.assignVotes(candidate, nonVoters, shape, heavyOrder)
			if !valid || len(s.members)-bits.OnesCount(uint(nonVoters)) > maxVoters {
				continue
			}
			table := chooseThresholds(candidate, limits)
			if readyVotes < table.WriteThreshold || table.SumHeaviestVotes(limits.minoritySize) == table.SumVotes() {
				continue
			}
			table.ReadThreshold = max(table.ReadThreshold, s.findRebootReadThreshold(table))
			if tableScore := s.scoreTable(table, limits); !found || tableScore.isBetterThan(&bestScore, changedMembers) {
				bestScore, found = tableScore, true
				best.Members = append(best.Members[:0], candidate...)
				best.ReadThreshold, best.WriteThreshold = table.ReadThreshold, table.WriteThreshold
			}
		}
		if nonVoters == 0 {
			break
		}
	}
	if !found {
		return best, bestScore, false
	}
	if err := checkReadThreshold(best, limits); err != nil {
		invariant.Failf("the search chose the table %+v: %v", best, err)
	}
	return best, bestScore, true
}

// assignVotes fills candidate. nonVoters is a bit set of member indexes.
func (s *tableSearch) assignVotes(candidate []quorum.Member, nonVoters int, shape voteShape, heavyOrder []int) (readyVotes int, valid bool) {
	for _, index := range heavyOrder {
		m, votes := &s.members[index], 1
		if nonVoters&(1<<index) != 0 {
			votes = 0
		} else if shape.heavyCount > 0 && (m.ready || m.votes >= shape.heavyVotes) {
			votes = shape.heavyVotes
			shape.heavyCount--
		}
		if votes > m.votes && !m.ready {
			return 0, false
		}
		candidate[index] = quorum.Member{Node: m.id, Votes: votes}
		readyVotes += votes * countIf(m.ready)
	}
	return readyVotes, true
}

// listHeavyOrder returns member indexes in the order in which they receive extra votes:
// the designated leader, those that have extra votes, then members of other zones than the designated leader's.
func (s *tableSearch) listHeavyOrder() []int {
	order, designatedZone := make([]int, len(s.members)), ""
	for index := range s.members {
		order[index] = index
		if s.members[index].isDesignated {
			designatedZone = s.members[index].getZone()
		}
	}
	getKey := func(index int) []int {
		m := &s.members[index]
		return []int{countIf(!m.isFast()), countIf(!m.isDesignated), countIf(m.votes < 2), int(m.class), countIf(m.getZone() == designatedZone)}
	}
	slices.SortStableFunc(order, func(a, b int) int { return slices.Compare(getKey(a), getKey(b)) })
	return order
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
