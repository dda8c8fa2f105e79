package engine_test

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func startLargeWriteCluster(t *testing.T) *cluster {
	t.Parallel()
	return createClusterWithSegments(t, largeSegmentBytes).initialize()
}

func (c *cluster) submitLargePuts(client engine.ClientID, count int) (submitted []*scripted.Request) {
	c.client = client
	for range count {
		submitted = append(submitted, c.SubmitToShard(1, dataShard, c.BuildPut(strings.Repeat("x", 60<<10))))
	}
	return submitted
}

func TestSmallWriteAndLightClientPassLargeWrites(t *testing.T) {
	c := startLargeWriteCluster(t)
	heavy, light := c.submitLargePuts(1, 40), c.submitLargePuts(2, 1)[0]
	c.client = 1
	small := c.SubmitToShard(1, dataShard, c.BuildPut("small"))
	smallVersion, lightVersion := c.ExpectStatus(small, command.StatusOK).Version, c.ExpectStatus(light, command.StatusOK).Version
	var lastVersion uint64
	for index, write := range heavy {
		version := c.ExpectStatus(write, command.StatusOK).Version
		if version <= lastVersion || index >= 10 && version < max(smallVersion, lightVersion) {
			t.Fatalf("large write %d has version %d, expected one above %d, and from the tenth on above %d and %d", index, version, lastVersion, smallVersion, lightVersion)
		}
		lastVersion = version
	}
}

func TestLargeWritesAreBoundedAndAnsweredWithoutAQuorum(t *testing.T) {
	c := startLargeWriteCluster(t)
	c.intercept = func(frame) bool { return true }
	writes := c.submitLargePuts(1, 200)
	if refusal := c.ExpectStatus(writes[len(writes)-1], command.StatusExhausted).Refusal; refusal != command.RefusalQueueFull {
		t.Errorf("the write after 11 MiB has the refusal %v, expected %v", refusal, command.RefusalQueueFull)
	}
	c.ExpectStatus(writes[0], command.StatusUnknown)
	c.ExpectStatus(writes[100], command.StatusUnavailable)
}

func TestLargeWritesThatAreQueuedAtAHandoverAreRedirected(t *testing.T) {
	c := startLargeWriteCluster(t)
	writes := c.submitLargePuts(1, 40)
	c.handOver(1, 2)
	var lastVersion uint64
	redirectCount := 0
	for index, write := range writes {
		switch result := c.WaitForResult(write); {
		case result.Status == command.StatusRedirect:
			redirectCount++
		case result.Status != command.StatusOK || result.Version <= lastVersion:
			t.Fatalf("write %d gave %v with version %d, expected a redirect or a version above %d", index, result.Status, result.Version, lastVersion)
		default:
			lastVersion = result.Version
		}
	}
	read := c.ExpectStatus(c.Submit(2, scripted.BuildGet()), command.StatusOK)
	if redirectCount == 0 || read.Version != lastVersion {
		t.Fatalf("the key has version %d after %d redirects, expected %d and some redirects", read.Version, redirectCount, lastVersion)
	}
}

// K451: large writes waited for up to their whole timeout, and then finished too late.
func TestLargeWriteWaitsForAQuarterOfItsTimeoutAtMost(t *testing.T) {
	const timeout, writeCount = time.Second, 40
	c := startLargeWriteCluster(t)
	c.timeout = timeout
	short := c.submitLargePuts(1, writeCount)
	c.timeout = 10 * timeout
	long := c.submitLargePuts(2, writeCount)
	c.timeout = 0
	c.ExpectStatus(short[0], command.StatusOK)
	c.Now += timeout / 3
	for _, write := range long {
		c.ExpectStatus(write, command.StatusOK)
	}
	for _, write := range short[writeCount/2:] {
		if refusal := c.ExpectStatus(write, command.StatusExhausted).Refusal; refusal != command.RefusalQueueFull {
			t.Fatalf("the refusal is %v, expected %v", refusal, command.RefusalQueueFull)
		}
	}
}
