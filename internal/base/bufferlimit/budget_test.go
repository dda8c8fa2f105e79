package bufferlimit

import (
	"testing"

	"pgregory.net/rapid"

	_ "bunting.example/wqkv/internal/testsupport/rapidseed"
)

func TestLargestAccountPaysForSmallOnes(t *testing.T) {
	budget, evicted := NewBudget(16*guaranteedBytes), make(chan string, 1)
	newAccount := func(name string) *Account { return budget.NewAccount(func() { evicted <- name }) }
	large, medium := newAccount("large"), newAccount("medium")
	if !large.Reserve(8*guaranteedBytes) || large.Reserve(1) {
		t.Error("expected one account to get exactly half of the budget")
	}
	if !medium.Reserve(4*guaranteedBytes) || medium.Reserve(1) {
		t.Error("expected large accounts to get exactly three quarters of the budget")
	}
	for index := range 5 {
		if !newAccount("small").Reserve(guaranteedBytes) {
			t.Errorf("small account %d was refused", index)
		}
	}
	if name := <-evicted; name != "large" || large.Reserve(1) {
		t.Errorf("account %q was evicted, expected the large one, and that it reserves no more", name)
	}
	large.Release(8 * guaranteedBytes)
	if stats := budget.GetStats(); stats != (Stats{UsedBytes: 9 * guaranteedBytes, RefusalCount: 3, EvictionCount: 1}) {
		t.Errorf("stats are %+v", stats)
	}
}

func TestTotalStaysWithinTheLimitAndReturnsToZero(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const limitBytes = 8 * guaranteedBytes
		budget, chargedBytes := NewBudget(limitBytes), map[*Account]int{}
		var accounts []*Account
		for range 12 {
			accounts = append(accounts, budget.NewAccount(func() {}))
		}
		for range 50 {
			account, sizeBytes := rapid.SampledFrom(accounts).Draw(t, "account"), rapid.IntRange(0, 4).Draw(t, "size")*guaranteedBytes/2
			if rapid.Bool().Draw(t, "isForced") {
				account.Charge(sizeBytes)
			} else if !account.Reserve(sizeBytes) {
				continue
			}
			if chargedBytes[account] += sizeBytes; budget.GetStats().UsedBytes > limitBytes {
				t.Fatalf("%d bytes are used; the limit is %d", budget.GetStats().UsedBytes, limitBytes)
			}
		}
		for account, sizeBytes := range chargedBytes {
			account.Release(sizeBytes)
		}
		if usedBytes := budget.GetStats().UsedBytes; usedBytes != 0 || len(budget.accounts) > 0 {
			t.Fatalf("%d bytes and %d accounts remain, expected none", usedBytes, len(budget.accounts))
		}
	})
}
