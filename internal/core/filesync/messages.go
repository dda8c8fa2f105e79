package filesync

// Offers and reports are states, not events. Each has a sequence number that rises with its content, and is repeated
// until the other side echoes that number. So a lost or repeated message changes nothing, and a settled shard is silent.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// The kinds of replica.Message that this package handles. They need protocol version 5.
const (
	// OfferMessage has Term, the receiver's BootID, an offer (Payload) and the sequence of the receiver's last report (RPCID).
	OfferMessage replica.MessageKind = 68
	// ReportMessage has Term, a report (Payload) and its sequence (RPCID).
	ReportMessage replica.MessageKind = 69
	// ReleaseRequest tells the leader that the sender has files and no replica. RPCID is new for each such period.
	// A follower that passes it on puts the sender's node ID in BootID. From protocol version 6, Payload has the
	// catalogID of the last catalog of which the sender had every file, unless the sender has lost one since.
	ReleaseRequest replica.MessageKind = 70
	// ReleaseReply lets the sender of the ReleaseRequest with RPCID delete its files.
	ReleaseReply replica.MessageKind = 71
	// DamageNotice has the name (Payload) of a file that the receiver should have, and has failed to send.
	DamageNotice replica.MessageKind = 72
)

// These kinds need protocol version 6.
const (
	// ExpiryRequest has the Term of a limited member that is behind its leader. ExpiryReply has Term and an expiry (Payload).
	ExpiryRequest replica.MessageKind = 180
	ExpiryReply   replica.MessageKind = 181
	// FileQuery has the RPCID of the sender's ReleaseRequest, and the names of some of its files (Payload).
	FileQuery replica.MessageKind = 182
	// ObsoleteFiles has that RPCID and the names that the receiver may delete, or none. It asks for the next FileQuery.
	ObsoleteFiles replica.MessageKind = 183
)

// IsMessage reports whether Shard.Receive handles kind.
func IsMessage(kind replica.MessageKind) bool {
	return OfferMessage <= kind && kind <= DamageNotice || ExpiryRequest <= kind && kind <= ObsoleteFiles
}

// A shard has at most one task in each lane, which is a stage of one kind of file. So no tail waits for a merge.
const (
	tailStage = iota
	mergeStage
	stageCount
	laneCount = stageCount * int(archive.KindCount)
)

func getStage(lane int) int { return lane % stageCount }

func getKind(lane int) archive.Kind { return archive.Kind(lane / stageCount) }

// task is one attempt to add a file.
type task struct {
	// id is unique within a term, and 0 if the lane has no task.
	id      uint64
	builder quorum.NodeID
	extent  archive.Extent
	// file is zero until the builder has reported it.
	file archive.Descriptor
}

func isKnown(file *archive.Descriptor) bool { return file.Name != archive.Name{} }

// offer is what a leader tells its members.
type offer struct {
	sequence uint64
	// index is committed. An AddFile after it has the file of one of tasks, or of a later offer.
	index uint64
	tasks [laneCount]task
	// needsAllFiles makes the substitutes fetch the old files too.
	needsAllFiles bool
	// holders are the best sources of listed files: the members that have all, and then former members.
	holders []quorum.NodeID
}

// coverage says how much of its catalog a member has. It ignores the files that were added a moment ago.
type coverage uint8

const (
	coversSome coverage = iota
	// coversAvailable means that no reachable node has the files that the member lacks.
	coversAvailable
	coversAll
)

// report is what a member tells its leader.
type report struct {
	// offerSequence is that of the latest offer of the term, or 0. progress refers to its tasks.
	offerSequence uint64
	progress      [laneCount]taskProgress
	coverage      coverage
	// completeIndex is the index of an offer, at or after which the member has had every listed file. It is 0 after damage.
	completeIndex uint64
	// freezeTails ask, by kind, to freeze the tail with that number, because the member's node is over its budget.
	freezeTails [archive.KindCount]uint64
	// oldFiles is zero below protocol version 6, and is encoded only if it, or some fetchedBytes, is not zero.
	oldFiles oldFiles
}

// oldFiles describes the files that a substitute leaves to its keeper.
type oldFiles struct {
	// catalog lists them all.
	catalog catalogID
	// otherFilesIndex is the completeIndex of the remaining files. It is 0 while one of them is overdue.
	otherFilesIndex uint64
}

type taskProgress struct {
	// built is zero unless this member has built and flushed the task's file.
	built          archive.Descriptor
	hasBuildFailed bool
	// hasFile means that the file that the offer names is flushed.
	hasFile bool
	// fetchedBytes is the most that one slow fetch of that file has received. It is 0 below protocol version 6.
	fetchedBytes uint64
}

func appendDescriptor(dst []byte, file *archive.Descriptor) []byte {
	if !isKnown(file) {
		return codec.AppendBool(dst, false)
	}
	return file.AppendTo(codec.AppendBool(dst, true))
}

func readDescriptor(reader *codec.Reader) archive.Descriptor {
	if !reader.Bool() {
		return archive.Descriptor{}
	}
	return archive.ReadDescriptor(reader)
}

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, value := range values {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}

func readRange(reader *codec.Reader) archive.Range {
	decoded := archive.Range{First: reader.Uvarint(), Last: reader.Uvarint()}
	if decoded.First > decoded.Last {
		reader.Fail()
	}
	return decoded
}

func (o *offer) appendTo(dst []byte) []byte {
	dst = codec.AppendBool(appendUvarints(dst, o.sequence, o.index), o.needsAllFiles)
	for lane := range o.tasks {
		current := &o.tasks[lane]
		if current.id == 0 {
			dst = append(dst, 0)
			continue
		}
		tails := current.extent.Tails
		hashes := current.extent.Hashes
		dst = appendUvarints(dst, current.id, uint64(current.builder), tails.First, tails.Last, hashes.First, hashes.Last)
		dst = appendDescriptor(dst, &current.file)
	}
	for _, holder := range o.holders {
		dst = codec.AppendUint64(dst, uint64(holder))
	}
	return dst
}

func decodeOffer(encoded []byte) (offer, error) {
	reader := codec.NewReader(encoded)
	decoded := offer{sequence: reader.Uvarint(), index: reader.Uvarint(), needsAllFiles: reader.Bool()}
	for lane := range decoded.tasks {
		id := reader.Uvarint()
		if id == 0 {
			continue
		}
		decoded.tasks[lane] = task{
			id:      id,
			builder: quorum.NodeID(reader.Uvarint()),
			extent:  archive.Extent{Kind: getKind(lane), Tails: readRange(&reader), Hashes: readRange(&reader)},
			file:    readDescriptor(&reader),
		}
	}
	for reader.Len() > 0 && reader.Err() == nil {
		decoded.holders = append(decoded.holders, quorum.NodeID(reader.Uint64()))
	}
	return decoded, reader.Finish()
}

func (r *report) appendTo(dst []byte) []byte {
	dst = appendUvarints(dst, r.offerSequence, uint64(r.coverage), r.completeIndex)
	dst = appendUvarints(dst, r.freezeTails[:]...)
	for lane := range r.progress {
		progress := &r.progress[lane]
		dst = appendDescriptor(dst, &progress.built)
		dst = codec.AppendBool(codec.AppendBool(dst, progress.hasBuildFailed), progress.hasFile)
	}
	hasSlowFetch := slices.ContainsFunc(r.progress[:], func(progress taskProgress) bool { return progress.fetchedBytes > 0 })
	if r.oldFiles != (oldFiles{}) || hasSlowFetch {
		dst = appendUvarints(r.oldFiles.catalog.appendTo(dst), r.oldFiles.otherFilesIndex)
	}
	if hasSlowFetch {
		for lane := range r.progress {
			dst = appendUvarints(dst, r.progress[lane].fetchedBytes)
		}
	}
	return dst
}

func decodeReport(encoded []byte) (report, error) {
	reader := codec.NewReader(encoded)
	decoded := report{
		offerSequence: reader.Uvarint(),
		coverage:      coverage(reader.Count(int(coversAll))),
		completeIndex: reader.Uvarint(),
	}
	for kind := range decoded.freezeTails {
		decoded.freezeTails[kind] = reader.Uvarint()
	}
	for lane := range decoded.progress {
		decoded.progress[lane] = taskProgress{
			built:          readDescriptor(&reader),
			hasBuildFailed: reader.Bool(),
			hasFile:        reader.Bool(),
		}
	}
	if reader.Len() > 0 {
		decoded.oldFiles = oldFiles{catalog: readCatalogID(&reader), otherFilesIndex: reader.Uvarint()}
	}
	if reader.Len() > 0 {
		for lane := range decoded.progress {
			decoded.progress[lane].fetchedBytes = reader.Uvarint()
		}
	}
	return decoded, reader.Finish()
}
