package payment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/outcome"
)

func addTestHold(table *holdTable, number uint64, deadlineMs int64) {
	added := &hold{deadlineMs: deadlineMs, timeoutMs: 1}
	added.Identity = outcome.Identity{Hash: number}
	added.Amount = 1
	table.addHold(added)
}

func TestListDueReturnsTheEarliestDeadlines(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var table holdTable
		var expected, actual []int64
		clockMs := random.Int64N(50)
		for number := range random.Uint64N(100) {
			deadlineMs := random.Int64N(50) // 0 is a timeout that has not started
			addTestHold(&table, number, deadlineMs)
			if deadlineMs != 0 && deadlineMs <= clockMs {
				expected = append(expected, deadlineMs)
			}
		}
		limit := random.IntN(30)
		for _, due := range table.listDue(clockMs, limit) {
			actual = append(actual, due.deadlineMs)
		}
		slices.Sort(expected)
		expected = expected[:min(limit, len(expected))]
		if !slices.Equal(actual, expected) {
			t.Fatalf("listDue(%d, %d) has the deadlines %v, expected %v", clockMs, limit, actual, expected)
		}
	}
}

// In each tick 16 holds become due, and 16 are released.
func TestConstantBacklogStarvesNoHold(t *testing.T) {
	const batchSize, backlogTicks = 16, 50
	var table holdTable
	for tick := int64(1); tick <= 2000; tick++ {
		for offset := range int64(batchSize) {
			addTestHold(&table, uint64(tick*batchSize+offset), tick)
		}
		if tick <= backlogTicks {
			continue
		}
		for _, due := range table.listDue(tick, batchSize) {
			table.removeHold(due)
		}
		if lagTicks := tick - table.getNextDeadlineMs(); lagTicks > backlogTicks {
			t.Fatalf("at tick %d the oldest hold has been due for %d ticks, expected at most %d", tick, lagTicks, backlogTicks)
		}
	}
}
