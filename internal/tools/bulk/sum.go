package bulk

import (
	"math/big"
	"strconv"
	"strings"
)

// Sum is an exact total of amounts, which can exceed 64 bits. The zero value is 0.
type Sum struct{ total, scratch big.Int }

// AddAmount adds amount to the total.
func (s *Sum) AddAmount(amount int64) { s.total.Add(&s.total, s.scratch.SetInt64(amount)) }

// AddSum adds other to the total.
func (s *Sum) AddSum(other *Sum) { s.total.Add(&s.total, &other.total) }

// AddValue adds value and returns it as amount, if it is a balance.
func (s *Sum) AddValue(value []byte) (amount int64, isBalance bool) {
	amount, isBalance = ParseBalance(string(value))
	s.AddAmount(amount)
	return amount, isBalance
}

func (s *Sum) String() string { return s.total.String() }

// ParseBalance returns 0 and false unless text is an int64 in the one form that Add accepts.
func ParseBalance(text string) (balance int64, isBalance bool) {
	digits := strings.TrimPrefix(text, "-")
	if text != "0" && (digits == "" || digits[0] < '1' || digits[0] > '9') {
		return 0, false
	}
	balance, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, false
	}
	return balance, true
}
