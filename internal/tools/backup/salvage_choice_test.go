package backup

import (
	"fmt"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

func TestSalvageChoosesReplicaWithEveryAcknowledgedWrite(t *testing.T) {
	type state struct {
		term, last, applied  uint64
		isRecovering, isLost bool
	}
	follower, restarted, copied := state{term: 2, last: 9, applied: 7}, state{2, 9, 7, true, false}, state{2, 9, 7, true, true}
	legacy := state{applied: 7}
	for name, test := range map[string]struct {
		replicas []state // n1 first; the others are absent
		expected string
	}{
		"all current":             {[]state{{term: 2, last: 10, applied: 9}, follower, follower, follower, follower}, "n1n2n3n4n5 9 true"},
		"leader absent":           {[]state{follower, follower, {term: 2, last: 8, applied: 8}}, "n1n2 9 true"},
		"deposed leader":          {[]state{{term: 1, last: 20, applied: 7}, follower, follower}, "n2n3 9 true"},
		"write quorum absent":     {[]state{follower, follower}, "n1n2 9 false"},
		"all restarted":           {[]state{restarted, restarted, restarted, restarted, restarted}, "n1n2n3n4n5 9 true"},
		"restarted beside gaps":   {[]state{follower, follower, restarted}, "n1n2n3 9 false"},
		"write quorum copied":     {[]state{follower, follower, copied, copied, copied}, "n1n2n3n4n5 9 false"},
		"old nodes":               {[]state{legacy, {applied: 9}, legacy, legacy, legacy}, "n2 9 true"},
		"old nodes, one absent":   {[]state{legacy, legacy, legacy, {applied: 8}}, "n4 8 false"},
		"old node has restarted":  {[]state{follower, follower, follower, follower, {applied: 8, isRecovering: true}}, "n1n2n3n4 9 true"},
		"copies and an old node":  {[]state{copied, copied, copied, copied, {0, 0, 8, true, true}}, "n1n2n3n4 9 false"},
		"one empty log":           {[]state{restarted, restarted, restarted, restarted, {isRecovering: true, isLost: true}}, "n1n2n3n4 9 false"},
		"one log among old nodes": {[]state{legacy, legacy, legacy, {applied: 8}, restarted}, "n5 9 false"},
		"old node is ahead":       {[]state{legacy, legacy, {applied: 10}, restarted, restarted}, "n3 10 false"},
		"deposed among old nodes": {[]state{{term: 1, last: 20, applied: 7}, legacy, legacy, {applied: 8}}, "n4 8 false"},
	} {
		var members []*wqkvv1.Member
		for index := range 5 {
			members = append(members, &wqkvv1.Member{Node: fmt.Sprint("n", index+1), Votes: 1})
		}
		var replicas []reportedReplica
		for index, replica := range test.replicas {
			replicas = append(replicas, reportedReplica{&wqkvv1.ShardStatus{
				Members: members, ReadThreshold: 3, WriteThreshold: 3, Recovering: replica.isRecovering, LostState: replica.isLost,
				Term: 2, LastTerm: replica.term, LastIndex: replica.last, AppliedIndex: replica.applied,
			}, &placement.Node{Name: members[index].Node}})
		}
		var names strings.Builder
		choice := chooseReplica(replicas)
		for _, node := range choice.nodes {
			names.WriteString(node.Name)
		}
		if actual := fmt.Sprintf("%s %d %t", &names, choice.index, choice.isComplete); actual != test.expected {
			t.Errorf("%s: the nodes, index and completeness are %q, expected %q", name, actual, test.expected)
		}
	}
}

// Two replaced processes that resume may have the table that protocol version 4 chose beside a slow member.
func TestSalvageOfMinorityWithStoredReadThresholdIsIncomplete(t *testing.T) {
	members := []*wqkvv1.Member{{Node: "n1", Votes: 1}, {Node: "n2", Votes: 1}, {Node: "n3", Votes: 1}, {Node: "n4", Votes: 1}, {Node: "n5"}}
	var replicas []reportedReplica
	for index, member := range members[:3] {
		replicas = append(replicas, reportedReplica{&wqkvv1.ShardStatus{
			Members: members, ReadThreshold: 2, WriteThreshold: 3, Term: 2, LastTerm: 2, LastIndex: 9, AppliedIndex: 9,
		}, &placement.Node{Name: member.Node}})
		if actual, expected := chooseReplica(replicas).isComplete, index == 2; actual != expected {
			t.Errorf("with %d replicas, isComplete is %t, expected %t", len(replicas), actual, expected)
		}
	}
}

// n1 and n2 have a map from before the name n3 was reused, so their table calls the removed node n3 too.
// The successor has lost state until it has caught up, and from then on its log is ahead of every table with the removed node.
func TestSalvageDoesNotCountSuccessorForRemovedNamesake(t *testing.T) {
	buildMembers := func(names ...string) (members []*wqkvv1.Member) {
		for _, name := range names {
			members = append(members, &wqkvv1.Member{Node: name, Votes: 1})
		}
		return members
	}
	oldMembers, newMembers := buildMembers("n1", "n2", "n3", "n4", "n5"), buildMembers("n3", "n4", "n5", "n6", "n7")
	for name, successor := range map[string]*wqkvv1.ShardStatus{
		"empty":       {Recovering: true, LostState: true},
		"catching up": {Recovering: true, LostState: true, Members: oldMembers, Term: 2, LastTerm: 2, LastIndex: 5, AppliedIndex: 5},
		"caught up":   {Members: newMembers, Term: 2, LastTerm: 2, LastIndex: 20, AppliedIndex: 20},
	} {
		successor.ReadThreshold = 3
		successor.WriteThreshold = 3
		replicas := []reportedReplica{{successor, &placement.Node{Name: "n3"}}}
		for _, member := range oldMembers[:2] {
			replicas = append(replicas, reportedReplica{&wqkvv1.ShardStatus{
				Members: oldMembers, ReadThreshold: 3, WriteThreshold: 3, Term: 2, LastTerm: 2, LastIndex: 9, AppliedIndex: 9,
			}, &placement.Node{Name: member.Node}})
		}
		if chooseReplica(replicas).isComplete {
			t.Errorf("beside a successor that is %s, isComplete is true, expected false", name)
		}
	}
}
