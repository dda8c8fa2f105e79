package quorum

import "math/bits"

// A shutdown record lets a disk count after a reboot, but every image of that disk contains the record too. So a quorum
// that relies on the record includes all its witnesses, and a quorum that relies on the disk for any other reason must
// leave its trace on one of them. journal/k16-planned-reboot.md has the proof.

// ShutdownRecords describes the records of the members in Replies.Recorded.
type ShutdownRecords struct {
	// Witnesses is indexed like Voters.Nodes. It is empty for a member whose record the coordinator has not received.
	Witnesses [2 * MaxMembers]Set
	// Valid has the members whose witnesses are all members, and whose record precedes no recovery entry of another lineage.
	Valid Set
	// Intents has the other members whose trusted disk may be the copy of one with a record. Witnesses then has those of the intent.
	Intents Set
}

// SelectWitnesses returns the witnesses that the member at selfIndex should record at its shutdown, while the absent members are down.
// It returns the empty set if a record would end no wait, or if the shard still tolerates the failure of a witness.
func (v *Voters) SelectWitnesses(selfIndex int, absent Set) Set {
	self := Set(0).With(selfIndex)
	present := v.WithVotes() &^ absent
	witnesses := present &^ self
	if !present.Has(selfIndex) || !v.ReachesThreshold(Write, present) || witnesses.count() < v.getMaxOldDisks() {
		return 0
	}
	rebooted := self
	if absent.count() >= v.getMaxOldDisks() {
		rebooted = present
	}
	if v.HasQuorum(Write, Replies{Accepted: present, Recovering: rebooted, Silent: absent}) {
		return 0
	}
	return witnesses
}

func (v *Voters) getMaxOldDisks() (maxOldDisks int) {
	for index := range v.tables {
		maxOldDisks = max(maxOldDisks, v.tables[index].maxOldDisks)
	}
	return maxOldDisks
}

func (s Set) count() int { return bits.OnesCount32(uint32(s)) }

// findWitnessed returns the members of candidates that are a majority together with their witnesses, which are all in others.
func (t *indexedTable) findWitnessed(records *ShutdownRecords, candidates, others Set) (witnessed Set) {
	for index, witnesses := range records.Witnesses {
		if candidates.Has(index) && witnesses&^others == 0 && witnesses.count() >= t.maxOldDisks {
			witnessed = witnessed.With(index)
		}
	}
	return witnessed
}

// findAccompanied returns the members that have a witness in others.
func (r *ShutdownRecords) findAccompanied(others Set) (accompanied Set) {
	for index, witnesses := range r.Witnesses {
		if witnesses&others != 0 {
			accompanied = accompanied.With(index)
		}
	}
	return accompanied
}

// applyShutdownRecords returns the members that count under rule E. It also removes the verification of
// each recorded member whose reply a later quorum under rule E could miss.
func (t *indexedTable) applyShutdownRecords(replies *Replies) (counted Set) {
	records := replies.getRecords()
	intact := replies.Accepted &^ replies.Lost &^ replies.Waiting
	current := intact &^ replies.Recorded &^ (replies.Recovering &^ replies.Verified)
	replies.Verified &^= replies.Recorded &^ records.findAccompanied(current)

	// A witness may itself rely on a record, so the result is the largest set that contains the witnesses of its members.
	witnessed := intact & replies.Recorded & records.Valid
	for previous := Set(0); witnessed != previous; {
		previous = witnessed
		witnessed = t.findWitnessed(records, witnessed, current|witnessed)
	}
	return current | witnessed
}

// limitTrust removes the trust of each member with a record or an intent whose reply a later quorum under rule E could miss.
func (t *indexedTable) limitTrust(replies *Replies) {
	records := replies.getRecords()
	limited := replies.Recorded | records.Intents
	trusted := replies.Accepted &^ replies.Lost &^ replies.Waiting & replies.Trusted
	replies.Trusted &^= limited &^ records.findAccompanied(trusted&^limited) &^ t.findWitnessed(records, trusted, trusted)
}

func (r *Replies) getRecords() *ShutdownRecords {
	if r.Records == nil {
		return &ShutdownRecords{}
	}
	return r.Records
}
