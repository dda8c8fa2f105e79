package loadgen

import (
	"bytes"
	"strconv"
	"strings"

	"bunting.example/wqkv/internal/core/command"
)

// A run recognises its own accounts by their balance, which stays in a band
// that no real account reaches. Every Add carries the band as its bounds and
// every compare-and-set checks it, so no other value is ever modified.
const (
	initialBalance  = 7_315_000_000_000
	minBalance      = initialBalance - 5_000_000_000
	maxBalance      = initialBalance + 5_000_000_000
	balanceDigits   = 13
	minIndexDigits  = 8
	maxIndexDigits  = 10
	maxAccountDelta = 100
)

var padding = bytes.Repeat([]byte{' '}, command.MaxValueBytes)

// Key indexes below KeyCount are accounts; KeyCount itself is the hot key, and the next is the fee account of Checkout.
func (p *Plan) isHot(index int) bool { return index >= p.KeyCount }

func (p *Plan) hasHotKey() bool {
	return p.Workload == Merchant || p.Workload == Payments && p.PaymentPattern != AmongAccounts
}

// countIndexes returns the number of keys, the hot keys included.
func (p *Plan) countIndexes() int {
	if p.PaymentPattern == Checkout {
		return p.KeyCount + 2
	}
	if p.hasHotKey() {
		return p.KeyCount + 1
	}
	return p.KeyCount
}

// getPartition returns the key indexes that one generator loads and verifies.
func (p *Plan) getPartition(generatorIndex int) (first, end int) {
	count := p.countIndexes()
	return count * generatorIndex / p.GeneratorCount, count * (generatorIndex + 1) / p.GeneratorCount
}

// findPartition returns the generator whose partition contains the key index.
func (p *Plan) findPartition(index int) (generatorIndex int) {
	return ((index+1)*p.GeneratorCount - 1) / p.countIndexes()
}

func (p *Plan) appendKey(dst []byte, index int) []byte {
	if index > p.KeyCount {
		return append(append(dst, p.HotKey...), "/fees"...)
	}
	if p.isHot(index) {
		return append(dst, p.HotKey...)
	}
	var buffer [maxIndexDigits]byte
	digits := strconv.AppendInt(buffer[:0], int64(index), 10)
	dst = append(dst, p.KeyPrefix...)
	dst = append(dst, "00000000"[min(len(digits), minIndexDigits):]...)
	return append(dst, digits...)
}

func (p *Plan) formatKey(index int) string { return string(p.appendKey(nil, index)) }

// findAccount returns the index of the account named key.
func (p *Plan) findAccount(key string) (index int, found bool) {
	index, err := strconv.Atoi(strings.TrimPrefix(key, p.KeyPrefix))
	return index, err == nil && index >= 0 && index < p.KeyCount && p.formatKey(index) == key
}

// appendValue appends balance, padded to ValueSize unless index is the hot key.
func (p *Plan) appendValue(dst []byte, index int, balance int64) []byte {
	dst = strconv.AppendInt(dst, balance, 10)
	if p.ValueSize == 0 || p.isHot(index) {
		return dst
	}
	return append(dst, padding[:p.ValueSize-balanceDigits]...)
}

// parseValue returns the balance in value, and whether a run may modify it.
func (p *Plan) parseValue(index int, value []byte) (balance int64, isOwned bool) {
	if len(value) > balanceDigits && bytes.HasPrefix(padding, value[balanceDigits:]) {
		value = value[:balanceDigits]
	}
	balance, err := strconv.ParseInt(string(value), 10, 64)
	return balance, err == nil && (p.isHot(index) || balance >= minBalance && balance <= maxBalance)
}
