package quorum

// A voter that cannot flush still shows that it knows of nothing that the coordinator lacks. A commit without its flush
// must also keep it from later forming a quorum that lacks the commit. journal/k127-two-faulty-voters.md has the proof.

// hasQuorumBesideStalledVoters requires that the flushed replies have the write threshold.
func (t *indexedTable) hasQuorumBesideStalledVoters(replies Replies, missing Set) bool {
	unverified := replies.Recovering &^ replies.Verified
	// Every voter has replied, as under rule B, but not durably. An earlier release's trust could verify several observed disks.
	mayObserve := replies.HasScopedTrust || t.toleratesOldDisks(Write, replies.Lost|missing, unverified, 1)
	observed := replies.Observed &^ replies.Accepted
	if missing&^observed == 0 && mayObserve && t.blocksLaterQuorums(replies, observed, 0) {
		return true
	}
	volatile := missing & replies.Volatile
	absent := replies.Lost | missing&^volatile
	return volatile != 0 && t.toleratesOldDisks(Write, absent, unverified, t.maxOldDisks) &&
		t.intersectsOtherRecoveries(replies.Accepted&^replies.Lost|volatile, unverified) && t.blocksLaterQuorums(replies, 0, volatile)
}

// blocksLaterQuorums reports that rule C refuses every later set of replies in which no member remembers this commit.
// It tries each minority as the members with old disks or replaced processes.
func (t *indexedTable) blocksLaterQuorums(replies Replies, observed, volatile Set) bool {
	// An unverified member may be a clone, whose original looks current. Any other can return only as an unverified disk.
	current := replies.Accepted &^ replies.Lost &^ (replies.Recovering &^ replies.Verified)
	for minority := t.members; minority != 0; minority = (minority - 1) & t.members {
		if minority.count() > t.maxOldDisks {
			continue
		}
		silent := replies.Accepted &^ minority
		unverified := minority&current | observed&^minority | volatile
		if replies.HasIntersectingRecoveries && !t.intersectsOtherRecoveries(^silent, unverified) {
			continue
		}
		if t.sumVotes(^silent) >= min(t.thresholds[Read], t.thresholds[Write]) && t.toleratesOldDisks(Read, silent, unverified, t.maxOldDisks) {
			return false
		}
	}
	return true
}
