package history

import "bunting.example/wqkv/internal/core/command"

// BuildChange returns r as a client receives it. The result aliases the slices of r.
func (r *Record) BuildChange() command.Change {
	change := command.Change{
		Key:          r.Key,
		Version:      r.Version,
		Kind:         r.Kind.String(),
		Delta:        r.Delta,
		HasBalance:   r.Content == ContentBalance,
		Balance:      r.Balance,
		Counterparty: r.Counterparty,
		TimeMs:       r.TimeMs,
		Origin:       r.Origin,
	}
	change.Legs = command.DecodeKeyLegs(r.Legs)
	if len(change.Legs) == 1 {
		change.Counterparty = change.Legs[0].Counterparty
	}
	if r.Content == ContentValue {
		change.Value = r.Value
		if change.Value == nil {
			change.Value = []byte{}
		}
	}
	return change
}
