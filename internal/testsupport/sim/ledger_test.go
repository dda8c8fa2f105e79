package sim

import "testing"

// TestLedgerSeeds runs the first seeds that have accounts and payments with legs, and proves that they reach the rare states.
func TestLedgerSeeds(t *testing.T) {
	summary := Summary{Totals: map[string]Total{}}
	for index := range uint64(40) {
		summary.addRun(Run(firstExtendedSeed+ledgerSeedOffset+index*ledgerSeedInterval, nil))
		if len(summary.Failures) > 0 {
			t.Fatal(summary.Failures[0])
		}
	}
	for _, name := range []string{
		"ledger outcome: none", "ledger outcome: canceled", "ledger outcome: asset_mismatch", "ledger outcome: debits_blocked",
		"ledger outcome: destination_above_max_balance", "ledger vote: reserved", "ledger: further payer", "ledger: hold captured",
		"ledger entry: inquire: rejected", "ledger entry: inquire: ok", "ledger entry: transfer: balance_reserved", "snapshot with a decided posting",
		"channel: payment step completed",
	} {
		if summary.Totals[name].SeedCount == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}
