package server

import (
	"context"
	"math"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// maxUnavailableFiles bounds a node's status, which a status page collects from every node.
const maxUnavailableFiles = 100

// convertArchiveStatus returns nil for a replica without records in a tail or a file.
func convertArchiveStatus(status *filesync.Status) *wqkvv1.ArchiveStatus {
	if status.FileCount == 0 && status.TailBytes == 0 {
		return nil
	}
	return &wqkvv1.ArchiveStatus{
		FileCount: uint64(status.FileCount), FileBytes: uint64(status.FileBytes), TailBytes: uint64(status.TailBytes),
		MissingCount: uint64(status.MissingCount), MissingBytes: uint64(status.MissingBytes), HistoryBytes: uint64(status.HistoryBytes),
		TailCount: status.TailCount,
	}
}

func (s *server) convertIncompleteMembers(members []filesync.IncompleteMember) (converted []*wqkvv1.IncompleteMember) {
	for _, member := range members {
		converted = append(converted, &wqkvv1.IncompleteMember{Node: s.getNodeName(member.Node), Keeper: s.getNodeName(member.Keeper), Fetching: member.IsFetching})
	}
	return converted
}

func convertLookupCounters(counters lookup.Counters) map[string]uint64 {
	return map[string]uint64{
		"archive_checks": counters.Checks, "archive_searches": counters.Searches, "archive_reads": counters.DiskReads,
		"archive_peer_checks": counters.PeerChecks, "archive_failed_checks": counters.FailedChecks, "archive_rechecks": counters.Rechecks,
	}
}

// addArchiveStatus sets the archive, the unavailable files and the disk forecast of status.
func (s *server) addArchiveStatus(ctx context.Context, status *wqkvv1.NodeStatus, shards []engine.ShardStatus) error {
	for index := range shards {
		shard := &shards[index]
		status.Archive = clusterstatus.SumArchives(status.Archive, convertArchiveStatus(&shard.Archive))
		files := shard.Archive.UnavailableFiles
		for _, file := range files[:min(len(files), maxUnavailableFiles-len(status.UnavailableFiles))] {
			status.UnavailableFiles = append(status.UnavailableFiles, &wqkvv1.UnavailableFile{
				Shard: uint32(shard.Shard), Name: file.Name.String(), SizeBytes: uint64(file.GetFileBytes()),
				RecordCount: uint64(file.RecordCount), LastUnixMs: int64(file.MaxTime) * 1000, Reporters: []string{s.config.Name},
				IsHistory: file.Kind == archive.HistoryKind,
			})
		}
	}
	forecast, err := s.node.GetDiskForecast(ctx)
	if err != nil {
		return err
	}
	status.Disk = &wqkvv1.DiskForecast{
		RoomBytes: uint64(forecast.RoomBytes), GrowthBytesPerDay: forecast.GrowthBytesPerDay, WindowSeconds: forecast.Window.Seconds(),
	}
	days := forecast.ComputeDaysUntilFull()
	if !math.IsInf(days, 1) {
		status.Disk.DaysUntilFull = &days
	}
	return nil
}
