package replica

// A shutdown record survives the reboot that fences the original of a copied disk. So a copy must show that its original
// can write one. While a shard would need a record, its replica therefore keeps a shutdown intent on disk, with the witnesses.
// It writes a record only if those witnesses have answered after the flush of the intent: a copy without the intent is then
// from before the original last ran in a write quorum, and is not the latest disk.
//
// An unverified disk with an intent counts under quorum rule D like one with a record. No other rule considers the intent.

import (
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

type shutdownIntent struct {
	// witnesses is empty unless the replica has an intent.
	witnesses []quorum.NodeID
	// batch contains the intent, or is 0 if an earlier process wrote it.
	batch uint64
	// isConfirmed is true once every witness has answered this process after the flush of batch.
	isConfirmed bool
}

// HasShutdownIntent reports that the replica has a shutdown intent, flushed or not.
func (r *Replica) HasShutdownIntent() bool { return len(r.disk.intent.witnesses) > 0 }

// UpdateShutdownIntent writes, confirms or discards the intent. isAbsent is as for RecordShutdown, and isAnswering holds
// for the members that have just answered, after the flush of flushedBatch. It reports whether it added a record to the open batch.
func (r *Replica) UpdateShutdownIntent(isAbsent, isAnswering func(quorum.NodeID) bool, flushedBatch uint64) bool {
	if !r.canRecordShutdown() {
		return false
	}
	areAnswering := func(nodes []quorum.NodeID) bool {
		return !slices.ContainsFunc(nodes, func(node quorum.NodeID) bool { return !isAnswering(node) })
	}
	intent := &r.disk.intent
	if r.HasShutdownIntent() && intent.batch <= flushedBatch && areAnswering(intent.witnesses) {
		intent.isConfirmed = true
	}
	if !isKnownCurrent(r.getFlags()) || r.members.selfIndex < 0 {
		return false
	}
	witnesses := r.selectNewWitnesses(isAbsent)
	switch {
	case slices.Equal(witnesses, intent.witnesses):
		return false
	case len(witnesses) > 0 && !areAnswering(witnesses):
		return false
	case len(witnesses) == 0 && !r.toleratesReboot(isAnswering):
		// The shard may only lack a quorum for now, and the replica could not write the intent again without one.
		return false
	}
	r.setShutdownIntent(witnesses)
	return true
}

// toleratesReboot reports that the members that answer are a write quorum, and need no shutdown record of this replica.
func (r *Replica) toleratesReboot(isAnswering func(quorum.NodeID) bool) bool {
	absent := r.members.collectNodes(func(node quorum.NodeID) bool { return !isAnswering(node) })
	return r.members.voters.ReachesThreshold(quorum.Write, ^absent) && r.members.voters.SelectWitnesses(r.members.selfIndex, absent) == 0
}

// DiscardShutdownIntent takes an operator's word that no other copy of the disk will be started.
func (r *Replica) DiscardShutdownIntent() {
	if r.HasShutdownIntent() && !r.IsHalted() {
		r.setShutdownIntent(nil)
	}
}

func (r *Replica) setShutdownIntent(witnesses []quorum.NodeID) {
	r.disk.intent = shutdownIntent{witnesses: witnesses, batch: r.env.OpenBatch}
	r.saveShutdownIntent()
	r.env.BatchUrgent = true
}

func (r *Replica) saveShutdownIntent() {
	r.env.Batch = appendWitnesses(r.beginRecord(shutdownIntentRecord), r.disk.intent.witnesses)
}

// permitsRecord reports that every quorum that relies on a record with witnesses includes the witnesses of the intent.
func (i *shutdownIntent) permitsRecord(witnesses []quorum.NodeID) bool {
	return i.isConfirmed && !slices.ContainsFunc(i.witnesses, func(node quorum.NodeID) bool { return !slices.Contains(witnesses, node) })
}

// GetIntentWitnesses returns the witnesses of the intent if the disk may be a copy whose original has written a shutdown record.
func (r *Replica) GetIntentWitnesses() []quorum.NodeID {
	if r.getFlags()&(quorum.Recovering|quorum.Verified) != quorum.Recovering {
		return nil
	}
	return r.disk.intent.witnesses
}

// GetTrustWitnesses returns the witnesses of the shutdown record, or else of the intent, that limits the trust in the disk.
func (r *Replica) GetTrustWitnesses() []quorum.NodeID {
	if len(r.disk.shutdown.witnesses) > 0 {
		return r.disk.shutdown.witnesses
	}
	return r.GetIntentWitnesses()
}

// addShutdownIntents describes the intents of the trusted members that have no shutdown record.
func (r *Replica) addShutdownIntents(replies *quorum.Replies) {
	for index := range r.members.peers {
		member := r.recovery.trust.findMember(r.members.peers[index].node)
		if member == nil || len(member.intentWitnesses) == 0 || replies.Recorded.Has(index) {
			continue
		}
		if replies.Records == nil {
			replies.Records = &quorum.ShutdownRecords{}
		}
		replies.Records.Intents = replies.Records.Intents.With(index)
		replies.Records.Witnesses[index], _ = r.members.findWitnesses(member.intentWitnesses)
	}
}
