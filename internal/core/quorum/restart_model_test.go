package quorum

// An exhaustive model of one shard in which a minority restarts, is imaged, and returns from its images, while any
// members are silent. Quorums are judged by Voters.HasQuorum. The other members never restart, which admits the most quorums.
// A member may stop with a shutdown record, which its image then contains too, and restart with or without its flush marker.
// Or its disk is copied first: the copy then runs, with at most a shutdown intent, and the original takes the role of the image.

import (
	"fmt"
	"math/bits"
	"os"
	"slices"
	"testing"
)

const (
	maxModelMembers = 6
	maxModelCommits = 3
	// The members below restartingCount are the minority.
	restartingCount = 2
)

type modelDisk struct {
	// commitCount is the length of the member's log.
	commitCount  uint8
	isRecovering bool
	// witnesses is nonzero if the process started on a shutdown record.
	witnesses Set
	// intentWitnesses is nonzero if the process started on a shutdown intent without a record.
	intentWitnesses Set
	// isFenced is true for a copy that the operator names in --fenced, which refuses the trust command.
	isFenced bool
	// hasMarker is true if the process started on the machine that wrote the record. An image has no marker.
	hasMarker bool
	// isOld is true from a rollback until the recovery. supersededAt is then the commit of a later lineage's recovery entry, or 0.
	isOld        bool
	supersededAt uint8
}

type modelState struct {
	disks       [maxModelMembers]modelDisk
	images      [restartingCount]modelDisk
	commitCount uint8
}

// copyKind selects the copies of a running member's disk. An early copy precedes the shutdown intent of its original.
type copyKind uint8

const (
	noCopy copyKind = iota
	copyWithIntent
	fencedEarlyCopy
	unfencedEarlyCopy
)

type restartModel struct {
	voters                      Voters
	hasShutdownRecord, hasTrust bool
	copyKind                    copyKind
	// histories has the steps that first reached each state.
	histories map[modelState][]string
	queue     []modelState
}

// findLoss returns a shortest history after which a quorum lacks a committed write, or nil.
func (m *restartModel) findLoss() []string {
	m.histories = map[modelState][]string{{}: nil}
	m.queue = []modelState{{}}
	var records ShutdownRecords
	for ; len(m.queue) > 0; m.queue = m.queue[1:] {
		state := m.queue[0]
		for index := range restartingCount {
			m.addRestarts(state, index)
		}
		for members := range Set(1) << len(m.voters.Nodes) {
			if !m.voters.ReachesThreshold(Read, members) {
				continue
			}
			replies, logLength, areDisksCurrent := state.collectReplies(members, &records)
			if logLength < state.commitCount && m.voters.HasQuorum(Read, replies) {
				return append(slices.Clone(m.histories[state]), fmt.Sprintf("%06b read without the last write", members))
			}
			if state.commitCount == maxModelCommits {
				continue
			}
			if m.voters.HasQuorum(Write, replies) {
				m.addCommits(state, members, "commit")
				continue
			}
			replies.Trusted = members &^ state.collectFenced()
			if m.hasTrust && areDisksCurrent && m.voters.HasQuorum(Write, replies) {
				m.addCommits(state, members, "commit after a true trust command")
			}
		}
	}
	return nil
}

func (s *modelState) collectFenced() (fenced Set) {
	for index, disk := range s.disks {
		if disk.isFenced {
			fenced = fenced.With(index)
		}
	}
	return fenced
}

func (s *modelState) collectReplies(members Set, records *ShutdownRecords) (replies Replies, logLength uint8, areDisksCurrent bool) {
	replies.Silent, replies.Records = ^members, records
	records.Valid, records.Intents = 0, 0
	areDisksCurrent = true
	for index, disk := range s.disks {
		if members.Has(index) {
			logLength = max(logLength, disk.commitCount)
			areDisksCurrent = areDisksCurrent && !disk.isOld
		}
	}
	for index, disk := range s.disks {
		isSuperseded := disk.supersededAt != 0 && disk.supersededAt <= logLength
		switch {
		case !members.Has(index):
		case !disk.isRecovering:
			replies.Add(index, 0)
		case disk.witnesses == 0:
			replies.Add(index, Recovering)
		case disk.hasMarker:
			replies.Add(index, Recovering|Recorded|Verified)
		default:
			replies.Add(index, Recovering|Recorded)
		}
		replies.Records.Witnesses[index] = disk.witnesses | disk.intentWitnesses
		if disk.intentWitnesses != 0 {
			replies.Records.Intents = replies.Records.Intents.With(index)
		}
		if !isSuperseded {
			replies.Records.Valid = replies.Records.Valid.With(index)
		}
	}
	return replies, logLength, areDisksCurrent
}

func (m *restartModel) addState(previous, next modelState, format string, arguments ...any) {
	if _, ok := m.histories[next]; !ok {
		m.histories[next] = append(slices.Clone(m.histories[previous]), fmt.Sprintf(format, arguments...))
		m.queue = append(m.queue, next)
	}
}

func (m *restartModel) addRestarts(state modelState, index int) {
	if state.images[index].isRecovering {
		next := state
		next.disks[index] = state.images[index]
		next.disks[index].isOld = true
		m.addState(state, next, "member %d returns from its image", index)
		return
	}
	for witnesses := range Set(1) << len(m.voters.Nodes) {
		isRecord := m.hasShutdownRecord && !witnesses.Has(index) && bits.OnesCount32(uint32(witnesses)) == restartingCount
		if witnesses == 0 || isRecord {
			next := state
			next.disks[index].isRecovering = true
			next.disks[index].witnesses = witnesses
			next.images[index] = next.disks[index]
			m.addState(state, next, "member %d stops with the witnesses %06b, is imaged and reboots", index, witnesses)
			if isRecord && m.copyKind != noCopy {
				m.addCopy(state, next, index)
			} else if isRecord {
				next.disks[index].hasMarker = true
				m.addState(state, next, "member %d stops with the witnesses %06b, is imaged and restarts its process", index, witnesses)
			}
		}
	}
}

// addCopy starts a copy of the member at index, whose original has the shutdown record in stopped.
func (m *restartModel) addCopy(state, stopped modelState, index int) {
	copied, witnesses := &stopped.disks[index], stopped.images[index].witnesses
	copied.witnesses, copied.isFenced = 0, m.copyKind == fencedEarlyCopy
	if m.copyKind == copyWithIntent {
		copied.intentWitnesses = witnesses
	}
	m.addState(state, stopped, "member %d is copied, its original stops with the witnesses %06b, and the copy starts", index, witnesses)
}

// addCommits commits one write on members, with the recovery entries of any of them.
func (m *restartModel) addCommits(state modelState, members Set, step string) {
	for recovered := range Set(1) << restartingCount {
		next := state
		next.commitCount++
		for index := range next.disks {
			if !members.Has(index) {
				continue
			}
			next.disks[index].commitCount = next.commitCount
			if recovered.Has(index) && next.disks[index].isRecovering {
				next.disks[index] = modelDisk{commitCount: next.commitCount}
				if next.images[index].supersededAt == 0 {
					next.images[index].supersededAt = next.commitCount
				}
			}
		}
		m.addState(state, next, "%06b %s, and %02b recover", members, step, recovered)
	}
}

func TestOldDisksAndShutdownRecordsHideNoWrite(t *testing.T) {
	tables := [][]int{{1, 1, 1, 1, 1}}
	if os.Getenv("WQKV_LARGE_MODEL") != "" { // 3 minutes
		tables = append(tables, []int{2, 1, 1, 1, 1, 1}, []int{1, 1, 2, 1, 1, 1})
	}
	for _, votes := range tables {
		var table Table
		for index, memberVotes := range votes {
			table.Members = append(table.Members, Member{Node: NodeID(index + 1), Votes: memberVotes})
		}
		table.WriteThreshold = table.SumVotes()/2 + 1
		table.ReadThreshold = table.WriteThreshold
		for _, model := range []restartModel{{hasTrust: true}, {hasShutdownRecord: true, hasTrust: true}} {
			t.Run(fmt.Sprintf("votes %v, record %t, trust %t", votes, model.hasShutdownRecord, model.hasTrust), func(t *testing.T) {
				t.Parallel()
				model.voters = NewVoters(table)
				loss := model.findLoss()
				t.Logf("%d states; loss: %q", len(model.histories), loss)
				if loss != nil {
					t.Errorf("the history %q loses a write", loss)
				}
			})
		}
	}
}

// The unfenced early copy is K531. Its loss also shows that the model reaches the histories that the other two rules prevent.
func TestTrustedCopiesHideNoWrite(t *testing.T) {
	table := Table{ReadThreshold: 3, WriteThreshold: 3}
	for index := range 5 {
		table.Members = append(table.Members, Member{Node: NodeID(index + 1), Votes: 1})
	}
	for name, kind := range map[string]copyKind{"intent": copyWithIntent, "fenced": fencedEarlyCopy, "unfenced": unfencedEarlyCopy} {
		t.Run(name, func(t *testing.T) {
			if kind != unfencedEarlyCopy && os.Getenv("WQKV_LARGE_MODEL") == "" {
				t.Skip("1.5 million states; set WQKV_LARGE_MODEL")
			}
			t.Parallel()
			model := restartModel{voters: NewVoters(table), hasShutdownRecord: true, hasTrust: true, copyKind: kind}
			loss := model.findLoss()
			t.Logf("%d states; loss: %q", len(model.histories), loss)
			if isLossExpected := kind == unfencedEarlyCopy; (loss != nil) != isLossExpected {
				t.Errorf("the history with a lost write is %q, expected one: %t", loss, isLossExpected)
			}
		})
	}
}
