package sim

import (
	"fmt"
	"testing"
)

// The limits are in virtual time, so the machine's load does not affect them.
func TestOnsetStaysWithinItsSlowHops(t *testing.T) {
	for _, name := range []string{"onset-3-of-9", "onset-4-of-9", "onset-4-disks"} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				config := buildSmallOnsetConfig(name, seed)
				config.RatePerNode = 300
				config.Seconds = 4
				report, err := RunOnset(config)
				if err != nil {
					t.Fatal(err)
				}
				if p999 := report.WriteP999BySecond[0]; p999 > config.MaxWriteP999 || report.FailedCount > 0 {
					t.Errorf("write p99.9 is %v and %d calls failed, expected at most %v and 0", p999, report.FailedCount, config.MaxWriteP999)
				}
			})
		}
	}
}
