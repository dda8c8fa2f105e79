package sim

import "testing"

// TestLedgerSeeds runs the first seeds that have accounts and payments with legs, and proves that they reach the rare states.
func TestLedgerSeeds(t *testing.T) {
	requireReachedStates(t, Run, firstExtendedSeed+ledgerSeedOffset, ledgerSeedInterval, 40,
		"ledger outcome: none", "ledger outcome: canceled", "ledger outcome: asset_mismatch", "ledger outcome: debits_blocked",
		"ledger outcome: destination_above_max_balance", "ledger vote: reserved", "ledger: further payer", "ledger: hold captured",
		"ledger entry: inquire: rejected", "ledger entry: inquire: ok", "ledger entry: transfer: balance_reserved", "snapshot with a decided posting",
		"channel: payment step completed")
}
