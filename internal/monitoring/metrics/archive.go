package metrics

import "bunting.example/wqkv/internal/core/filesync"

const secondsPerDay = 86400

func (s *NodeState) collectArchive(e emitter) {
	var total filesync.Status
	var unavailableCount, lackingCount, refusingCount float64
	for index := range s.Status.Shards {
		shard := &s.Status.Shards[index]
		total.FileCount += shard.Archive.FileCount
		total.FileBytes += shard.Archive.FileBytes
		total.MissingCount += shard.Archive.MissingCount
		total.MissingBytes += shard.Archive.MissingBytes
		total.TailBytes += shard.Archive.TailBytes
		unavailableCount += float64(len(shard.Archive.UnavailableFiles))
		lackingCount += convertBool(shard.Archive.LacksCopies)
		refusingCount += convertBool(shard.ResourceLimit != "")
	}
	e.emitGauge("archive_files", "Archive files that this node's replicas should have.", float64(total.FileCount))
	e.emitGauge("archive_bytes", "Size of those files.", float64(total.FileBytes))
	e.emitGauge("archive_missing_files", "Archive files of which this node has no intact copy yet.", float64(total.MissingCount))
	e.emitGauge("archive_missing_bytes", "Size of those files.", float64(total.MissingBytes))
	e.emitGauge("archive_unavailable_files", "Missing files that no node within reach could provide; at most 100 per replica.", unavailableCount)
	e.emitGauge("archive_tail_bytes", "Outcomes in memory that are not in an archive file yet.", float64(total.TailBytes))
	e.emitGauge("shards_lacking_copies", "Shards that this node leads with an archive file on fewer replicas than it should be.", lackingCount)
	e.emitGauge("shards_refusing_data", "Shards that this node leads and that refuse new data at a memory or disk limit.", refusingCount)

	e.emitGauge("disk_room_bytes", "Disk space that the node can use before it refuses new data.", float64(s.Forecast.RoomBytes))
	e.emitGauge("disk_growth_bytes_per_day", "Growth of this node's replicas in the last day, or since its start.", s.Forecast.GrowthBytesPerDay)
	e.emitGauge("disk_seconds_until_full", "Time in which that growth uses up that room; +Inf without growth.", s.Forecast.ComputeDaysUntilFull()*secondsPerDay)
}
