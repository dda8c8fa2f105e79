//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange never faults, whatever the address is.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)
