package storage_test

import (
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
)

func TestScrubAcceptsEveryOwnChange(t *testing.T) {
	m, _ := openPopulatedStore(t)
	done := make(chan error, 1)
	go func() { done <- m.runWorkload(rand.New(rand.NewPCG(1, 1)), 400, 10<<10) }()
	for len(done) == 0 {
		requireNoError(t, m.store.Scrub(func() bool { return true }, func(damage storage.Damage) { t.Errorf("false report: %+v", damage) }))
	}
	requireNoError(t, <-done)
}
