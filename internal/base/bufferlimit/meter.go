package bufferlimit

// UnitBytes is the precision of a Meter.
const UnitBytes = 16 << 10

// Meter charges a sum that changes often to Account, rounded down to UnitBytes. That keeps the budget's mutex
// off the path of small requests; the remainder is part of a connection's fixed cost. It is not safe for concurrent use.
type Meter struct {
	Account *Account
	bytes   int
}

// GetBytes returns the exact sum.
func (m *Meter) GetBytes() int { return m.bytes }

func (m *Meter) computeCharge(deltaBytes int) int {
	return (m.bytes+deltaBytes)&^(UnitBytes-1) - m.bytes&^(UnitBytes-1)
}

// Add changes the sum, as Account.Charge and Account.Release do.
func (m *Meter) Add(deltaBytes int) {
	if chargeBytes := m.computeCharge(deltaBytes); chargeBytes != 0 {
		m.Account.Charge(chargeBytes)
	}
	m.bytes += deltaBytes
}

// Reserve is Add that changes nothing, and returns false, if the account refuses an increase.
func (m *Meter) Reserve(deltaBytes int) bool {
	if chargeBytes := m.computeCharge(deltaBytes); chargeBytes <= 0 {
		m.Add(deltaBytes)
	} else if m.Account.Reserve(chargeBytes) {
		m.bytes += deltaBytes
	} else {
		return false
	}
	return true
}

// Clear releases the whole sum.
func (m *Meter) Clear() { m.Add(-m.bytes) }
