package payment_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// encodeUnloggedGaps returns the field of that name as commit ef65440 logged it, with one gap.
func encodeUnloggedGaps(offsetMs, lastStartMs, gapOffsetMs int64) []byte {
	offsets := binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(nil, offsetMs), lastStartMs), gapOffsetMs)
	return append(codec.AppendBytes(nil, offsets), 0, 0)
}

// drawLegacyAdvance returns an Advance of protocol version 2, 3 or 4.
func drawLegacyAdvance(random *rand.Rand, clockMs, unixMs int64) command.Command {
	advance := command.AdvanceArguments{ClockMs: clockMs, RetentionMs: kvtest.RetentionMs, UnixMs: unixMs * random.Int64N(2)}
	version := min(2+random.IntN(8), 4)
	if version >= 3 {
		advance.SetAnchor(command.ClockAnchor{BootID: 1 + random.Uint64N(2)}, random.Int64N(500))
	}
	if version == 4 {
		wall := command.WallTime{UnixMs: unixMs, UncertaintyMs: 40 * random.Int64N(3), MayFollowGap: random.IntN(2) == 0}
		if random.IntN(10) == 0 {
			wall.UnloggedGaps = encodeUnloggedGaps(unixMs-clockMs-random.Int64N(200), clockMs, unixMs-clockMs-1000)
		}
		advance.SetWallTime(wall)
	}
	return advance.BuildCommand()
}

// Replicas with different checkpoints diverge if a stored entry changes its effect.
func TestEntriesBeforeVersion5ReplayAsReleased(t *testing.T) {
	// The rules of commit ef65440 give this sum of the digests after every entry.
	const expectedSum = 0x72a883181fdeb45a
	var sum uint64
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := kvtest.NewLegacyCluster(t, 1, nil)
		deposit := kvtest.WithKey("deposit", kvtest.BuildAdd("a", 1000))
		deposit.Add.Create = true
		c.Execute(deposit)
		clockMs, unixMs := int64(1), int64(kvtest.StartMs)
		for step := range 100 {
			hold := kvtest.WithKey(fmt.Sprint(random.IntN(step+1)), kvtest.BuildTransfer("a", "b", 1, 1+random.Int64N(3000)))
			hold.Transfer.ClockMs = (clockMs + random.Int64N(500)) * random.Int64N(2)
			switch random.IntN(4) {
			case 0:
				c.Execute(hold)
			case 1:
				c.Execute(kvtest.DeriveCommand(command.Void, hold, 0))
			default:
				elapsedMs := random.Int64N(200)
				clockMs += elapsedMs
				unixMs += elapsedMs + random.Int64N(160) - 80
				c.Shards[0].Execute(drawLegacyAdvance(random, clockMs, unixMs))
			}
			sum += c.Shards[0].ComputeDigest()
			if random.IntN(10) == 0 {
				c.ReloadShard(0)
			}
		}
	}
	if sum != expectedSum {
		t.Fatalf("the sum of the digests is %#x, expected %#x", sum, uint64(expectedSum))
	}
}
