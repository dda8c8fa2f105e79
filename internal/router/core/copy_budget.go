package core

// A queue in the router's own uplink makes every write overdue, and copies for other replicas would lengthen it.
// So the copies of large writes share a budget in bytes, which grows with first attempts, with time, and with harmless or useful copies.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// A write of up to maxFreeCopyBytes, such as any on a balance, is limited only by the intervals of its shard.
	maxFreeCopyBytes   = 512
	maxCopyBudgetBytes = 1 << 20
	copyBytesPerSecond = 32 << 10
	// A write earns 1/copyShareDivisor of a copy.
	copyShareDivisor = 10
	// A copy that is answered within maxHarmlessCopyDelay has met no long queue.
	maxHarmlessCopyDelay = 40 * time.Millisecond
)

type copyBudget struct{ tokenBucket }

func computeRefillTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / copyBytesPerSecond
}

func (b *copyBudget) hasBytes(now time.Duration) bool {
	return b.getDeficit(now) < computeRefillTime(maxCopyBudgetBytes)
}

func (b *copyBudget) addBytes(deltaBytes int, now time.Duration) {
	b.addTokens(computeRefillTime(deltaBytes), now)
}

// getCopyBytes returns what one copy of op takes from the budget.
func (op *operation) getCopyBytes() int {
	if op.isRead || len(op.body) <= maxFreeCopyBytes {
		return 0
	}
	return min(len(op.body), command.MaxValueBytes)
}

// sendCopy is send for a discovery or a relay. One that replaces a leader without a connection is free.
func (p *partition) sendCopy(op *operation, conn *Connection, role attemptRole, now time.Duration) bool {
	if op.getCopyBytes() == 0 || !op.route.leader.IsConnected() {
		return p.send(op, conn, role, now)
	}
	isSent := p.core.copies.hasBytes(now) && p.send(op, conn, role, now)
	if isSent {
		p.core.copies.addBytes(-op.getCopyBytes(), now)
	}
	return isSent
}

// noteAnsweredCopy refunds a copy twice, so that the budgets follow a failover of many shards, or relays of all writes.
func (r *Core) noteAnsweredCopy(op *operation, answered *attempt, isUseful bool, now time.Duration) {
	isHarmless := now-answered.sentAt <= maxHarmlessCopyDelay
	if answered.role != rolePrimary && (isUseful || isHarmless) {
		r.copies.addBytes(2*op.getCopyBytes(), now)
	}
	if answered.role == roleDiscovery && (isUseful || now-answered.sentAt <= slowLatencyMargin || isHarmless && op.isLeaderSilentAlone(now)) {
		r.discoveries.addCopies(1, now)
	}
	if answered.role != rolePrimary && isUseful {
		r.extraMessages.addMessages(2, now)
	}
}
