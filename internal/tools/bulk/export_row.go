package bulk

import "bunting.example/wqkv/internal/core/command"

// ExportRow is one key of an export.
type ExportRow struct {
	Key, Value []byte
	// Held is what the key has on hold or in transit, as a decimal integer.
	Held string
	// Account is nil for a plain key.
	Account *command.Account
}
