package quorum

import (
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
)

func drawTable(random *rand.Rand) Table {
	for {
		var table Table
		for _, node := range random.Perm(9)[:1+random.IntN(7)] {
			table.Members = append(table.Members, Member{NodeID(node + 1), random.IntN(4)})
		}
		total := table.SumVotes()
		table.ReadThreshold, table.WriteThreshold = 1+random.IntN(total+1), 1+random.IntN(total+1)
		if table.Validate() == nil {
			return table
		}
	}
}

type memberState struct {
	accepted, silent bool
	isVouchedFor     bool
	flags            Flags
}

// hasQuorumNaively restates the four rules one member at a time.
func hasQuorumNaively(table Table, kind Kind, states map[NodeID]memberState) bool {
	threshold := table.GetEffectiveReadThreshold()
	if kind == Write {
		threshold = table.WriteThreshold
	}
	normalVotes, lostVotes, trustedVotes, missingVotes, oldVotes := 0, 0, 0, 0, 0
	vouchedVotes := 0
	var unverifiedVotes []int
	allAccepted, allButSilentAccepted := true, true
	for _, member := range table.Members {
		state := states[member.Node]
		if state.accepted && state.flags&(Recovering|Lost|Verified) == Recovering {
			unverifiedVotes = append(unverifiedVotes, member.Votes)
		}
		if state.accepted && state.isVouchedFor && state.flags&(Lost|Waiting) == 0 {
			vouchedVotes += member.Votes
		}
		switch {
		case member.Votes == 0:
		case !state.accepted:
			allAccepted, allButSilentAccepted = false, allButSilentAccepted && state.silent
			missingVotes += member.Votes
		case state.flags == 0:
			normalVotes, trustedVotes = normalVotes+member.Votes, trustedVotes+member.Votes
		case state.flags&^Verified == Recovering:
			trustedVotes += member.Votes
		case state.flags&Lost != 0:
			lostVotes += member.Votes
		}
	}
	slices.Sort(unverifiedVotes)
	slices.Reverse(unverifiedVotes)
	for index, votes := range unverifiedVotes {
		if index == 0 || 2*(index+1) < len(table.Members) {
			oldVotes += votes
		}
	}
	doubtfulVotes := oldVotes + missingVotes + lostVotes
	tieBreaker := states[table.Members[max(slices.IndexFunc(table.Members, func(member Member) bool { return member.Votes == 0 }), 0)].Node]
	breaksTie := tieBreaker.accepted && tieBreaker.flags&Lost == 0 && tieBreaker.flags&(Recovering|Verified) != Recovering
	hasMajority := oldVotes == 0 || 2*doubtfulVotes < table.SumVotes() || 2*doubtfulVotes == table.SumVotes() && breaksTie
	return normalVotes >= threshold || allAccepted && lostVotes < table.WriteThreshold ||
		allButSilentAccepted && vouchedVotes >= threshold ||
		allButSilentAccepted && trustedVotes >= threshold && hasMajority && doubtfulVotes < table.WriteThreshold && (kind == Read || doubtfulVotes < table.ReadThreshold)
}

func TestHasQuorumMatchesNaiveVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	allFlags := []Flags{0, 0, Recovering, Recovering | Lost, Recovering | Waiting, Recovering | Lost | Waiting,
		Recovering | Verified, Recovering | Verified | Lost, Recovering | Verified | Waiting}
	outcomeCounts := map[bool]int{}
	for range 50_000 {
		tables := []Table{drawTable(random), drawTable(random)}[:1+random.IntN(2)]
		voters, kind := NewVoters(tables...), Kind(random.IntN(2))
		var replies Replies
		states := map[NodeID]memberState{}
		for index, node := range voters.Nodes {
			state := memberState{random.IntN(5) > 0, random.IntN(2) > 0, random.IntN(3) == 0, allFlags[random.IntN(len(allFlags))]}
			if state.isVouchedFor {
				replies.Trusted = replies.Trusted.With(index)
			}
			if states[node] = state; state.accepted {
				replies.Add(index, state.flags)
			} else if state.silent {
				replies.Silent = replies.Silent.With(index)
			}
		}
		expected := !slices.ContainsFunc(tables, func(table Table) bool { return !hasQuorumNaively(table, kind, states) })
		if actual := voters.HasQuorum(kind, replies); actual != expected {
			t.Fatalf("HasQuorum(%v) = %v for tables %v and states %v", kind, actual, tables, states)
		}
		outcomeCounts[expected]++
	}
	if min(outcomeCounts[true], outcomeCounts[false]) < 5000 {
		t.Fatalf("the cases are one-sided: %v", outcomeCounts)
	}
}

func TestEveryQuorumIntersectsEveryWriteQuorum(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		table := drawTable(random)
		voters := NewVoters(table)
		for set := range Set(1) << len(voters.Nodes) {
			if voters.ReachesThreshold(Write, set) && (voters.ReachesThreshold(Read, ^set) || voters.ReachesThreshold(Write, ^set)) {
				t.Fatalf("table %v has a quorum that is disjoint from the write quorum %b", table, set)
			}
		}
	}
}

func TestNoMinorityIsOnlyAReadQuorum(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for range 2000 {
		table := drawTable(random)
		voters := NewVoters(table)
		for set := range Set(1) << len(voters.Nodes) {
			isMinority := 2*bits.OnesCount32(uint32(set)) < len(table.Members)
			isReadQuorum := voters.ReachesThreshold(Read, set)
			isWriteQuorum := voters.ReachesThreshold(Write, set)
			if isMinority && isReadQuorum && !isWriteQuorum {
				t.Fatalf("the minority %b is a read quorum of table %v", set, table)
			}
			if isWriteQuorum && !isReadQuorum && table.ReadThreshold <= table.WriteThreshold {
				t.Fatalf("the write quorum %b is no read quorum of table %v", set, table)
			}
		}
	}
}

// With rule C in use, every write quorum has a member that replied, has not lost state, and is not the one old disk.
func TestQuorumWithSilentMembersSurvivesAnyOneOldDisk(t *testing.T) {
	random, quorumCount := rand.New(rand.NewPCG(4, 4)), 0
	for range 40_000 {
		voters, kind := NewVoters(drawTable(random)), Kind(random.IntN(2))
		replies := Replies{Silent: ^Set(0)}
		for index := range voters.Nodes {
			if random.IntN(4) > 0 {
				replies.Add(index, []Flags{0, Recovering, Recovering, Recovering | Verified, Recovering | Lost}[random.IntN(5)])
			}
		}
		if voters.WithVotes()&^replies.Accepted == 0 || !voters.HasQuorum(kind, replies) {
			continue
		}
		quorumCount++
		for index := range voters.Nodes {
			oldDisk := Set(0).With(index) & replies.Recovering &^ replies.Verified
			if voters.ReachesThreshold(Write, ^replies.Accepted|replies.Lost|oldDisk) {
				t.Fatalf("replies %+v are a quorum of %+v, which misses a write if member %d has an old disk", replies, voters, index)
			}
		}
	}
	if quorumCount < 1000 {
		t.Fatalf("only %d cases were quorums", quorumCount)
	}
}

func TestValidateNamesTheRule(t *testing.T) {
	members := []Member{{1, 1}, {2, 1}, {3, 1}, {4, 1}}
	for expected, table := range map[string]Table{
		"R + W must exceed T": {Members: members, ReadThreshold: 1, WriteThreshold: 3},
		"2W must exceed T":    {Members: members, ReadThreshold: 3, WriteThreshold: 2},
		"between 1 and":       {Members: members, ReadThreshold: 1, WriteThreshold: 5},
		"duplicate":           {Members: []Member{{1, 1}, {1, 1}}, ReadThreshold: 2, WriteThreshold: 2},
		"-1 votes":            {Members: []Member{{1, -1}}, ReadThreshold: 1, WriteThreshold: 1},
		"0 members":           {},
	} {
		if err := table.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate(%v) = %v, expected %q", table, err, expected)
		}
	}
}

func TestTableEncodingRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 200 {
		table := drawTable(random)
		encoded := table.AppendTo(nil)
		reader := codec.NewReader(encoded)
		if decoded := ReadTable(&reader); reader.Finish() != nil || !reflect.DeepEqual(decoded, table) {
			t.Fatalf("decoded %v, expected %v", decoded, table)
		}
		reader = codec.NewReader(encoded[:len(encoded)-1])
		if ReadTable(&reader); reader.Err() == nil {
			t.Fatalf("the truncated encoding of %v was accepted", table)
		}
	}
}
