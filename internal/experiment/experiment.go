// Package experiment rotates settings by the wall clock, so that all machines switch together. It is for one measurement only.
package experiment

import (
	"encoding/json"
	"os"
	"time"
)

// Period is how long each variant lasts.
const Period = 6 * time.Second

// Variant is one element of the JSON array in EXPERIMENT_VARIANTS.
type Variant struct {
	Split, Lease, FewPings, NoQuickAck, Spread, Avoid, Turns, NoHedge bool
	// RoundPercent scales the machine's interval. RoundMicros replaces it.
	RoundPercent, RoundMicros, IterationMicros, EarlyPercent, HedgeMicros, Mode int
}

var variants = func() (parsed []Variant) {
	if json.Unmarshal([]byte(os.Getenv("EXPERIMENT_VARIANTS")), &parsed) != nil {
		return []Variant{{}}
	}
	return parsed
}()

// Get returns the current variant.
func Get() *Variant { return &variants[time.Now().Unix()/int64(Period/time.Second)%int64(len(variants))] }
