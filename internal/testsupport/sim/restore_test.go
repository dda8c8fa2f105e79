package sim

// Two overlapping runs of a restore load a cluster under faults, while clients read, delete and import its keys.
// The runs send the steps of package backup for keys and tombstones, and repeat some much later, as a delayed request would.
// Besides the digests of all replicas, these clients check:
//   - No read finds a restored key missing, unless a Delete of it has been sent.
//   - Neither a restore nor an import brings back a key that was deleted, before the backup or after the restore.
//   - A new key is imported once.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

const simulatedBackupID = 7

type rowOrigin string

const (
	rowInBackup         rowOrigin = "restored"
	rowDeletedInBackup  rowOrigin = "deleted"
	rowOnlyInImportFile rowOrigin = "new"
)

// importedRow is a key outside the key model. Its value is 0, so it changes no sum of balances.
type importedRow struct {
	*key
	origin rowOrigin
	// importedVersion is that of the one import that has created the key, or 0.
	importedVersion uint64
	// isDeletionSent precedes isDeleted, which needs the answer.
	isDeletionSent, isDeleted bool
}

type restoreWorkload struct {
	*cluster
	rows             []*importedRow
	requestCount     uint64
	finishedRunCount int
}

// sendOnce sends request to the leader, or a read to any node. onAnswer may never be called.
func (w *restoreWorkload) sendOnce(target *key, request command.Command, onAnswer func(*command.Result)) {
	if request.Kind.HasOwnIdentity() {
		w.requestCount++
		request.RequestID = command.BuildRequestID(w.readClientClockMs(), 1, w.requestCount)
	}
	receiver := pick(w.random, w.nodes...)
	leader := w.findLeader(target.shard)
	if leader != nil && !request.Kind.IsRead() {
		receiver = leader.node
	}
	w.sendAttempt(w.newCheckedOperation(target, request, func(*command.Result) {}), receiver, onAnswer)
}

// restoreStep is one request of a run.
type restoreStep struct {
	target  *key
	request command.Command
}

// listRestoreSteps returns the three stages of a run. A stage starts when all steps of the previous one have ended.
func (w *restoreWorkload) listRestoreSteps() (stages [3][]restoreStep) {
	addStep := func(stage int, shard *shardOracle, step command.RestoreStep, records []byte) {
		arguments := command.RestoreArguments{Step: step, BackupID: simulatedBackupID, Records: records}
		stages[stage] = append(stages[stage], restoreStep{shard.buildEmptyKey(), arguments.BuildCommand()})
	}
	for _, shard := range w.shards[1:] {
		addStep(0, shard, command.RestoreBegin, nil)
		addStep(1, shard, command.RestoreImports, command.ImportHistory{HasAllTombstones: true}.AppendTo(nil))
		addStep(2, shard, command.RestoreFinish, nil)
	}
	for _, row := range w.rows {
		switch row.origin {
		case rowInBackup:
			stages[1] = append(stages[1], restoreStep{row.key, buildImport(command.ImportArguments{BackupID: simulatedBackupID, Create: true})})
		case rowDeletedInBackup:
			addStep(1, row.shard, command.RestoreTombstones, codec.AppendUint64(nil, row.hash))
		}
	}
	return stages
}

func buildImport(arguments command.ImportArguments) command.Command {
	return command.Command{Kind: command.Import, Value: []byte("0"), Import: arguments}
}

func (w *restoreWorkload) runStages(stages [][]restoreStep) {
	if len(stages) == 0 {
		w.finishedRunCount++
		return
	}
	remainingCount := len(stages[0])
	for _, step := range stages[0] {
		isEnded := false
		var send func()
		send = func() {
			if isEnded {
				return
			}
			w.sendOnce(step.target, step.request, func(result *command.Result) {
				// Invalid means that the other run has finished.
				if isEnded || !result.Status.IsDefinite() && result.Status != command.StatusInvalid {
					return
				}
				isEnded = true
				remainingCount--
				if remainingCount == 0 {
					w.runStages(stages[1:])
				}
			})
			w.schedule(w.drawDuration(200*millisecond), send)
		}
		w.schedule(w.drawDuration(300*millisecond), send)
		w.schedule(w.drawDuration(3*time.Second), func() {
			w.sendOnce(step.target, step.request, func(result *command.Result) {
				if result.Status == command.StatusInvalid {
					w.count("restore: late key refused")
				}
			})
		})
	}
}

func (w *restoreWorkload) readRow(row *importedRow) {
	mustBeMissing := row.isDeleted || row.origin == rowDeletedInBackup
	mustExist := row.importedVersion != 0 || row.origin == rowInBackup
	w.sendOnce(row.key, command.Command{Kind: command.Get}, func(result *command.Result) {
		switch {
		case result.Refusal == command.RefusalRestoring:
			w.count("restore: client refused")
		case result.Status == command.StatusNotFound && mustExist && !row.isDeletionSent:
			failf("%s is missing, and no Delete of it was sent", row.name)
		case result.Status == command.StatusOK && mustBeMissing:
			failf("%s has version %d after its deletion", row.name, result.Version)
		case result.Status == command.StatusOK && w.isInjecting && w.drawPercent(20):
			row.isDeletionSent = true
			deletion := command.Command{Kind: command.Delete, Condition: command.Condition{ExpectedVersion: result.Version}}
			w.sendOnce(row.key, deletion, func(result *command.Result) { row.isDeleted = row.isDeleted || result.Status == command.StatusOK })
		}
	})
}

func (w *restoreWorkload) importRow(row *importedRow) {
	w.sendOnce(row.key, buildImport(command.ImportArguments{Absent: command.AbsentRefused}), func(result *command.Result) {
		switch {
		case result.Reason == command.ReasonDeleted:
			w.count(fmt.Sprintf("import: %s key stays deleted", row.origin))
		case result.Status != command.StatusOK:
		case row.origin != rowOnlyInImportFile || row.importedVersion != 0:
			failf("an import has created %s again, at version %d", row.name, result.Version)
		default:
			w.count("import: key created")
			row.importedVersion = result.Version
		}
	})
}

// findWrongRow compares the committed state with what the clients know.
func (w *restoreWorkload) findWrongRow() *importedRow {
	index := slices.IndexFunc(w.rows, func(row *importedRow) bool {
		view := row.shard.store.OpenView()
		defer view.Release()
		isFound := false
		view.Range(func(name, _ []byte, _ uint64) bool {
			isFound = string(name) == string(row.name)
			return !isFound
		})
		if isFound {
			return row.isDeleted || row.origin == rowDeletedInBackup
		}
		return !row.isDeletionSent && (row.importedVersion != 0 || row.origin == rowInBackup)
	})
	if index < 0 {
		return nil
	}
	return w.rows[index]
}

func runRestore(c *cluster) {
	s := drawScenario(c.random)
	s.clientCount, s.routerCount, s.paymentInterval = 0, 0, 0
	s.settings.IsForRestore = true
	s.faultDuration, s.faultInterval = 4*time.Second, pick(c.random, 100*millisecond, 400*millisecond)
	c.start(s)
	w := &restoreWorkload{cluster: c}
	for index := range 12 {
		origin := []rowOrigin{rowInBackup, rowInBackup, rowDeletedInBackup, rowOnlyInImportFile}[index%4]
		w.rows = append(w.rows, &importedRow{key: c.buildKey(fmt.Sprint(origin, index), pick(c.random, c.shards[1:]...)), origin: origin})
	}
	stages := w.listRestoreSteps()
	w.runStages(stages[:])
	c.schedule(c.drawDuration(time.Second), func() { w.runStages(stages[:]) })
	c.repeatWhileInjecting(10*millisecond, func() { w.readRow(pick(c.random, w.rows...)) })
	c.repeatWhileInjecting(30*millisecond, func() { w.importRow(pick(c.random, w.rows...)) })
	c.runFaultPhase()
	c.runUntil(progressTimeout, func() string {
		if w.finishedRunCount < 2 {
			return "the healed cluster does not finish both runs of the restore"
		}
		return ""
	})
	c.runFor(3 * time.Second) // for the late steps
	c.runConvergencePhase()
	wrong := w.findWrongRow()
	if wrong != nil {
		failf("the final state of %s contradicts %+v", wrong.name, *wrong)
	}
}

func TestRestoresAndImportsUndoNoDeletion(t *testing.T) {
	runDirectedSeeds(t, 30, runRestore, "restore: client refused", "restore: late key refused", "import: key created",
		"import: restored key stays deleted", "import: deleted key stays deleted", "import: new key stays deleted", "state copies installed")
}
