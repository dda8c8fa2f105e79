package quorum

import "testing"

// The parts that a member can have in a commit.
const (
	currentPart = iota
	unverifiedPart
	observedPart
	volatilePart
	deadPart
	partCount
)

func buildCommitReplies(memberCount, combination int) (replies Replies) {
	replies.HasScopedTrust, replies.HasIntersectingRecoveries = true, true
	for index := range memberCount {
		switch combination % partCount {
		case currentPart:
			replies.Add(index, 0)
		case unverifiedPart:
			replies.Add(index, Recovering)
		case observedPart:
			replies.Observed = replies.Observed.With(index)
		case volatilePart:
			replies.Volatile = replies.Volatile.With(index)
		}
		combination /= partCount
	}
	replies.Silent = ^replies.Accepted
	return replies
}

// findLaterQuorum returns a quorum in which no member remembers commit. Each member of a minority returns as an old disk
// or, if it was unverified, as the process that it replaced. The stalled members have restarted.
func findLaterQuorum(voters *Voters, commit Replies) (later Replies, isFound bool) {
	all := Set(1)<<len(voters.Nodes) - 1
	for minority := range all + 1 {
		if minority.count() > voters.getMaxOldDisks() {
			continue
		}
		forgetful := all &^ (commit.Accepted &^ minority)
		replaced := minority & (commit.Recovering | commit.Observed)
		unverified := (commit.Accepted | commit.Observed | commit.Volatile) &^ replaced
		for members := forgetful; members != 0; members = (members - 1) & forgetful {
			later = Replies{Accepted: members, Recovering: members & unverified, Silent: ^members}
			if voters.HasQuorum(Read, later) || voters.HasQuorum(Write, later) {
				return later, true
			}
		}
	}
	return Replies{}, false
}

func TestCommitBesideStalledVotersMeetsEveryLaterQuorum(t *testing.T) {
	for _, votes := range [][]int{{1, 1, 1, 1, 1}, {1, 1, 1, 1, 0}, {2, 1, 1, 1, 1, 1}, {1, 1, 1, 1, 1, 1}, {1, 1, 1, 1, 1, 1, 1}, {1, 1, 1, 1, 1, 1, 0}, {1, 1, 1, 1, 1, 0}} {
		var table Table
		combinationCount := 1
		for index, memberVotes := range votes {
			table.Members = append(table.Members, Member{Node: NodeID(index + 1), Votes: memberVotes})
			combinationCount *= partCount
		}
		table.WriteThreshold = table.SumVotes()/2 + 1
		table.ReadThreshold = table.WriteThreshold
		voters, checkedCount := NewVoters(table), 0
		for combination := range combinationCount {
			commit := buildCommitReplies(len(votes), combination)
			flushed := commit
			flushed.Observed, flushed.Volatile = 0, 0
			// The plain rules ignore how a member without a flush has replied, so one combination stands for the others.
			if !voters.HasQuorum(Write, commit) || commit != flushed && voters.HasQuorum(Write, flushed) {
				continue
			}
			checkedCount++
			if later, ok := findLaterQuorum(&voters, commit); ok {
				t.Errorf("votes %v: the commit %+v is unknown to the quorum %+v", votes, commit, later)
				break
			}
		}
		t.Logf("votes %v: %d commits", votes, checkedCount)
	}
}

func TestRebootCommitsBesideTwoFaultyVoters(t *testing.T) {
	voters := buildEqualVoters(5)
	for name, testCase := range map[string]struct {
		replies        Replies
		expectedQuorum bool
	}{
		"two observed":                   {Replies{Recovering: 0b1, Observed: 0b11000, HasScopedTrust: true}, true},
		"power loss, two observed":       {Replies{Recovering: 0b111, Observed: 0b11000, HasScopedTrust: true}, true},
		"two observed, before version 5": {Replies{Recovering: 0b1, Observed: 0b11000}, false},
		"observed and dead":              {Replies{Recovering: 0b1, Observed: 0b1000, HasScopedTrust: true}, false},
		"volatile and dead":              {Replies{Recovering: 0b1, Volatile: 0b1000}, true},
		"two reboots, volatile and dead": {Replies{Recovering: 0b11, Volatile: 0b1000}, false},
	} {
		testCase.replies.Accepted, testCase.replies.Silent = 0b111, 0b11000
		if hasQuorum := voters.HasQuorum(Write, testCase.replies); hasQuorum != testCase.expectedQuorum {
			t.Errorf("%s: HasQuorum is %t, expected %t", name, hasQuorum, testCase.expectedQuorum)
		}
	}
}

// Members 1 and 2 may be clones, whose originals an earlier release lets serve with the observed member 3.
func TestObservationInReducedTableNeedsVersion6(t *testing.T) {
	voters := NewVoters(Table{Members: []Member{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 0}}, ReadThreshold: 3, WriteThreshold: 3})
	for _, isVersion6 := range []bool{false, true} {
		replies := Replies{Accepted: 0b10111, Recovering: 0b10111, Silent: 0b1000, Observed: 0b1000, HasScopedTrust: true, HasIntersectingRecoveries: isVersion6}
		if hasQuorum := voters.HasQuorum(Write, replies); hasQuorum != isVersion6 {
			t.Errorf("HasQuorum is %t, expected %t", hasQuorum, isVersion6)
		}
	}
}
