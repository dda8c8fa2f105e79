// Package invariant stops the process when its own state is inconsistent. A crash costs time, and
// continuing could give a wrong answer. Input from a peer, a client or a disk is validated, never asserted.
package invariant

import "fmt"

// Prefix starts the panic message of every violation.
const Prefix = "invariant violated: "

// Failf panics. Callers test the condition themselves, so that the arguments cost nothing while it is true.
func Failf(format string, arguments ...any) { panic(Prefix + fmt.Sprintf(format, arguments...)) }
