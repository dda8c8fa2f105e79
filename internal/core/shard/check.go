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
	earlier := command.PeekCheck(body)
	check, search := s.checkArchive(body, admitted.keyHash, earlier)
	if search != nil {
		write := queuedWrite{admitted, slices.Clone(body)}
		s.startSearch(admitted, search, func(result lookup.Result, deadline time.Duration) { s.finishSearch(write, result, deadline) })
		return nil, false
	}
	if check.LastTail == earlier.LastTail {
		return body, true
	}
	s.env.checkedBody = command.AppendChecked(s.env.checkedBody[:0], body, check)
	return s.env.checkedBody, true
}

// checkArchive extends earlier, a check of the encoded write, to a current one. If that needs a read, it returns a search.
func (s *Shard) checkArchive(body []byte, keyHash uint64, earlier command.Check) (command.Check, *lookup.Search) {
	outcomes := s.machine.getOutcomes()
	query := lookup.Query{Shard: s.GetShard(), Catalog: outcomes.GetCatalog(), Frozen: outcomes.GetFrozenTail(), Earlier: earlier}
	if earlier.LastTail >= query.GetLastTail() {
		return earlier, nil
	}
	var hashes [outcome.MaxCheckHashes]uint64
	query.Hashes = outcomes.AppendCheckHashes(hashes[:0], body, keyHash)
	return s.env.Lookups.Check(&query)
}

// startSearch refuses admitted, or calls finish once.
func (s *Shard) startSearch(admitted request, search *lookup.Search, finish func(result lookup.Result, deadline time.Duration)) {
	deadline := admitted.receivedAt + replica.RoundTimeout + 4*s.replica.GetLatency(quorum.Write)
	if !s.env.Lookups.StartSearch(search, deadline, func(result lookup.Result) { finish(result, deadline) }) {
		s.env.Refusals++
		s.fail(admitted, command.StatusExhausted, command.RefusalOverload, "the node is overloaded: too many requests wait for reads of the archive")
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
	default:
		s.failSearch(write.request, result)
	}
}

// failSearch answers a request whose search has left a file unread.
func (s *Shard) failSearch(admitted request, result lookup.Result) {
	file := result.UnreadFile
	if result.IsUnreadable {
		const format = "no reachable replica of shard %d can read the archive file %s, which may have this write's first outcome, so this " +
			"attempt had no effect. Start the replicas that are down; if none has a good copy, run `wqkv recover drop-file %[2]s`"
		s.fail(admitted, command.StatusUnavailable, command.RefusalArchiveUnreadable, fmt.Sprintf(format, s.GetShard(), file.Name))
	} else {
		const format = "no replica of shard %d has read the archive file %s in time, so this attempt had no effect: check the replicas' disks"
		s.fail(admitted, command.StatusUnavailable, command.RefusalArchiveTimeout, fmt.Sprintf(format, s.GetShard(), file.Name))
	}
}

// queueRecheck follows the refusal of a proposal for its stale check or its missing votes. The same Flush routes the write again.
func (s *Shard) queueRecheck(refused request, payload []byte) {
	s.env.Lookups.CountRecheck()
	s.queuedWrites = append(s.queuedWrites, queuedWrite{refused, slices.Clone(payload)})
}
