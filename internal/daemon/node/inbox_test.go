package node

import (
	"testing"

	"bunting.example/wqkv/internal/network/poll"
)

func TestInboxKeepsItsBuffersBetweenTicksAndFreesThemAfterABurst(t *testing.T) {
	const iterationsPerTick, burstBytes = 99, 1 << 20
	poller, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	tested := inbox{poller: poller}
	var batch inputs
	frame := make([]byte, burstBytes)
	runIterations := func(count int) {
		for range count {
			tested.pushFrame(1, frame[:100])
			tested.exchangeInputs(&batch)
		}
	}
	countRetainedBytes := func() int { return cap(batch.frameBytes) + cap(tested.pending.frameBytes) }

	for tick := range 10 {
		tested.pushFrame(1, frame)
		runIterations(iterationsPerTick)
		if retainedBytes := countRetainedBytes(); retainedBytes < burstBytes {
			t.Fatalf("the inbox retains %d bytes after tick %d, expected at least %d", retainedBytes, tick, burstBytes)
		}
	}
	runIterations(inboxShrinkIterations)
	if retainedBytes := countRetainedBytes(); retainedBytes > burstBytes/16 {
		t.Errorf("the inbox retains %d bytes after the last burst, expected at most %d", retainedBytes, burstBytes/16)
	}
}
