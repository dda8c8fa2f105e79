package admission

// GetWeight counts each full KiB of a request as one more request, so that a limit on weight also bounds memory.
func GetWeight(sizeBytes int) int { return 1 + sizeBytes>>10 }

// HasShare reports whether a holder of own out of total may take more of a resource with the given limit.
// Above the limit, a further quarter is open to those that hold less than is left of it. So the requests
// for a shard without a quorum, or of one caller, never block the others.
func HasShare(own, total, limit int) bool {
	return total < limit || own+total <= limit+limit/4
}
