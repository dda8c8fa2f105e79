package kvtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/outcome"
)

// twinStores applies one log to a store that archives its outcomes and to one that never freezes.
type twinStores struct {
	t                   *testing.T
	random              *rand.Rand
	archived, reference *Cluster
	writes              []command.Command
	// checked are the writes that wait between their check and their entry.
	checked []checkedRequest
	// archiveEntries are all that were built. Any may be applied late or again.
	archiveEntries []command.Command
	// view was opened when the store had viewDigest.
	view       *kv.View
	viewDigest uint64
	counts     map[string]int
}

type checkedRequest struct {
	request command.Command
	check   command.Check
}

func newTwinStores(t *testing.T, seed uint64, counts map[string]int) *twinStores {
	s := &twinStores{t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts}
	s.archived = NewLegacyCluster(t, 1, nil)
	s.reference = NewLegacyCluster(t, 1, nil)
	if seed%3 > 0 {
		s.setSecret()
	}
	if seed%3 > 1 {
		s.applyToBoth(BuildSetVersion())
	}
	for _, key := range []string{"a", "b"} {
		put := command.Command{Kind: command.Put, Key: []byte(key), Value: []byte("300"), Condition: command.Condition{Overwrite: true}}
		s.applyToBoth(WithKey("open", put))
	}
	return s
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *twinStores) getShard() *Shard { return s.archived.Shards[0] }

func (s *twinStores) getTimeMs() int64 { return StartMs + s.archived.ClockMs }

func (s *twinStores) setSecret() { s.applyToBoth(buildSecretRange(0, 1, 7).BuildCommand()) }

func (s *twinStores) applyToBoth(request command.Command) command.Result {
	return s.applyChecked(checkedRequest{request, s.getShard().CheckWrite(request)})
}

func (s *twinStores) applyChecked(entry checkedRequest) command.Result {
	request := entry.request
	request.ShardCount = 1
	reference := s.reference.Shards[0]
	if request.NeedsCheck() && entry.check.LastTail < s.getShard().GetOutcomes().GetCatalog().GetLastTail() {
		digest := s.getShard().ComputeDigest()
		result := s.getShard().ExecuteChecked(request, entry.check)
		if result.Refusal != command.RefusalStaleCheck || s.getShard().ComputeDigest() != digest {
			s.t.Fatalf("a %v with a stale check gave %+v, expected a refusal without effect", request.Kind, result)
		}
		s.counts["stale checks"]++
		return result
	}
	s.compareQueries(request, entry.check)
	reference.Index = s.getShard().Index // the entries of the archive use up versions
	actual := s.getShard().ExecuteChecked(request, entry.check)
	expected := reference.Execute(request)
	if !slices.Equal(actual.AppendTo(nil), expected.AppendTo(nil)) {
		s.t.Fatalf("%v at index %d gave %+v, expected %+v", request.Kind, reference.Index, actual, expected)
	}
	for range entry.check.IterateRecords {
		s.counts["carried records"]++
	}
	return actual
}

// compareQueries asks what a leader asks before it proposes request.
func (s *twinStores) compareQueries(request command.Command, check command.Check) {
	answer := func(shard *Shard, check command.Check) [2]bool {
		if request.Kind.NamesEarlierWrite() {
			return [2]bool{shard.WouldCancel(&request, check)}
		}
		isClosed := request.Transfer.HoldTimeoutMs > 0 && shard.GetPayments().AnswerClosedHold(&request, check, new(command.Result))
		return [2]bool{shard.GetOutcomes().HasRecord(&request, check), isClosed}
	}
	if request.Kind.IsWrite() && answer(s.getShard(), check) != answer(s.reference.Shards[0], command.Check{}) {
		s.t.Fatalf("the leader's queries for a %v give %v, expected otherwise", request.Kind, answer(s.getShard(), check))
	}
}

func (s *twinStores) drawWrite() command.Command {
	amount := 1 + s.random.Int64N(40)
	write := pickElement(s.random,
		BuildAdd("a", amount), BuildAdd("b", -amount),
		command.Command{Kind: command.Put, Key: []byte("c"), Value: []byte("1")},
		BuildTransfer("b", pickElement(s.random, "a", "missing"), amount, 0),
		BuildTransfer("a", pickElement(s.random, "b", "b", "missing"), amount, RetentionMs/2),
		BuildTransfer("a", "b", amount, 100*RetentionMs),
	)
	if s.random.IntN(3) == 0 {
		write.RequestID = command.BuildRequestID(s.getTimeMs(), 0, uint64(len(s.writes)))
		return write
	}
	if s.getShard().GetVersion() >= protocol.Version5 && s.random.IntN(2) == 0 {
		write.FirstSentMs = s.getTimeMs()
	}
	return WithKey(fmt.Sprint(len(s.writes)), write)
}

// drawRequest returns a new write, or a request that names an earlier one.
func (s *twinStores) drawRequest() command.Command {
	if len(s.writes) == 0 || s.random.IntN(4) == 0 {
		s.writes = append(s.writes, s.drawWrite())
		return s.writes[len(s.writes)-1]
	}
	write := s.writes[max(s.random.IntN(len(s.writes)), s.random.IntN(len(s.writes)))]
	derived := DeriveCommand(pickElement(s.random, command.Resolve, command.Capture, command.Capture, command.Void), write, s.random.Int64N(2))
	derived.FirstSentMs = write.FirstSentMs
	reused := write
	reused.Add.Delta++
	reused.Transfer.Amount++
	request := pickElement(s.random, write, write, derived, derived, derived, reused)
	if s.getShard().GetVersion() >= protocol.Version5 && request.Kind != command.Resolve && s.random.IntN(5) == 0 {
		return request.BuildResolve()
	}
	return request
}

func (s *twinStores) sendRequest() {
	request := s.drawRequest()
	s.checked = append(s.checked, checkedRequest{request, s.getShard().CheckWrite(request)})
	for len(s.checked) > 0 && s.random.IntN(3) > 0 {
		index := s.random.IntN(len(s.checked))
		s.applyChecked(s.checked[index])
		s.checked = slices.Delete(s.checked, index, index+1)
	}
}

func (s *twinStores) deliverTransfers() {
	for _, sent := range s.archived.ListTransfers() {
		answer := s.applyToBoth(s.archived.BuildCredit(sent))
		delivery := command.Delivery{Peer: sent.Destination, Sequence: sent.Sequence, Reason: answer.Reason, IsUnanswered: s.random.IntN(2) == 0}
		if answer.Status == command.StatusOK {
			s.applyToBoth(command.Command{Kind: command.Settle, Value: command.AppendSettlement(nil, delivery)})
		} else {
			s.applyToBoth(command.RefundArguments{Delivery: delivery}.BuildCommand(sent.From))
		}
	}
}

// passTime expires holds and request IDs. Only the earlier protocol versions also expire retained outcomes.
func (s *twinStores) passTime() {
	s.archived.ClockMs += s.random.Int64N(RetentionMs / 3)
	advance := command.AdvanceArguments{ClockMs: s.archived.ClockMs, RetentionMs: RetentionMs, UnixMs: s.getTimeMs()}
	if s.getShard().GetVersion() >= protocol.Version5 {
		advance.RetentionMs = outcome.UnlimitedRetentionMs
	}
	s.applyToBoth(advance.BuildCommand())
	s.applyToBoth(command.ExpireArguments{HorizonMs: s.getTimeMs() - RetentionMs/2, KeepsGaps: true}.BuildCommand())
	for _, release := range s.getShard().GetPayments().ListReleases(10) {
		s.applyToBoth(release)
	}
}

func (s *twinStores) stepArchive() {
	shard := s.getShard()
	status := shard.GetOutcomes().GetArchiveStatus()
	extent, needsMerge := archive.MergePolicy{MaxYoungFilterBytes: 2000, TierRunCount: 4, FileBytes: 600}.PlanMerge(&status.Catalog)
	switch {
	case s.random.IntN(4) == 0 && len(s.archiveEntries) > 0:
		shard.Execute(pickElement(s.random, s.archiveEntries...))
		return
	case needsMerge && s.random.IntN(2) == 0:
		s.archiveEntries = append(s.archiveEntries, shard.BuildMergedFile(extent))
		s.counts["merges"]++
	case status.Frozen != nil:
		s.archiveEntries = append(s.archiveEntries, shard.BuildTailFile())
	default:
		freeze := command.FreezeArguments{Tail: status.Catalog.GetLastTail() + 1, UnixMs: s.getTimeMs()}
		s.archiveEntries = append(s.archiveEntries, freeze.BuildCommand())
	}
	if s.random.IntN(5) > 0 {
		shard.Execute(s.archiveEntries[len(s.archiveEntries)-1])
	}
}

// replaceView checks that the entries since the last call have not changed the view, and opens another.
func (s *twinStores) replaceView() {
	if s.view != nil {
		if s.view.Digest() != s.viewDigest {
			s.t.Fatal("a view has changed with its store")
		}
		s.view.Release()
	}
	s.view = s.getShard().OpenView()
	s.viewDigest = s.view.Digest()
}

func (s *twinStores) runStep() {
	switch choice := s.random.IntN(100); {
	case choice < 60:
		s.sendRequest()
	case choice < 80:
		s.stepArchive()
	case choice < 85:
		s.deliverTransfers()
	case choice < 90:
		s.passTime()
	case choice < 94:
		s.archived.ReloadShard(0)
	case choice < 98:
		s.replaceView()
	case choice < 99:
		s.setSecret()
	default:
		s.applyToBoth(command.SetVersionArguments{Version: protocol.Version5, UnixMs: s.getTimeMs()}.BuildCommand())
	}
}

func TestArchivedStoreAnswersAsOneThatNeverFreezes(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newTwinStores(t, seed, counts)
			for range 600 {
				s.runStep()
			}
			for _, write := range s.writes {
				s.applyToBoth(write)
				s.applyToBoth(DeriveCommand(command.Void, write, 0))
			}
		})
	}
	t.Log(counts)
	for _, name := range []string{"stale checks", "carried records", "merges"} {
		if counts[name] < 100 {
			t.Errorf("the runs had %d %s, expected at least 100", counts[name], name)
		}
	}
}
