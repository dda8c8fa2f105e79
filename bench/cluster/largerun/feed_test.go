package main

import (
	"errors"
	"testing"

	"bunting.example/wqkv/client"
)

func TestFeedCheckerSkipsRepeatsAndFindsGaps(t *testing.T) {
	checker := feedChecker{keys: map[string]keyState{}}
	first := client.Change{Key: "a", Version: 3, Delta: 5, Balance: 105}
	second := client.Change{Key: "a", Version: 4, Delta: -5, Balance: 100}
	for _, change := range []client.Change{first, second, first} {
		checker.addChange(&change)
	}
	if checker.changeCount != 2 || checker.repeatCount != 1 || len(checker.violations) > 0 {
		t.Fatalf("got %+v, expected 2 changes, 1 repeat and no violation", checker)
	}
	checker.addChange(&client.Change{Key: "a", Version: 9, Delta: 1, Balance: 108})
	if len(checker.violations) != 1 {
		t.Fatalf("got the violations %q after a gap, expected one", checker.violations)
	}
}

func TestMissingObservationIsInconclusive(t *testing.T) {
	var outcome verdict
	outcome.verifyObservations(&step{Name: "main", HasFeedConsumer: true, BackupSecond: 1}, []observation{{Step: "main", Observer: "feed"}})
	if err := outcome.buildError(); !errors.Is(err, errInconclusive) {
		t.Fatalf("got %v without a backup, expected %v", err, errInconclusive)
	}
}
