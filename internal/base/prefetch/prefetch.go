// Package prefetch starts loading memory into the CPU cache without waiting for it. A plain load would do that too,
// but it keeps every later instruction from retiring, which limits how many misses overlap.
package prefetch

import "unsafe"

// Value prefetches every cache line of *value. value may be nil.
func Value[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Prefix prefetches the first size bytes of *value.
func Prefix[T any](value *T, size uintptr) { prefetchRange(unsafe.Pointer(value), size) }

// Slice prefetches every cache line of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// Append prefetches the unused capacity that the next size bytes appended to data will fill.
func Append(data []byte, size int) { Slice(data[len(data):min(len(data)+size, cap(data))]) }
