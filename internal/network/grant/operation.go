// Package grant limits a certificate to some operations on some key prefixes. It only narrows what the certificate's role allows.
//
// Every data request becomes a command.Command, whatever its interface, and CheckCommand denies a kind for which it has no rule.
package grant

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
)

// Operation is a set of operations. docs/security.md says what each allows.
type Operation uint32

// The operations.
const (
	Read Operation = 1 << iota
	Scan
	History
	Watch
	Export
	Put
	Delete
	Add
	Import
	TransferFrom
	TransferTo
	Overdraw
	Hold
	Capture
	Void
	CreateAccount
	UpdateAccount
)

// operationNames is indexed by the operation's bit.
var operationNames = []string{
	"read", "scan", "history", "watch", "export", "put", "delete", "add", "import",
	"transfer_from", "transfer_to", "overdraw", "hold", "capture", "void", "create_account", "update_account",
}

var aliases = map[string]Operation{"transfer": TransferFrom | TransferTo, "all": 1<<len(operationNames) - 1}

// String names the first operation of o.
func (o Operation) String() string { return operationNames[bits.TrailingZeros32(uint32(o))] }

func parseOperation(name string) (Operation, error) {
	if index := slices.Index(operationNames, name); index >= 0 {
		return 1 << index, nil
	}
	if operations, found := aliases[name]; found {
		return operations, nil
	}
	return 0, fmt.Errorf("operation is %.40q, expected one of %s", name, strings.Join(slices.Concat(operationNames, slices.Sorted(maps.Keys(aliases))), ", "))
}
