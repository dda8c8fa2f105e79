package engine

// DiskUsage is the part of a node's disk that grows with its data. The log is bounded by a part of the state.
type DiskUsage struct {
	// ArchiveBytes is the size of the files that the replicas should have.
	ArchiveBytes int64
	// GrowthBytes is what writes have added to the replicas since the last sample, less what deletes and expiry have freed.
	// A replica that arrives, leaves or recovers adds nothing.
	GrowthBytes int64
	// HistoryBytes is the part of ArchiveBytes that has history. GrowthBytes includes the other two.
	HistoryBytes, AddedHistoryBytes, ExpiredHistoryBytes int64
}

func (h *hostedShard) estimateDiskBytes() int64 {
	return h.EstimateDataBytes() + h.GetFiles().GetListedBytes()
}

// SampleDiskUsage visits every replica, and waits for no apply job.
func (e *Engine) SampleDiskUsage() (usage DiskUsage) {
	for _, hosted := range e.shardList {
		previousBytes := hosted.sampledDiskBytes
		hosted.sampledDiskBytes = 0
		historyGrowthBytes := hosted.GetFiles().GetHistoryBytes() - hosted.sampledHistoryBytes
		hosted.sampledHistoryBytes += historyGrowthBytes
		usage.HistoryBytes += hosted.sampledHistoryBytes
		usage.ArchiveBytes += hosted.GetFiles().GetListedBytes()
		if !hosted.IsAvailable() || hosted.IsRecovering() {
			continue
		}
		// An empty replica counts as one byte, so that its first data is growth.
		hosted.sampledDiskBytes = hosted.estimateDiskBytes() + 1
		if previousBytes > 0 {
			usage.GrowthBytes += hosted.sampledDiskBytes - previousBytes
			// A replica seldom gains a file and loses another between two samples.
			usage.AddedHistoryBytes += max(historyGrowthBytes, 0)
			usage.ExpiredHistoryBytes += max(-historyGrowthBytes, 0)
		}
	}
	return usage
}
