package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "limit_ignores_oversized_peers", file: "core/engine/shard_limit.go",
		original: "return known != nil && slices.Contains(known.oversizedShards, id)", replacement: "return known == nil",
		testPackage: "core/engine", testName: "TestOversizedShardRefusesOnlyItsOwnNewData",
	}, mutant{
		name: "limit_ignores_full_tail", file: "core/shard/limit.go",
		original: " && !s.isTailFull() ||", replacement: " ||",
		testPackage: "core/engine", testName: "TestShardWhoseTailCannotBecomeFileRefusesOnlyItsOwnNewData",
	}, mutant{
		name: "limit_keeps_no_room_for_merges", file: "daemon/node/resources.go",
		original: "minFreeBytes := n.GetDiskLimitBytes()", replacement: "minFreeBytes := n.config.MinFreeDiskBytes",
		testPackage: "daemon/node", testName: "TestNodeRefusesNewDataWhileMergesStillHaveRoom",
	}, mutant{
		name: "limit_ignores_concurrent_saves", file: "daemon/node/archive_host.go",
		original: "freeBytes-savingBytes <", replacement: "freeBytes-descriptor.GetFileBytes() <",
		testPackage: "daemon/node", testName: "TestArchiveFileLeavesMinFreeDiskToTheLog",
	}, mutant{
		name: "fetch_takes_aborted_response_for_damage", file: "daemon/node/archive_transfer.go",
		original: "if errors.Is(err, io.ErrUnexpectedEOF) {", replacement: "if false {",
		testPackage: "daemon/node", testName: "TestFetchTellsBadCopyFromFailedPeer",
	}, mutant{
		name: "maintenance_ignores_archive_copies", file: "monitoring/clusterstatus/maintenance.go",
		original: "if len(status.ShardsLackingCopies) > 0 {", replacement: "if false {",
		testPackage: "monitoring/clusterstatus", testName: "TestCheckMaintenance",
	})
}
