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
	var writes []*scripted.Request
	for len(writes) < 600 { // in parts, which the queue of all requests takes
		writes = append(writes, c.submitLargePuts(1, 25)...)
		c.Advance(stepInterval)
	}
	if refusal := c.ExpectStatus(writes[len(writes)-1], command.StatusExhausted).Refusal; refusal != command.RefusalQueueFull {
		t.Errorf("the write after 35 MiB has the refusal %v, expected %v", refusal, command.RefusalQueueFull)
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

// countLargeWritesBesideSmallOnes returns how many of writes finish in 3 s. delay stalls a majority of the disks at every fifth small write.
func (c *cluster) countLargeWritesBesideSmallOnes(writes []*scripted.Request, delay time.Duration) (finishedCount int) {
	for deadline, index := c.Now+3*time.Second, 0; c.Now < deadline; index++ {
		small := c.submitFrom(2, 0, c.BuildPut("small"))
		if index%5 == 0 {
			c.nodes[1].diskStalled, c.nodes[2].diskStalled, c.nodes[3].diskStalled = true, true, true
			c.Advance(delay)
			c.nodes[1].diskStalled, c.nodes[2].diskStalled, c.nodes[3].diskStalled = false, false, false
		}
		c.ExpectStatus(small, command.StatusOK)
		c.Advance(20 * time.Millisecond)
	}
	for _, write := range writes {
		if write.IsAnswered && write.Status == command.StatusOK {
			finishedCount++
		}
	}
	return finishedCount
}

// K336
func TestLargeWritesSlowDownWhileSmallOnesAreDelayed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		delay              time.Duration
		minCount, maxCount int
	}{{0, 100, 200}, {40 * time.Millisecond, 40, 65}} {
		c := createClusterWithSegments(t, largeSegmentBytes).initialize()
		c.countLargeWritesBesideSmallOnes(nil, 0)
		count := c.countLargeWritesBesideSmallOnes(c.submitLargePuts(1, 200), test.delay)
		if count < test.minCount || count > test.maxCount {
			t.Errorf("%d large writes finished beside delays of %v, expected %d to %d", count, test.delay, test.minCount, test.maxCount)
		}
	}
}

func TestQueuedLargeWriteIsRefusedBeforeItsDeadline(t *testing.T) {
	const timeout = time.Second
	c := startLargeWriteCluster(t)
	c.submitFrom(2, 0, c.BuildPut("small"))
	c.timeout = timeout
	writes := c.submitLargePuts(1, 100)
	c.timeout = 0
	for deadline := c.Now + timeout*9/10; c.Now < deadline; c.Advance(50 * time.Millisecond) {
		c.submitFrom(2, 0, c.BuildPut("small"))
	}
	if last := writes[len(writes)-1]; !last.IsAnswered || last.Status != command.StatusExhausted {
		t.Fatalf("the last write has the result %+v, expected a refusal by now", last.Result)
	}
}

// K436: delays of small writes kept the rate at 1 MiB/s, although large writes were being refused.
func TestLongWaitOfLargeWritesRaisesTheirRate(t *testing.T) {
	const writeCount = 75
	c := startLargeWriteCluster(t)
	c.countLargeWritesBesideSmallOnes(nil, 0)
	c.timeout = 4 * time.Second
	writes := c.submitLargePuts(1, writeCount)
	c.timeout = 0
	count := c.countLargeWritesBesideSmallOnes(writes, 40*time.Millisecond)
	if count != writeCount {
		t.Errorf("%d large writes finished, expected all %d", count, writeCount)
	}
}
