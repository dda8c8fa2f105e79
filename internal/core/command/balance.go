package command

import "math"

// MaxBalanceDigits is the length of math.MaxInt64. Any number of that many digits fits a uint64.
const MaxBalanceDigits = 19

// ParseBalance accepts only the form that Add writes: no plus sign, leading zero or "-0". It returns 0 for any other
// value. Unlike strconv.ParseInt it allocates no error, which a Put of a short text would otherwise pay for.
func ParseBalance(value []byte) (balance int64, valid bool) {
	digits := value
	limit := uint64(math.MaxInt64)
	isNegative := len(value) > 0 && value[0] == '-'
	if isNegative {
		digits = value[1:]
		limit++
	}
	if len(digits) == 0 || len(digits) > MaxBalanceDigits || digits[0] == '0' && len(value) > 1 {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range digits {
		if digit-'0' > 9 {
			return 0, false
		}
		magnitude = 10*magnitude + uint64(digit-'0')
	}
	switch {
	case magnitude > limit:
		return 0, false
	case isNegative:
		return -int64(magnitude), true
	}
	return int64(magnitude), true
}
