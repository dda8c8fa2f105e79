package outcome

// A Transfer with a min_balance of 0 and one without have the same digest. For a plain key they are the same write,
// and protocol version 5 encodes them alike. Only for an account do they differ, so only its record gets a mark: an XOR
// on the fingerprint. A record without a mark matches both forms, and a request whose form is unknown matches both marks.

import "bunting.example/wqkv/internal/core/command"

const (
	absentMinimumMark = 1
	zeroMinimumMark   = 2
)

// getMinimumMark returns 0 for a Transfer whose digest covers its minimum, or whose form is unknown.
func getMinimumMark(transfer *command.Command) uint64 {
	switch {
	case transfer.Transfer.MinBalance != 0 || transfer.Flags&command.FlagPresumedMinimum != 0:
		return 0
	case transfer.HasMinBalance():
		return zeroMinimumMark
	}
	return absentMinimumMark
}

// MarkAccountMinimum makes d the digest to record for transfer, whose first key is an account.
func (d *Digest) MarkAccountMinimum(transfer *command.Command) {
	d.Fingerprint ^= getMinimumMark(transfer)
}

// matchesMinimumMark reports whether mark, the XOR of a record's fingerprint and that of request, is one that request can have left.
func matchesMinimumMark(request *command.Command, mark uint64) bool {
	if request.Kind != command.Transfer {
		return false
	}
	if request.Flags&command.FlagPresumedMinimum != 0 {
		return mark == absentMinimumMark || mark == zeroMinimumMark
	}
	return mark == getMinimumMark(request)
}
