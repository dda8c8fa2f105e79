package node

// A replica's lost-state mark does not say whether its directory is a complete copy or is known to lack
// records. The store reports damage only until the next flush, so a file remembers it for as long as the marks last.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/event"
	"bunting.example/wqkv/internal/daemon/storage"
)

const damageFileName = "damaged"

// ErrDamagedLog is the refusal of ClearLostState.
var ErrDamagedLog = errors.New("the log or a checkpoint in the data directory is damaged or incomplete, so it can lack acknowledged writes")

// ErrMissingReplicas reports that ClearLostState with AcceptDamagedLog has cleared only some replicas.
var ErrMissingReplicas = errors.New("the replicas with data were cleared, but those without data still do not vote")

// LossAcceptance is the loss that an operator accepts. Each value includes the previous ones.
type LossAcceptance uint8

// The values of LossAcceptance.
const (
	AcceptNoLoss LossAcceptance = iota
	AcceptDamagedLog
	AcceptMissingReplicas
)

func (n *Node) getDamagePath() string { return filepath.Join(n.config.DataDirectory, damageFileName) }

// HasLogDamage reports that the node started from a damaged log or checkpoint, and has not recovered since.
func (n *Node) HasLogDamage() bool { return n.hasLogDamage.Load() }

func (n *Node) loadLogDamage(isDamaged bool) {
	_, err := os.Stat(n.getDamagePath())
	n.hasLogDamage.Store(isDamaged || !errors.Is(err, fs.ErrNotExist))
}

// saveLogDamage must precede the first flush. It retries after an error, such as a full disk, and returns false if the node closes first.
func (n *Node) saveLogDamage(isDamaged bool) bool {
	if !isDamaged || n.config.FS != nil {
		return true
	}
	err := storage.CreateEmptyFile(n.getDamagePath())
	if err != nil {
		n.logger.Error("log flush is waiting to record the damage of the log", "error", err)
	}
	for err != nil && timeutil.Sleep(n.ctx, flushRetryInterval) {
		err = storage.CreateEmptyFile(n.getDamagePath())
	}
	return err == nil
}

// noteWitnessedRollback treats a log that lacks a witnessed flush as damaged. It runs on the event loop.
func (n *Node) noteWitnessedRollback(e *engine.Engine) {
	if e.IsBehindWitness() && !n.hasNotedRollback {
		n.hasNotedRollback = true
		n.isRollbackUnsaved.Store(!n.hasLogDamage.Swap(true))
	}
}

// saveWitnessedRollback precedes every flush. It returns false if the node closes first.
func (n *Node) saveWitnessedRollback() bool {
	if !n.isRollbackUnsaved.Swap(false) {
		return true
	}
	isSaved := n.saveLogDamage(true)
	n.startTask(n.watchLogDamage)
	return isSaved
}

// watchLogDamage reports the damage, and forgets it once no replica is missing or marked as lost.
func (n *Node) watchLogDamage() {
	if !n.hasLogDamage.Load() {
		return
	}
	n.inbox.pushCall(func(e *engine.Engine) {
		e.GetEvents().RecordNodeEvent(event.Event{Kind: event.DiskDamaged, Node: n.id, Detail: ErrDamagedLog.Error()})
	})
	for timeutil.Sleep(n.ctx, fileCheckInterval) {
		if n.runOnLoop(n.ctx, func(e *engine.Engine) { n.hasLogDamage.Store(e.HasLostData()) }) == nil && !n.hasLogDamage.Load() {
			n.startDeletion(func() error { return os.Remove(n.getDamagePath()) })
			return
		}
	}
}

// ClearLostState declares that the node's data is current although its files were copied.
// With AcceptNoLoss, it returns ErrDamagedLog if the node knows better.
func (n *Node) ClearLostState(ctx context.Context, acceptance LossAcceptance) error {
	var refusal error
	if err := n.runBeforeDeadline(ctx, func(e *engine.Engine) {
		n.noteWitnessedRollback(e)
		if acceptance == AcceptMissingReplicas {
			e.AcceptMissingReplicas()
		}
		if n.hasLogDamage.Load() && e.HasLostData() && acceptance == AcceptNoLoss {
			refusal = ErrDamagedLog
			return
		}
		e.ClearLostState()
		if acceptance == AcceptDamagedLog && e.HasLostData() {
			refusal = ErrMissingReplicas
		}
	}); err != nil {
		return err
	}
	return refusal
}
