package harness

import (
	"slices"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/devcluster"
)

func TestOnlyACurrentTableExemptsItsShard(t *testing.T) {
	buildMembers := func(names string) (members []*wqkvv1.Member) {
		for _, name := range names {
			members = append(members, &wqkvv1.Member{Node: string(name), Votes: 1})
		}
		return members
	}
	blocked, unblocked := buildMembers("abcd"), buildMembers("abcde")
	replicas := []*wqkvv1.ShardStatus{
		{Shard: 0, Epoch: 1, Members: blocked, WriteThreshold: 3},
		{Shard: 1, Epoch: 1, Members: blocked, WriteThreshold: 3},
		{Shard: 2, Epoch: 1, Members: blocked, WriteThreshold: 3},
		{Shard: 2, Epoch: 2, Members: unblocked, WriteThreshold: 3},
		{Shard: 3, Epoch: 2, Members: unblocked, WriteThreshold: 3, PreviousMembers: blocked, PreviousWriteThreshold: 3},
	}
	round := &faultRound{victims: []devcluster.Node{{ID: "a"}, {ID: "b"}}}
	if actual := round.findBlockedShards(replicas); !slices.Equal(actual, []quorum.ShardID{1, 3}) {
		t.Errorf("blocked shards are %v, expected 1 and 3", actual)
	}
}
