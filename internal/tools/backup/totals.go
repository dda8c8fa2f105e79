package backup

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

// Amounts are money in a snapshot, as decimal integers.
type Amounts struct {
	// Balances is the sum of the values that are integers.
	Balances string `json:"balances"`
	Held     string `json:"held"`
	// InTransit is what payments that can no longer be lost have yet to add to the other two.
	InTransit string `json:"in_transit"`
	Sum       string `json:"sum"`
}

// Totals are the Amounts of all keys, whatever their assets.
type Totals struct {
	Amounts
	// Assets divides them by asset. It is absent without accounts. Plain keys count under default_asset, even if that is empty.
	Assets map[string]Amounts `json:"assets,omitempty"`
}

// plainAsset stands for that of the keys that are no accounts.
const plainAsset = ""

type amountSums struct{ balances, held, inTransit bulk.Sum }

func (s *amountSums) addSums(other *amountSums) {
	s.balances.AddSum(&other.balances)
	s.held.AddSum(&other.held)
	s.inTransit.AddSum(&other.inTransit)
}

func (s *amountSums) formatAmounts() Amounts {
	var sum bulk.Sum
	for _, part := range []*bulk.Sum{&s.balances, &s.held, &s.inTransit} {
		sum.AddSum(part)
	}
	return Amounts{s.balances.String(), s.held.String(), s.inTransit.String(), sum.String()}
}

// moneyTally sums by asset. A value or a hold does not show its key's asset, so it counts as plain until moveToAccount. The zero value is empty.
type moneyTally struct {
	plain   amountSums
	byAsset map[string]*amountSums
}

func (t *moneyTally) getAmounts(asset string) *amountSums {
	if asset == plainAsset {
		return &t.plain
	}
	if t.byAsset == nil {
		t.byAsset = map[string]*amountSums{}
	}
	if t.byAsset[asset] == nil {
		t.byAsset[asset] = &amountSums{}
	}
	return t.byAsset[asset]
}

func (t *moneyTally) moveToAccount(account command.Account) {
	sums := t.getAmounts(account.Asset)
	sums.balances.AddAmount(account.Balance)
	sums.held.AddAmount(account.HeldAmount)
	t.plain.balances.SubtractAmount(account.Balance)
	t.plain.held.SubtractAmount(account.HeldAmount)
}

func (t *moneyTally) addTally(other *moneyTally) {
	t.plain.addSums(&other.plain)
	for asset, sums := range other.byAsset {
		t.getAmounts(asset).addSums(sums)
	}
}

func (t *moneyTally) buildTotals(defaultAsset string) *Totals {
	var all amountSums
	all.addSums(&t.plain)
	for _, sums := range t.byAsset {
		all.addSums(sums)
	}
	totals := &Totals{Amounts: all.formatAmounts()}
	if len(t.byAsset) == 0 {
		return totals
	}
	totals.Assets = map[string]Amounts{}
	for asset, sums := range t.byAsset {
		totals.Assets[asset] = sums.formatAmounts()
	}
	if t.plain.formatAmounts() != new(amountSums).formatAmounts() {
		var merged amountSums
		merged.addSums(&t.plain)
		if accounts, ok := t.byAsset[defaultAsset]; ok {
			merged.addSums(accounts)
		}
		totals.Assets[defaultAsset] = merged.formatAmounts()
	}
	return totals
}
