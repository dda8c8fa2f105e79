package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// checkCluster makes a file of every keyed write. Its balances start at 100.
type checkCluster struct{ *paymentCluster }

// archivedWrite is a write whose outcome is only in file.
type archivedWrite struct {
	command.Command
	first command.Result
	file  *archive.Descriptor
}

func disableFilters(options *engine.Options) { options.Archive.FilterBytes = 0 }

func startCheckCluster(t *testing.T, configure ...func(*engine.Options)) checkCluster {
	configure = append([]func(*engine.Options){freezeEachRecord}, configure...)
	return checkCluster{startPaymentClusterAt(t, protocol.Version5, configure...)}
}

func (c checkCluster) waitForEmptyTails() {
	c.T.Helper()
	c.Advance(21 * stepInterval) // a status is as of the last tick
	c.WaitUntil("every outcome is in a file", func() bool {
		_, view, err := c.nodes[1].engine.OpenView(sourceShard)
		if err != nil {
			c.T.Fatal(err)
		}
		defer view.Release()
		for range view.Outcomes.IterateTails {
			return false
		}
		return c.getStatus(1).Archive.TailBytes == 0
	})
}

// archiveWrite applies write through node 1, and waits until every connected member has its file.
func (c checkCluster) archiveWrite(write command.Command) archivedWrite {
	c.T.Helper()
	first := c.WaitForResult(c.submitByKey(1, write))
	if !first.Status.IsDefinite() {
		c.T.Fatalf("the %v has the result %+v, expected an outcome", write.Kind, first)
	}
	c.waitForEmptyTails()
	c.Advance(settleDelay)
	return archivedWrite{Command: write, first: first, file: c.listFiles(1)[0]}
}

func (c checkCluster) archiveIncrement(idempotencyKey string) archivedWrite {
	c.T.Helper()
	return c.archiveWrite(c.buildKeyedIncrement(idempotencyKey))
}

func (c checkCluster) expectFirstOutcome(resend *scripted.Request, write archivedWrite) {
	c.T.Helper()
	result := c.WaitForResult(resend)
	first := write.first
	if result.Status != first.Status || result.Reason != first.Reason || result.Version != first.Version || result.Balance != first.Balance {
		c.T.Fatalf("the resent %v has the result %+v, expected %+v", write.Kind, result, first)
	}
}

func (c checkCluster) resend(leader quorum.NodeID, writes ...archivedWrite) {
	c.T.Helper()
	for _, write := range writes {
		c.expectFirstOutcome(c.submitByKey(leader, write.Command), write)
	}
}

func (c checkCluster) expectRefusal(started *scripted.Request, status command.Status, expected command.Refusal) command.Result {
	c.T.Helper()
	result := c.ExpectStatus(started, status)
	if result.Refusal != expected {
		c.T.Fatalf("the refusal is %v with the message %q, expected %v", result.Refusal, result.Message, expected)
	}
	return result
}

func (c checkCluster) getLookups(id quorum.NodeID) lookup.Status {
	return c.nodes[id].engine.GetStatus().Lookups
}

func (c checkCluster) stallReads(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool { return job.Kind == filesync.JobRead }
	}
}

// stallOnlyStartedJobs lets the jobs that start from now on run.
func (c checkCluster) stallOnlyStartedJobs() {
	for _, id := range allNodes {
		started := slices.Clone(c.nodes[id].jobs)
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool { return slices.Contains(started, job) }
	}
}

func (c checkCluster) resumeReads() {
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = nil
	}
}

// stallRepairs lets the nodes fetch filters, and no whole file.
func (c checkCluster) stallRepairs(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].isFetchStalled = func(fetch *filesync.Fetch) bool { return !fetch.IsFilterOnly }
	}
}

// damageRecords flips a bit in every page of file but those of its filter.
func (c checkCluster) damageRecords(file *archive.Descriptor, ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].disk.EditFile(fmt.Sprintf("/data/archive/%d-%s", sourceShard, file.Name), func(data []byte) []byte {
			for offset := int64(20); offset < file.GetFilterOffset(); offset += 4096 {
				data[offset] ^= 1
			}
			return data
		})
	}
}

// startStalledSearch returns once every member has a stalled read for write.
func (c checkCluster) startStalledSearch(write command.Command) *scripted.Request {
	c.stallReads(allNodes...)
	started := c.submitByKey(1, write)
	c.WaitUntil("every peer is asked", func() bool { return c.getLookups(1).PeerChecks >= nodeCount-1 })
	c.Advance(3 * stepInterval)
	c.stallOnlyStartedJobs()
	return started
}

func TestEveryKindOfWriteFindsItsOutcomeInAFile(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*engine.Options){"filters": mergeFourFiles, "no filters": disableFilters} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCheckCluster(t, configure)
			increment := c.archiveIncrement("increment")
			keyedHold := c.buildHold("keyed", time.Hour)
			hold := keyedHold
			hold.Flags = 0
			hold.FirstSentMs = 0
			hold.RequestID = c.BuildPut("").RequestID
			writes := []archivedWrite{increment, c.archiveWrite(c.buildResolve("canceled", c.getUnixMs()))}
			for _, opened := range []command.Command{keyedHold, hold} {
				writes = append(writes, c.archiveWrite(opened), c.archiveWrite(deriveClosing(command.Void, opened)))
			}
			c.resend(1, writes...)
			c.expectFirstOutcome(c.submitByKey(1, c.buildResolve("increment", c.getUnixMs())), increment)
			c.expectReason(c.submitByKey(1, c.buildKeyedIncrement("canceled")), command.StatusRejected, command.ReasonCanceled)
			reused := increment.Command
			reused.Add.Delta++
			c.ExpectStatus(c.submitByKey(1, reused), command.StatusReused)
			c.expectBalances(1, "101", "100")
			if status := c.getLookups(1); status.DiskReads == 0 || status.PeerChecks+status.Rechecks+status.FailedChecks != 0 {
				t.Fatalf("the leader has %+v, expected only reads of its own disk", status)
			}
		})
	}
}

func TestEveryReplicaHasFiltersThatExcludeNewWrites(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, mergeFourFiles)
	for index := range 10 {
		c.archiveIncrement(fmt.Sprint(index))
	}
	c.stallReads(allNodes...)
	c.handOver(1, 3)
	c.ExpectStatus(c.submitByKey(3, c.buildKeyedIncrement("new")), command.StatusOK)
	for _, id := range []quorum.NodeID{1, 3} {
		if status := c.getLookups(id); status.Checks == 0 || status.Searches != 0 {
			t.Errorf("node %d has %+v, expected checks and no search", id, status)
		}
	}
}

func TestChecksReadTheDiskUntilTheFiltersHaveLoaded(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	var writes []archivedWrite
	for index := range 12 {
		writes = append(writes, c.archiveIncrement(fmt.Sprint(index)))
	}
	c.start(allNodes...)
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = func(*filesync.Fetch) bool { return true }
	}
	c.stallReads(allNodes...)
	leader := c.WaitForLeader(allNodes...)
	resend := c.submitByKey(leader, writes[0].Command)
	c.Advance(10 * stepInterval)
	if status := c.getLookups(leader); status.FilterBytes != 0 || status.PendingChecks != 1 {
		t.Fatalf("the leader has %+v, expected no filter and a pending check", status)
	}
	c.resumeReads()
	c.expectFirstOutcome(resend, writes[0])
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = nil
	}
	c.Advance(settleDelay)
	for _, id := range allNodes {
		if status := c.getLookups(id); status.FilterBytes == 0 || status.LoadingFilterBytes != 0 {
			t.Errorf("node %d has %+v, expected all filters", id, status)
		}
	}
}

func TestOtherWritesPassASearch(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	write := c.archiveIncrement("old")
	resend := c.startStalledSearch(write.Command)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("new")), command.StatusOK)
	if resend.IsAnswered {
		t.Fatalf("the resend has the result %+v without a read", resend.Result)
	}
	c.resumeReads()
	c.expectFirstOutcome(resend, write)
}

// The first attempt's search covers one file. Meanwhile a second attempt applies, and its outcome moves to a second file.
func TestSearchIsExtendedToAFileThatWasAddedMeanwhile(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, disableFilters)
	c.archiveIncrement("old")
	write := archivedWrite{Command: c.buildKeyedIncrement("new")}
	delayed := c.startStalledSearch(write.Command)
	write.first = c.ExpectStatus(c.submitByKey(1, write.Command), command.StatusOK)
	c.waitForEmptyTails()
	if delayed.IsAnswered {
		t.Fatalf("the first attempt has the result %+v before its read", delayed.Result)
	}
	c.resumeReads()
	c.expectFirstOutcome(delayed, write)
	if status := c.getLookups(1); status.Rechecks != 0 {
		t.Fatalf("the leader has %+v, expected no stale entry", status)
	}
}

func TestExtendedCheckKeepsTheRecordsOfEarlierFiles(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*engine.Options){"filters": freezeEachRecord, "no filters": disableFilters} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCheckCluster(t, configure)
			write := c.archiveIncrement("old")
			resend := c.startStalledSearch(write.Command)
			c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("new")), command.StatusOK)
			c.waitForEmptyTails()
			c.Advance(25 * stepInterval)
			if resend.IsAnswered {
				t.Fatalf("the resend has the result %+v before its read", resend.Result)
			}
			c.resumeReads()
			c.expectFirstOutcome(resend, write)
		})
	}
}

// One resend is proposed in every step, so some follow the AddFile in the log before that is applied.
func TestCheckCoversTheFrozenTail(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	write := archivedWrite{Command: c.buildKeyedIncrement("new")}
	write.first = c.ExpectStatus(c.submitByKey(1, write.Command), command.StatusOK)
	var resends []*scripted.Request
	for ; c.getCatalog(1).GetLastTail() == 0; c.Advance(stepInterval) {
		resends = append(resends, c.submitByKey(1, write.Command))
	}
	for _, resend := range resends {
		c.expectFirstOutcome(resend, write)
	}
	if status := c.getLookups(1); status.Rechecks != 0 {
		t.Fatalf("the leader has %+v, expected no stale entry", status)
	}
}

// Node 3 catches up on a write, a Freeze and an AddFile, and gets a resend in the iteration in which it is elected.
// It has applied none of them unless a tick came between, which the delays vary. It also lacks the file.
func TestNewLeaderChecksAgainAfterAnUnappliedAddFile(t *testing.T) {
	t.Parallel()
	var recheckCount uint64
	for delay := time.Duration(0); delay < 20*stepInterval; delay += 5 * stepInterval {
		c := startCheckCluster(t)
		c.stallRepairs(3)
		c.Partition(1, 2, 4, 5)
		write := archivedWrite{Command: c.buildKeyedIncrement("new")}
		write.first = c.ExpectStatus(c.submitByKey(1, write.Command), command.StatusOK)
		c.waitForEmptyTails()
		c.Advance(delay)
		c.Heal()
		c.nodes[1].engine.NoteConnectionReset(3)
		var votes []frame
		var inspector engine.FrameInspector
		c.intercept = func(sent frame) bool {
			isVote := sent.to == 3 && containsKind(inspector.DecodeMessages(sent.data), replica.VoteReply)
			if isVote {
				votes = append(votes, sent)
			}
			return isVote
		}
		c.WaitUntil("the handover has begun", func() bool { return c.nodes[1].engine.InspectReplica(sourceShard).HandOverTo(3) == nil })
		c.Submit(1, scripted.BuildGet())
		c.WaitUntil("node 3 has the votes", func() bool { return len(votes) >= 3 })
		for _, vote := range votes {
			if err := c.nodes[3].engine.ReceiveFrame(vote.from, vote.data); err != nil {
				t.Fatal(err)
			}
		}
		c.resend(3, write)
		c.expectBalances(3, "101", "100")
		recheckCount += c.getLookups(3).Rechecks
	}
	if recheckCount == 0 {
		t.Fatal("no schedule had a stale entry")
	}
}

func TestSearchOfAMergedAndDeletedFileStartsAgain(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, mergeFourFiles)
	write := c.archiveIncrement("old")
	c.archiveIncrement("second")
	c.archiveIncrement("third")
	c.stallReads(allNodes...)
	resend := c.submitByKey(1, write.Command)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("fourth")), command.StatusOK)
	c.WaitUntil("the files are merged", func() bool { return !c.getCatalog(1).HasFile(write.file) })
	for _, id := range allNodes {
		if err := c.nodes[id].getArchive().DeleteFile(archive.Key{Shard: sourceShard, Name: write.file.Name}); err != nil {
			t.Fatal(err)
		}
	}
	c.resumeReads()
	c.expectFirstOutcome(resend, write)
}

func TestLeaderWithoutFilesServes(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	writes := []archivedWrite{c.archiveIncrement("first"), c.archiveIncrement("second")}
	c.replaceDisk(3, memfs.New())
	c.stallRepairs(3)
	c.waitForRecovery(3)
	c.Advance(settleDelay)
	c.handOver(1, 3)
	c.ExpectStatus(c.submitByKey(3, c.buildKeyedIncrement("new")), command.StatusOK)
	if status := c.getLookups(3); status.Searches != 0 || c.hasFiles(3, []*archive.Descriptor{writes[0].file}) {
		t.Fatalf("the leader has %+v, expected the filters without the files", status)
	}
	c.resend(3, writes...)
	if status := c.getLookups(3); status.DiskReads != 0 {
		t.Fatalf("the leader has %+v, expected no read of files that it lacks", status)
	}
}

func TestCheckIsAssembledFromTheIntactCopies(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, disableFilters)
	writes := []archivedWrite{c.archiveIncrement("first"), c.archiveIncrement("second")}
	c.stallRepairs(allNodes...)
	c.damageRecords(writes[0].file, 1, 2, 3, 4)
	c.damageRecords(writes[1].file, 1, 2, 3, 5)
	c.resend(1, writes...)
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = nil
	}
	c.WaitUntil("the leader has repaired its copies", func() bool { return c.hasFiles(1, c.listFiles(1)) })
}

func TestUnreadableFileRefusesOnlyTheWritesThatItMayHave(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	lost := c.archiveIncrement("lost")
	intact := c.archiveIncrement("intact")
	c.damageRecords(lost.file, 1, 2, 3, 4)
	c.crash(5)
	c.Advance(settleDelay)
	for _, write := range []command.Command{lost.Command, c.buildResolve("lost", c.getUnixMs())} {
		result := c.expectRefusal(c.submitByKey(1, write), command.StatusUnavailable, command.RefusalArchiveUnreadable)
		if !strings.Contains(result.Message, "wqkv recover drop-file "+lost.file.Name.String()) {
			t.Fatalf("the message is %q, expected the file and the remedy", result.Message)
		}
	}
	c.resend(1, intact)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("new")), command.StatusOK)
	c.start(5)
	c.Advance(settleDelay)
	c.resend(1, lost)
	c.expectBalances(1, "103", "100")
}

func TestLeaderStopsWaitingForItsStalledDisk(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, disableFilters)
	write := c.archiveIncrement("old")
	measureResend := func() time.Duration {
		startedAt := c.Now
		c.resend(1, write)
		return c.Now - startedAt
	}
	const roundTrip = 2 * stepInterval
	healthy := measureResend()
	c.stallReads(1)
	first := measureResend()
	for range 10 {
		if later := measureResend(); first > healthy+4*roundTrip || later > healthy+roundTrip {
			t.Fatalf("the write took %v at the onset and then %v, and %v with a healthy disk", first, later, healthy)
		}
	}
	c.resumeReads()
	c.Advance(2 * time.Second)
	peerCheckCount := c.getLookups(1).PeerChecks
	measureResend()
	if status := c.getLookups(1); status.PeerChecks != peerCheckCount {
		t.Fatalf("the leader has %+v, expected it to use its recovered disk", status)
	}
}

func TestLeaderWithStalledDiskFetchesNewFilters(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	c.stallReads(1, 2)
	c.archiveIncrement("old")
	// A follower gets no filter with its copy of the file, and may lead next.
	if status := c.getLookups(2); status.FilterBytes == 0 {
		t.Fatalf("the follower has %+v, expected the filter", status)
	}
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("new")), command.StatusOK)
	if status := c.getLookups(1); status.Searches != 0 {
		t.Fatalf("the leader has %+v, expected no search", status)
	}
}

func TestSearchesAreBoundedAndTimeOutWithoutEffect(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, disableFilters)
	c.archiveIncrement("old")
	c.stallReads(allNodes...)
	var writes []*scripted.Request
	for index := range lookup.MaxSearches {
		writes = append(writes, c.submitByKey(1, c.buildKeyedIncrement(fmt.Sprint(index))))
		if index%256 == 255 {
			c.Advance(stepInterval)
		}
	}
	c.expectRefusal(c.submitByKey(1, c.buildKeyedIncrement("excess")), command.StatusExhausted, command.RefusalOverload)
	if pendingCount := c.nodes[1].engine.GetStatus().PendingRequests; pendingCount != lookup.MaxSearches {
		t.Fatalf("admission counts %d requests, expected %d", pendingCount, lookup.MaxSearches)
	}
	startedAt := c.Now
	for _, write := range writes {
		c.expectRefusal(write, command.StatusUnavailable, command.RefusalArchiveTimeout)
	}
	if elapsed := c.Now - startedAt; elapsed > replica.RoundTimeout+50*stepInterval {
		t.Fatalf("the refusals took %v, expected about %v", elapsed, replica.RoundTimeout)
	}
	c.resumeReads()
	c.expectBalances(1, "101", "100")
}

func TestSearchSendsALostRequestAgain(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	write := c.archiveIncrement("old")
	c.stallReads(1)
	var inspector engine.FrameInspector
	c.intercept = func(sent frame) bool { return containsKind(inspector.DecodeMessages(sent.data), lookup.RequestMessage) }
	resend := c.submitByKey(1, write.Command)
	c.Advance(150 * stepInterval)
	c.intercept = nil
	c.expectFirstOutcome(resend, write)
}

func TestSearchThatOutlastsItsLeaderIsRedirected(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	write := c.archiveIncrement("old")
	resend := c.startStalledSearch(write.Command)
	c.handOver(1, 3)
	c.resumeReads()
	if result := c.ExpectStatus(resend, command.StatusRedirect); result.Leader != 3 {
		t.Fatalf("the redirect names node %d, expected 3", result.Leader)
	}
}

func TestSearchThatEndsInAPauseWaitsForIt(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, disableFilters)
	c.archiveIncrement("old")
	write := c.startStalledSearch(c.buildKeyedIncrement("new"))
	c.runSnapshotStep(1, buildPrepare(1))
	c.resumeReads()
	c.Advance(10 * stepInterval)
	if write.IsAnswered || c.getLookups(1).PendingChecks != 0 {
		t.Fatalf("the write has the result %+v, expected it to be queued with its check", write.Result)
	}
	searchCount := c.getLookups(1).Searches
	c.runSnapshotStep(1, buildSavepoint(1, 1))
	c.ExpectStatus(write, command.StatusOK)
	if status := c.getLookups(1); status.Searches != searchCount {
		t.Fatalf("the leader has %+v, expected no second search", status)
	}
}

func TestArchivedWritesAreSettledAtAResourceLimit(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	increment := c.archiveIncrement("old")
	c.limitAllNodes()
	leader := c.WaitForLeader(allNodes...)
	c.expectRefusal(c.submitByKey(leader, c.buildKeyedIncrement("new")), command.StatusExhausted, command.RefusalResourceLimit)
	c.resend(leader, increment)
	for index := 0; ; index++ {
		if c.WaitForResult(c.submitByKey(leader, c.buildResolve(fmt.Sprint(index), c.getUnixMs()))).Status == command.StatusExhausted {
			break
		}
	}
	c.expectFirstOutcome(c.submitByKey(leader, c.buildResolve("old", c.getUnixMs())), increment)
}

func TestArchivedTransferIsAnsweredWhileDebitsAreRefused(t *testing.T) {
	t.Parallel()
	for name, refuseDebits := range map[string]func(checkCluster){
		"silent destination": checkCluster.suspectDestination,
		"stalled link":       func(c checkCluster) { c.submitUnitTransfer(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCheckCluster(t)
			write := archivedWrite{Command: c.buildPayment(command.Transfer, "old")}
			transfer := c.submitByKey(1, write.Command)
			credit := c.takeCredit()
			credit.complete(c.deliverCredit(credit))
			write.first = c.ExpectStatus(transfer, command.StatusOK)
			c.waitForSettlement(1)
			c.waitForEmptyTails()
			refuseDebits(c)
			c.Advance(3 * time.Second)
			c.ExpectStatus(c.submitUnitTransfer(2), command.StatusUnavailable)
			c.resend(1, write)
		})
	}
}

// The Add arrives in one turn, and its search ends in the next.
func TestSearchThatEndsInATurnWaitsForIt(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t, disableFilters)
	c.archiveIncrement("old")
	submitTurn := func(step command.TurnStep) *scripted.Request {
		return c.submitByKey(1, command.Command{Kind: command.Turn, Key: c.from, Turn: command.TurnArguments{Step: step}})
	}
	// An Add in a turn makes the later turns on its key exclusive.
	c.expectBase(submitTurn(command.TurnTry), "101")
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("interrupting")), command.StatusOK)
	c.waitForEmptyTails()
	c.expectBase(submitTurn(command.TurnTry), "102")
	next := submitTurn(command.TurnWait)
	c.stallReads(allNodes...)
	delayed := c.submitByKey(1, c.buildKeyedIncrement("delayed"))
	c.Advance(stepInterval)
	submitTurn(command.TurnEnd)
	c.expectBase(next, "102")
	c.resumeReads()
	c.Advance(2 * stepInterval)
	update := c.buildUpdate("102", "200")
	update.Key = c.from
	c.ExpectStatus(c.submitByKey(1, update), command.StatusOK)
	c.ExpectStatus(delayed, command.StatusOK)
	c.expectBalances(1, "201", "100")
}

func TestArchivedWriteIsAnsweredUnderReadOnly(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	write := c.archiveIncrement("old")
	c.clusterMap = new(*c.clusterMap)
	c.clusterMap.Version++
	c.clusterMap.IsReadOnly = true
	c.sendMap(allNodes...)
	c.expectRefusal(c.submitByKey(1, c.buildKeyedIncrement("new")), command.StatusUnavailable, command.RefusalReadOnly)
	c.resend(1, write)
}

func TestNewWriteReadsAtMostFourFilesWithMostFiltersOnDisk(t *testing.T) {
	t.Parallel()
	const filterBytes, tailRecordCount = 16 << 10, 700
	c := startCheckCluster(t, func(options *engine.Options) {
		options.Archive.FilterBytes = filterBytes
		options.Archive.MergedFileBytes = 128 << 10
	})
	countReads := func() (readCount uint64) {
		for _, id := range allNodes {
			readCount += c.getLookups(id).DiskReads
		}
		return readCount
	}
	var maxReadCount uint64
	for tail := range 45 {
		for index := range tailRecordCount {
			c.submitByKey(1, c.buildKeyedIncrement(fmt.Sprint(tail, "/", index)))
		}
		c.Advance(100 * stepInterval)
		c.WaitUntil("the filters have loaded", func() bool { return c.getLookups(1).LoadingFilterBytes == 0 })
		before := countReads()
		c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement(fmt.Sprint(tail))), command.StatusOK)
		status := c.getLookups(1)
		maxReadCount = max(maxReadCount, countReads()-before)
		if maxReadCount > archive.MaxOldRuns || status.FilterBytes > filterBytes {
			t.Fatalf("after %d tails a new write read %d files, and the leader has %+v", tail+1, maxReadCount, status)
		}
	}
	if status := c.getLookups(1); maxReadCount == 0 || status.AllFilterBytes < 5*filterBytes {
		t.Fatalf("the leader has %+v, expected most filters to be on disk", status)
	}
}

func TestLeaderHasTheFilterOfAFileWhenItIsAdded(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	c.stallReads(1)
	c.nodes[1].isFetchStalled = func(fetch *filesync.Fetch) bool { return fetch.IsFilterOnly }
	for index := range 8 {
		c.archiveIncrement(fmt.Sprint(index))
	}
	if status := c.getLookups(1); status.Searches > 0 || status.FilterBytes == 0 || status.LoadingFilterBytes > 0 {
		t.Fatalf("the leader has %+v, expected every filter without a load of its own", status)
	}
}
