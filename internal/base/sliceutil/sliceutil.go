// Package sliceutil allocates and shrinks slices whose capacity is counted as memory.
package sliceutil

import "slices"

// AllocateBytes returns an empty slice of at least the given capacity. Unlike
// make, it exposes the whole size class, so the rounding is used and accounted for.
func AllocateBytes(capacity int) []byte { return slices.Grow([]byte(nil), capacity) }

// ReallocateBytes returns a copy of data with at least the given capacity.
func ReallocateBytes(data []byte, capacity int) []byte {
	return append(AllocateBytes(capacity), data...)
}

// DeleteElements is slices.Delete that also frees mostly unused capacity.
func DeleteElements[T any](elements []T, start, end int) []T {
	elements = slices.Delete(elements, start, end)
	if len(elements) <= cap(elements)/4 {
		return append([]T(nil), elements...)
	}
	return elements
}
