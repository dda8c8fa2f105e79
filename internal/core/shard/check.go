package shard

// Old outcomes are in the archive's files, which apply never reads. So the leader attaches to each write that can have
// one the records that the files have for its identity. A write that needs a read for that waits outside every queue
// of the shard, and others pass it. Like a queued write, it is in no log, and may be refused.
//
// Invariant: routeWrite gets a leader's write only with a check that is current in the applied state. An unapplied
// AddFile can still make it stale. Apply then refuses the entry without effect, and the write starts again.

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// checkWrite returns body with a current check, which is valid until the next call. If isReady is false, it has
// answered the write, or will submit it again after a search.
func (s *Shard) checkWrite(admitted request, body []byte) (checked []byte, isReady bool) {
	if !s.IsLeader() || !command.NeedsCheck(body) {
		return body, true
	}
	outcomes := s.machine.getOutcomes()
	query := lookup.Query{Shard: s.GetShard(), Catalog: outcomes.GetCatalog(), Frozen: outcomes.GetFrozenTail(), Earlier: command.PeekCheck(body)}
	if query.Earlier.LastTail >= query.GetLastTail() {
		return body, true
	}
	var hashes [outcome.MaxCheckHashes]uint64
	query.Hashes = outcomes.AppendCheckHashes(hashes[:0], body, admitted.keyHash)
	check, search := s.env.Lookups.Check(&query)
	if search != nil {
		s.startSearch(queuedWrite{admitted, slices.Clone(body)}, search)
		return nil, false
	}
	s.env.checkedBody = command.AppendChecked(s.env.checkedBody[:0], body, check)
	return s.env.checkedBody, true
}

func (s *Shard) startSearch(write queuedWrite, search *lookup.Search) {
	deadline := write.receivedAt + replica.RoundTimeout + 4*s.replica.GetLatency(quorum.Write)
	if !s.env.Lookups.StartSearch(search, deadline, func(result lookup.Result) { s.finishSearch(write, result, deadline) }) {
		s.env.Refusals++
		s.fail(write.request, command.StatusExhausted, command.RefusalOverload, "the node is overloaded: too many writes wait for reads of the archive")
	}
}

func (s *Shard) finishSearch(write queuedWrite, result lookup.Result, deadline time.Duration) {
	switch file := result.UnreadFile; {
	case !s.IsLeader():
		s.submitWrite(write.request, write.body)
	case file == nil:
		// The write has been in no queue, so it must not pass a turn that began meanwhile, or time out for its reads.
		// After a stale result it searches again, within the same deadline.
		if s.machine.getOutcomes().IsCheckCurrent(result.Check) {
			write.receivedAt = s.env.Now
		}
		s.submitWrite(write.request, command.AppendChecked(nil, write.body, result.Check))
	// The members delete a file once a merge has replaced it, which a new leader may not have applied yet.
	case s.env.Now < deadline && (!s.machine.getOutcomes().GetCatalog().HasFile(file) || !s.HasCommittedInTerm()):
		s.submitWrite(write.request, write.body)
	case result.IsUnreadable:
		const format = "no reachable replica of shard %d can read the archive file %s, which may have this write's first outcome, so this " +
			"attempt had no effect. Start the replicas that are down; if none has a good copy, run `wqkv recover drop-file %[2]s`"
		s.fail(write.request, command.StatusUnavailable, command.RefusalArchiveUnreadable, fmt.Sprintf(format, s.GetShard(), file.Name))
	default:
		const format = "no replica of shard %d has read the archive file %s in time, so this attempt had no effect: check the replicas' disks"
		s.fail(write.request, command.StatusUnavailable, command.RefusalArchiveTimeout, fmt.Sprintf(format, s.GetShard(), file.Name))
	}
}

// queueRecheck follows the refusal of a proposal for its stale check. The same Flush routes the write again.
func (s *Shard) queueRecheck(refused request, payload []byte) {
	s.env.Lookups.CountRecheck()
	s.queuedWrites = append(s.queuedWrites, queuedWrite{refused, slices.Clone(payload)})
}
