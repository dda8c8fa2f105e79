package shard

import (
	"fmt"
	"slices"
	"strings"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

func (s *Shard) describeWriteShortfall() string {
	return s.describeShortfall(s.replica.GetWriteShortfall())
}

// describeShortfall returns the message of a refusal, with the command that an operator can end it with.
func (s *Shard) describeShortfall(shortfall *replica.Shortfall) string {
	operation := [...]string{quorum.Read: "read", quorum.Write: "write"}[shortfall.Kind]
	message := fmt.Sprintf("shard %d has no %s quorum: reached %d votes, needed %d", s.GetShard(), operation, shortfall.ReachedVotes, shortfall.NeededVotes)
	if len(shortfall.AwaitedVoters) > 0 {
		message += fmt.Sprintf(", but restarted replicas cannot show that their disks are current, so it waits for %s;"+
			" if no disk was rolled back and the original of any cloned machine is off, `wqkv recover trust-disks --rebooted` ends the wait", s.joinNames(shortfall.AwaitedVoters))
	} else if shortfall.ReachedVotes >= shortfall.NeededVotes {
		message += ", but an election, a recovery or a flush has not finished"
	}
	if shortfall.LostState {
		message += "; this replica has lost state (if all data directories were moved by copy, run `wqkv recover clear-lost-state --all`)"
	}
	return message
}

func (s *Shard) joinNames(nodes []quorum.NodeID) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = s.env.Host.GetName(node)
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}
