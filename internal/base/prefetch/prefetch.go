// Package prefetch asks the CPU to fetch memory that the caller is about to write, so that the cache misses
// overlap. Unlike a load, a prefetch takes ownership of the cache line, and is no data race.
package prefetch

import "unsafe"

// FetchValue starts to fetch all of *value.
func FetchValue[T any](value *T) { fetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// FetchPrefix starts to fetch the first sizeBytes of *value.
func FetchPrefix[T any](value *T, sizeBytes uintptr) { fetchRange(unsafe.Pointer(value), sizeBytes) }
