package client_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestUpdateBacklogIsSplitIntoWritesThatFitInATurn(t *testing.T) {
	const callCount, functionDuration, maxCallsPerWrite = 40, 10 * time.Millisecond, 8
	_, c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var callers errgroup.Group
	versions := make([]uint64, callCount)
	for index := range versions {
		callers.Go(func() error {
			entry, err := c.Update(ctx, testKey, func(value []byte, found bool) ([]byte, error) {
				time.Sleep(functionDuration)
				return increment(value, found)
			})
			versions[index] = entry.Version
			return err
		})
	}
	expectError(t, callers.Wait(), nil)
	expectValue(t, c, strconv.Itoa(callCount))
	callCounts := map[uint64]int{}
	for _, version := range versions {
		if callCounts[version]++; callCounts[version] > maxCallsPerWrite {
			t.Fatalf("over %d calls share a write; their versions are %v", maxCallsPerWrite, versions)
		}
	}
}
