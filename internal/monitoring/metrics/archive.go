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
		total.HistoryBytes += shard.Archive.HistoryBytes
		total.MissingCount += shard.Archive.MissingCount
		total.MissingBytes += shard.Archive.MissingBytes
		total.TailBytes += shard.Archive.TailBytes
		unavailableCount += float64(len(shard.Archive.UnavailableFiles))
		lackingCount += convertBool(shard.Archive.LacksCopies)
		refusingCount += convertBool(shard.ResourceLimit != "")
	}
	e.emitGauge("archive_files", "Archive files that this node's replicas should have.", float64(total.FileCount))
	e.emitGauge("archive_bytes", "Size of the archive files that this node's replicas should have.", float64(total.FileBytes))
	e.emitGauge("archive_history_bytes", "The part of wqkv_archive_bytes that is history.", float64(total.HistoryBytes))
	e.emitGauge("archive_missing_files", "Archive files of which this node has no intact copy yet.", float64(total.MissingCount))
	e.emitGauge("archive_missing_bytes", "Size of the archive files of which this node has no intact copy yet.", float64(total.MissingBytes))
	e.emitGauge("archive_unavailable_files", "Missing files that no node within reach could provide; at most 100 per replica.", unavailableCount)
	e.emitCounter("archive_repairs_total", "Damaged or removed archive files that this node has replaced from peers.", s.ArchiveRepairCount)
	e.emitCounter("archive_failed_jobs_total", "Builds, saves and deletions of archive files that have failed on this node.", s.FailedArchiveJobCount)
	e.emitGauge("archive_tail_bytes", "Outcomes and changes in memory that are not in an archive file yet.", float64(total.TailBytes))
	e.emitGauge("shards_lacking_copies", "Shards that this node leads with an archive file on fewer replicas than it should be.", lackingCount)
	e.emitGauge("shards_refusing_data", "Shards that this node leads and that refuse new data at a memory or disk limit.", refusingCount)

	lookups := &s.Status.Lookups
	e.emitCounter("archive_checks_total", "Writes that this node has checked against the archive, as the leader.", lookups.Checks)
	e.emitCounter("archive_searches_total", "Checks that the filters in memory did not settle.", lookups.Searches)
	e.emitCounter("archive_reads_total", "Lookups in this node's archive files, also for peers.", lookups.DiskReads)
	e.emitCounter("archive_peer_checks_total", "Requests to peers to read a file that was missing, damaged or late here.", lookups.PeerChecks)
	e.emitCounter("archive_failed_checks_total", "Checks without a result, whose writes were refused.", lookups.FailedChecks)
	e.emitCounter("archive_rechecks_total", "Writes that were checked again, because the archive gained a file before they applied.", lookups.Rechecks)
	e.emitGauge("archive_pending_checks", "Checks that wait for a read.", float64(lookups.PendingChecks))
	e.emitGauge("archive_filter_bytes", "Memory of the archive's filters.", float64(lookups.FilterBytes))
	e.emitGauge("archive_all_filter_bytes", "Memory that the filters of all this node's archive files would take.", float64(lookups.AllFilterBytes))

	e.emitGauge("disk_room_bytes", "Disk space that the node can use before it refuses new data.", float64(s.Forecast.RoomBytes))
	e.emitGauge("disk_growth_bytes_per_day", "Growth of this node's replicas in the last day, or since its start.", s.Forecast.GrowthBytesPerDay)
	e.emitGauge("disk_seconds_until_full", "Time in which wqkv_disk_growth_bytes_per_day uses up wqkv_disk_room_bytes; +Inf without growth.", s.Forecast.ComputeDaysUntilFull()*secondsPerDay)
}
