package coordinator

// Two payments can each reserve what the other needs. If both gave up, enough callers would refuse each other forever.
// So the hashes of the keys order them, as with ordered locks:
//
//   - An attempt that meets a reservation keeps its postings and asks again only if it has reserved keys below that key, and none above it.
//     Of two attempts that block each other, exactly one therefore gives up.
//   - An attempt asks a key that was recently found reserved before any key above it, so that a caller that
//     will lose the lower key does not take the higher one from the winner.
//
// The first key takes no posting. It needs none of the second rule, since no attempt starts while it is reserved.
// Safety needs none of this.

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// contentionDuration exceeds a router's delay between two attempts.
	contentionDuration = 5 * time.Second
	// contendedKeyCount bounds the keys that a node remembers. A key replaces another with the same remainder.
	contendedKeyCount = 1024
	// An attempt waits for minReservationWait and reservationWaitFactor times its duration so far, in which the loser's abort arrives.
	// A longer wait would spread the reservations of a shard that is down to further keys, and outlast a caller's short deadline.
	minReservationWait    = 100 * time.Millisecond
	reservationWaitFactor = 4
)

type contendedKey struct {
	keyHash   uint64
	expiresAt time.Duration
}

// contendedKeys has the keys at which an attempt of this node has recently met a reservation.
type contendedKeys struct {
	// slots is nil until the first key.
	slots *[contendedKeyCount]contendedKey
	// expiresAt is the latest of the slots', and saves an uncontended payment their cache misses.
	expiresAt time.Duration
}

func (k *contendedKeys) addKey(keyHash uint64, now time.Duration) {
	if k.slots == nil {
		k.slots = new([contendedKeyCount]contendedKey)
	}
	k.expiresAt = now + contentionDuration
	k.slots[keyHash%contendedKeyCount] = contendedKey{keyHash, k.expiresAt}
}

func (k *contendedKeys) hasKey(keyHash uint64, now time.Duration) bool {
	if k.slots == nil || now >= k.expiresAt {
		return false
	}
	slot := &k.slots[keyHash%contendedKeyCount]
	return slot.keyHash == keyHash && now < slot.expiresAt
}

// getMaxAskedHash returns the highest hash of a key that may get its Prepare now.
func (a *attempt[Request]) getMaxAskedHash() uint64 {
	limit := uint64(math.MaxUint64)
	for index := range a.voters {
		if a.voters[index].isContended && a.voters[index].acceptance.Version == 0 {
			limit = min(limit, a.voters[index].keyHash)
		}
	}
	return limit
}

// awaitReservation notes that the key with keyHash has refused blocked for a reservation, and reports whether blocked should ask it again.
func (c *Coordinator[Request]) awaitReservation(blocked *attempt[Request], keyHash uint64) bool {
	now := c.host.GetNow()
	c.node.contended.addKey(keyHash, now)
	if blocked.waitDeadline == 0 {
		blocked.waitDeadline = now + min(minReservationWait+reservationWaitFactor*(now-blocked.startedAt), c.getVoteTimeout(blocked))
	}
	hasLowerKey := false
	for index := range blocked.voters {
		other := &blocked.voters[index]
		mayHavePosting := other.state == voterAsked || other.acceptance.Version != 0
		// Most payees have no max_balance, so that their postings block nobody.
		mayBlockOthers := other.prepare.IsDebit && other.prepare.Amount > 0 || c.node.contended.hasKey(other.keyHash, now)
		if !mayHavePosting || !mayBlockOthers {
			continue
		}
		if other.keyHash >= keyHash {
			return false
		}
		hasLowerKey = true
	}
	return hasLowerKey && now <= blocked.waitDeadline
}

// RetryCommitPoint follows an entry with the votes of id that a reservation of the first key has refused without effect.
// It reports whether the attempt has taken request back, to submit the same votes again. Otherwise EndVotedAttempt must follow.
func (c *Coordinator[Request]) RetryCommitPoint(id command.AttemptID, request Request) bool {
	refused := c.attempts[id]
	// An Inquire may have aborted the postings of an attempt that has ended.
	if refused == nil || refused.state != attemptVoted || !c.awaitReservation(refused, refused.firstKeyHash) {
		return false
	}
	refused.state = attemptCollecting
	refused.request = request
	refused.changedAt = c.host.GetNow()
	return true
}
