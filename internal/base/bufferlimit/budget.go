// Package bufferlimit bounds the memory that a process keeps for callers that send or read slowly.
//
// Each connection has an Account in a shared Budget. Refusing callers once the budget is used up would let
// stalled connections lock out all others until a timeout, so the cost falls on the largest accounts instead:
//   - An account may reserve at most half of the budget.
//   - The last quarter is only for accounts within guaranteedBytes, which are never refused.
//   - If the total still passes the limit, the largest accounts are evicted until it does not.
//
// See journal/buffer-limits.md.
package bufferlimit

import "sync"

// guaranteedBytes admits one request or response with the largest value, in any encoding.
const guaranteedBytes = 256 << 10

// Budget is safe for concurrent use, as are its accounts.
type Budget struct {
	limitBytes int

	mutex sync.Mutex
	stats Stats
	// accounts are those with usedBytes above zero, so an Account needs no Close.
	accounts map[*Account]struct{}
}

// Stats is the state of a Budget.
type Stats struct {
	UsedBytes                   int
	RefusalCount, EvictionCount uint64
}

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int) *Budget {
	return &Budget{limitBytes: limitBytes, accounts: map[*Account]struct{}{}}
}

// GetStats returns the current state.
func (b *Budget) GetStats() Stats {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.stats
}

// Account is the share of one connection.
type Account struct {
	budget    *Budget
	evict     func()
	usedBytes int
	isEvicted bool
}

// NewAccount returns an empty account. evict must close its connection; it runs at most once, on a new goroutine.
func (b *Budget) NewAccount(evict func()) *Account { return &Account{budget: b, evict: evict} }

// Reserve charges sizeBytes unless the account has more than its share, and reports whether it did.
func (a *Account) Reserve(sizeBytes int) bool {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	usedBytes := a.usedBytes + sizeBytes
	if a.isEvicted || usedBytes > guaranteedBytes && (usedBytes > b.limitBytes/2 || b.stats.UsedBytes+sizeBytes > b.limitBytes/4*3) {
		b.stats.RefusalCount++
		return false
	}
	a.addBytes(sizeBytes)
	return true
}

// HasSpareCapacity reports whether optional buffers may grow without causing the refusal of necessary ones.
func (a *Account) HasSpareCapacity() bool { return a.HasSpareCapacityFor(0) }

// HasSpareCapacityFor is HasSpareCapacity after a growth by sizeBytes.
func (a *Account) HasSpareCapacityFor(sizeBytes int) bool {
	return a.budget.GetStats().UsedBytes+sizeBytes < a.budget.limitBytes/4
}

// Charge is Reserve for memory that is already allocated and cannot be refused.
func (a *Account) Charge(sizeBytes int) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.addBytes(sizeBytes)
}

// Release returns bytes that were reserved or charged.
func (a *Account) Release(sizeBytes int) { a.Charge(-sizeBytes) }

func (a *Account) addBytes(deltaBytes int) {
	if a.isEvicted {
		return
	}
	b := a.budget
	b.stats.UsedBytes += deltaBytes
	if a.usedBytes += deltaBytes; a.usedBytes == 0 {
		delete(b.accounts, a)
	} else {
		b.accounts[a] = struct{}{}
	}
	for b.stats.UsedBytes > b.limitBytes {
		b.evictLargestAccount()
	}
}

func (b *Budget) evictLargestAccount() {
	var largest *Account
	for account := range b.accounts {
		if largest == nil || account.usedBytes > largest.usedBytes {
			largest = account
		}
	}
	delete(b.accounts, largest)
	largest.isEvicted = true
	b.stats.UsedBytes -= largest.usedBytes
	b.stats.EvictionCount++
	go largest.evict()
}
