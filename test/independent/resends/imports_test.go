package resends

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

const (
	importedRowCount = 1500
	importedBalance  = 1000
)

// importRun is a file whose keys with an even index exist before its first run. The ledger has what each key must end with.
type importRun struct {
	*ledger
	arguments []string
	// untouchedIndexes has the rows whose keys no client has written since the first run began, in a random order.
	untouchedIndexes []int
}

func getImportedKey(index int) string { return fmt.Sprint("imported/", index) }

func prepareImport(l *ledger) *importRun {
	c := l.cluster
	var content strings.Builder
	content.WriteString("account,balance\n")
	for index := range importedRowCount {
		fmt.Fprintf(&content, "%s,%d\n", getImportedKey(index), importedBalance)
		l.balances[getImportedKey(index)] = importedBalance
	}
	requireNoError(c.t, os.WriteFile(c.getPath("balances.csv"), []byte(content.String()), 0o600))
	l.runConcurrently(importedRowCount/2, func(index int) error { return l.execute(l.buildCreation(getImportedKey(2*index), 7), "", nil) })
	return &importRun{ledger: l, untouchedIndexes: rand.Perm(importedRowCount), arguments: []string{
		"import", c.getPath("balances.csv"), "--overwrite", "--create-absent",
		"--expect-rows", strconv.Itoa(importedRowCount), "--expect-sum", strconv.Itoa(importedRowCount * importedBalance),
	}}
}

// changeKeys deletes or overwrites count further keys of the file, which its run may or may not have reached.
func (r *importRun) changeKeys(count int) {
	indexes := r.untouchedIndexes[:count]
	r.untouchedIndexes = r.untouchedIndexes[count:]
	r.runConcurrently(count, func(position int) error {
		write := record.Request{Method: record.Put, Key: getImportedKey(indexes[position]), Amount: 1 + rand.Int64N(importedBalance-1), Overwrite: true}
		if indexes[position]%4 == 0 {
			write.Method = record.Delete
			write.Amount = 0
		}
		return r.execute(r.addIdentity(write), "", map[string]int64{write.Key: write.Amount - importedBalance})
	})
}

// interruptRun kills a slow run of the import after action.
func (r *importRun) interruptRun(action func()) {
	ctx, cancel := context.WithCancel(r.cluster.t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = r.cluster.RunCommand(ctx, append(r.arguments, "--max-in-flight", "1")...) // Any ending must be safe.
	}()
	defer func() {
		cancel()
		<-ended
	}()
	action()
}

// finishRun expects the exit code of rows that were not written.
func (r *importRun) finishRun(c *testCluster) {
	c.t.Helper()
	_, err := c.RunCommand(c.t.Context(), r.arguments...)
	if exitError, ok := errors.AsType[*exec.ExitError](err); !ok || exitError.ExitCode() != 3 {
		c.t.Fatalf("the repeat of the import returned %v, expected the exit code 3", err)
	}
}

func TestRepeatedImportUndoesNoWrite(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.writePayments(200) // Their deletions make the import need --create-absent.
		r := prepareImport(l)
		r.interruptRun(func() {
			// Every shard records the run before any row is written.
			c.waitUntil(func() error {
				if response := c.send(record.Request{Method: record.Get, Key: getImportedKey(1)}); !response.Found {
					return fmt.Errorf("the first missing key of the file has %+v", response)
				}
				return nil
			})
			r.changeKeys(100)
		})
		c.runCommand("backup", c.getPath("backup"), "--max-pause", "0s")
		backedUp := l.copyTo(nil)
		for _, index := range r.untouchedIndexes {
			delete(backedUp.balances, getImportedKey(index)) // A restored cluster cannot finish the run.
		}
		for _, inject := range []func(){
			func() { cluster.KillNodes(c.PickMinority()) },
			func() { cluster.KillNodes(c.ListMembers()) },
			c.wipeMinority,
			func() { c.replaceNode(c.ShuffleMembers()[0]) },
		} {
			r.changeKeys(60)
			r.interruptRun(func() {
				inject()
				c.heal()
				r.changeKeys(60)
			})
		}
		r.finishRun(c)
		r.changeKeys(100)
		r.finishRun(c)
		l.verify()

		cluster.KillNodes(c.ListMembers())
		restored := startRestoreTarget(t, "restored", replicaCount, 2)
		restored.runCommand("restore", c.getPath("backup"))
		r.finishRun(restored)
		backedUp.copyTo(restored).verify()
	})
}
