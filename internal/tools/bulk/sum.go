package bulk

import (
	"math/big"

	"bunting.example/wqkv/internal/core/command"
)

// Sum is an exact total of amounts, which can exceed 64 bits. The zero value is 0.
type Sum struct{ total, scratch big.Int }

// AddAmount adds amount to the total.
func (s *Sum) AddAmount(amount int64) { s.total.Add(&s.total, s.scratch.SetInt64(amount)) }

// SubtractAmount subtracts amount, which may be math.MinInt64, from the total.
func (s *Sum) SubtractAmount(amount int64) { s.total.Sub(&s.total, s.scratch.SetInt64(amount)) }

// AddSum adds other to the total.
func (s *Sum) AddSum(other *Sum) { s.total.Add(&s.total, &other.total) }

// AddValue adds value and returns it as amount, if it is a balance.
func (s *Sum) AddValue(value []byte) (amount int64, isBalance bool) {
	amount, isBalance = command.ParseBalance(value)
	s.AddAmount(amount)
	return amount, isBalance
}

func (s *Sum) String() string { return s.total.String() }

// Sums has a total for each name that was added to.
type Sums map[string]*Sum

// AddAmount adds amount to the total of name.
func (s Sums) AddAmount(name string, amount int64) { s.getSum(name).AddAmount(amount) }

// AddSums adds each total of other.
func (s Sums) AddSums(other Sums) {
	for name, sum := range other {
		s.getSum(name).AddSum(sum)
	}
}

func (s Sums) getSum(name string) *Sum {
	if s[name] == nil {
		s[name] = &Sum{}
	}
	return s[name]
}
