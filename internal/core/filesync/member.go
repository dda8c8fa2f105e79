package filesync

import (
	"cmp"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// newFileDelay is how long a member may lack a new file and still count as having all. Under load there is always one.
const newFileDelay = 2 * time.Second

// member is a replica's side of the exchange with its leader.
type member struct {
	// offer is the latest of the leader of term, or zero. assignments is parallel to its tasks.
	term        uint64
	offer       offer
	assignments [laneCount]assignment
	// completeIndex and freezeTails are those of report.
	completeIndex uint64
	freezeTails   [archive.KindCount]uint64
	// newFilesIndex is like completeIndex, but ignores the files of oldQueue.
	newFilesIndex uint64

	// report is the latest in term. Its sequence rises for as long as the process runs.
	report                         report
	reportSequence, echoedSequence uint64
	reportAt                       time.Duration

	// keepsArchive means that the node had the archive when it last had the replica, and has found no damage since.
	// A process that starts without the replica has no catalog with which to compare its files.
	keepsArchive bool
	// completeCatalog is the latest of which the node had every file.
	completeCatalog catalogID
	// releaseID is nonzero from the first ReleaseRequest until the node has the replica again.
	releaseID uint64
	requestAt time.Duration
	// requestCount counts the requests since the node last had a replica.
	requestCount int
	isReleased   bool
}

// assignment is a member's part in a task.
type assignment struct {
	// file is the one that the task names or, before that, the one that this member has built for it. It may be nil.
	file                           *file
	isBuildStarted, hasBuildFailed bool
	// offerIndex is that of the first offer that named file. The builder had applied no later entry.
	offerIndex uint64
	// offeredAt is when that offer arrived.
	offeredAt time.Duration
	check     mergeCheck
	// fetchedBytes is that of taskProgress. It is sampled again at sampleAt.
	fetchedBytes uint64
	sampleAt     time.Duration
}

func (s *Shard) receiveOffer(from quorum.NodeID, message *replica.Message) {
	received, err := decodeOffer(message.Payload)
	// An offer to an earlier process can be older than one that this node has answered, and omit a file that it has promised.
	if err != nil || message.BootID != s.node.host.GetBootID(s.getSelf()) || !s.hasState() ||
		message.Term != s.replica.GetTerm() || from != s.replica.GetLeader() {
		return
	}
	s.followTerm()
	if received.sequence < s.offer.sequence {
		return
	}
	s.echoedSequence = message.RPCID
	s.adoptOffer(received)
}

// followTerm forgets the offer and the report of an earlier term or state.
func (s *Shard) followTerm() {
	switch {
	case s.term != s.replica.GetTerm():
		s.term = s.replica.GetTerm()
		s.adoptOffer(offer{})
		s.report = report{}
		s.echoedSequence = s.reportSequence
	case !s.hasState():
		// The next report then differs from the last, and so makes the leader repeat its offer.
		s.adoptOffer(offer{})
	}
}

func (s *Shard) adoptOffer(next offer) {
	for lane := range next.tasks {
		nextTask := &next.tasks[lane]
		if nextTask.id != s.offer.tasks[lane].id {
			s.assignFile(lane, nil)
			s.assignments[lane] = assignment{}
			s.pauseEndAt = 0 // the failures may have concerned another file
		}
		if isKnown(&nextTask.file) {
			s.assignFile(lane, new(nextTask.file))
			s.assignments[lane].offerIndex = cmp.Or(s.assignments[lane].offerIndex, next.index)
			s.assignments[lane].offeredAt = cmp.Or(s.assignments[lane].offeredAt, s.getNow())
		}
	}
	s.offer = next
}

// assignFile protects a task's file from deletion, in place of the previous one. descriptor may be nil.
func (s *Shard) assignFile(lane int, descriptor *archive.Descriptor) {
	current := &s.assignments[lane]
	previous := current.file
	current.file = nil
	if descriptor != nil {
		current.file = s.inventory.describe(descriptor)
		current.file.taskCount++
		current.file.deletableIndex = 0
		current.file.isObsolete = false
		s.inventory.requeue(current.file)
	}
	if previous != nil {
		previous.taskCount--
		s.inventory.requeue(previous)
	}
}

func (s *Shard) advanceMember() {
	s.followTerm()
	if !s.node.env.DiskFailed {
		s.startBuilds()
		s.startFetches()
		s.startMergeChecks()
		s.deleteObsoleteFiles()
		s.deleteFiles()
	}
	s.requestExpiry()
	s.requestRelease()
	s.sendReport()
	if s.hasState() && s.replica.HasData() {
		s.keepsArchive = s.completeIndex > 0 && s.getCoverage() == coversAll
		if s.inventory.countMissing() == 0 {
			s.completeCatalog = s.getCatalogID()
		}
	}
}

func (s *Shard) sendReport() {
	leader := s.replica.GetLeader()
	if !s.hasState() || leader == 0 {
		return
	}
	next := s.buildReport()
	if next != s.report {
		s.report = next
		s.reportSequence++
		s.reportAt = 0
	}
	if s.echoedSequence == s.reportSequence || s.getHealth(leader).Down {
		return
	}
	s.hasWork = true
	if s.getNow() >= s.reportAt {
		s.reportAt = s.getResendTime(leader)
		s.send(leader, replica.Message{
			Kind: ReportMessage, Term: s.term, RPCID: s.reportSequence, Payload: s.report.appendTo(nil),
			Urgent: s.report.progress != [laneCount]taskProgress{},
		})
	}
}

// buildReport returns the zero report while the leader has asked nothing and the member needs nothing.
func (s *Shard) buildReport() (built report) {
	for kind := range archive.KindCount {
		if s.freezeTails[kind] == s.state.getTails(kind).nextNumber {
			built.freezeTails[kind] = s.freezeTails[kind]
		}
	}
	if s.offer.sequence == 0 {
		return built
	}
	if s.inventory.countMissing() == 0 && s.state.AppliedIndex >= s.offer.index {
		s.completeIndex = s.offer.index
	}
	if s.inventory.countMissing() == s.inventory.count(oldQueue) && s.state.AppliedIndex >= s.offer.index {
		s.newFilesIndex = s.offer.index
	}
	built.oldFiles = s.describeOldFiles()
	built.offerSequence = s.offer.sequence
	built.completeIndex = s.completeIndex
	built.coverage = s.getCoverage()
	for lane, current := range s.assignments {
		progress := &built.progress[lane]
		progress.hasBuildFailed = current.hasBuildFailed
		progress.fetchedBytes = current.fetchedBytes
		switch {
		case current.file == nil || current.file.presence != intact:
		case isKnown(&s.offer.tasks[lane].file):
			progress.hasFile = current.file.name == s.offer.tasks[lane].file.Name && s.isChecked(lane)
		default:
			progress.built = *current.file.descriptor
		}
	}
	return built
}

func (s *Shard) getCoverage() coverage {
	// A replica that has never caught up with a leader may have a catalog from long ago.
	if s.completeIndex == 0 && s.replica.IsRecovering() || s.node.env.DiskFailed || s.hasOverdueFile() {
		return coversSome
	}
	if s.inventory.count(unavailableQueue) > 0 {
		return coversAvailable
	}
	return coversAll
}

// hasOverdueFile reports a missing file that another node may provide, and that was not added a moment ago.
func (s *Shard) hasOverdueFile() bool {
	return s.inventory.count(oldQueue) > 0 || s.hasOverdueNewFile()
}

func (s *Shard) hasOverdueNewFile() bool {
	for missing := range s.inventory.iterate(newQueue) {
		if missing.presence == damaged || s.getNow()-missing.addedAt > newFileDelay {
			return true
		}
	}
	return false
}
