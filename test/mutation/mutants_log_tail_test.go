package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "corrupt_tail_is_torn", file: "daemon/storage/replay.go",
			original: "len(decoder.corruptBlocks) > 0", replacement: "false",
			testPackage: "core/engine", testName: "TestCorruptLogTailsOfAllCopiesGiveNoStaleRead",
		},
		{
			name: "sector_checksum_ignores_its_file", file: "daemon/storage/sector_format.go",
			original: "(f.originBlock+blockIndex)", replacement: "blockIndex",
			testPackage: "daemon/storage", testName: "TestContentOfAnotherSegmentIsDamage",
		},
		{
			name: "sector_checksum_ignores_its_block", file: "daemon/storage/sector_format.go",
			original: "(f.originBlock+blockIndex)", replacement: "f.originBlock",
			testPackage: "daemon/storage", testName: "TestCorruptSectorAtOrAfterTheEndOfTheLogIsDamage",
		},
		{
			name: "two_segments_share_an_origin", file: "daemon/storage/replay.go",
			original: "earlier.format == format", replacement: "false",
			testPackage: "daemon/storage", testName: "TestContentOfAnotherSegmentIsDamage",
		},
		{
			name: "segment_has_a_later_origin", file: "daemon/storage/sector_format.go",
			original: "format.originBlock > firstBlock", replacement: "false",
			testPackage: "daemon/storage", testName: "TestContentOfAnotherSegmentIsDamage",
		},
		{
			name: "misplaced_segment_is_unwritten", file: "daemon/storage/replay.go",
			original: "stored.computeOriginChecksum(l.segments) != stored.originChecksum", replacement: "false",
			testPackage: "daemon/storage", testName: "TestContentOfDeletedSegmentIsDamage",
		},
		{
			name: "origin_checksum_ignores_the_name", file: "daemon/storage/sector_format.go",
			original: "PutUint64(encoded[:], candidate.firstBlock)", replacement: "PutUint64(encoded[:], 0)",
			testPackage: "daemon/storage", testName: "TestSwapOfRecycledSegmentsIsDamage",
		},
		{
			name: "torn_block_is_complete", file: "daemon/storage/sector_format.go",
			original: "byteOrder.Uint64(block) != blockChecksum", replacement: "false",
			testPackage: "daemon/storage", testName: "TestEveryMixOfOldAndNewSectorsIsIncomplete",
		},
		{
			name: "corrupt_sectors_are_reset_before_damage_is_recorded", file: "daemon/storage/replay.go",
			original: "updated := stored\n", replacement: "updated := stored\n_ = l.resetBlocks(decoder.corruptBlocks)\n",
			testPackage: "daemon/storage", testName: "TestTailDamageSurvivesCrashAtEveryOperationOfItsRecovery",
		},
		{
			name: "unread_blocks_are_recycled", file: "daemon/storage/replay.go",
			original: "stored.start.block > stored.firstBlock", replacement: "false",
			testPackage: "daemon/storage", testName: "TestCorruptSectorBeforeTheStartOfTheLogIsNoLaterDamage",
		},
		{
			name: "scrub_resets_written_block", file: "daemon/storage/unwritten.go",
			original: "firstBlock = max(firstBlock, next.block)", replacement: "_ = next",
			testPackage: "daemon/storage", testName: "TestScrubKeepsBatchThatReplacedACorruptSector",
		},
		{
			name: "legacy_blocks_after_the_switch_are_unwritten", file: "daemon/storage/replay.go",
			original: " || hasMisplacedSegment", replacement: " || hasMisplacedSegment && !l.hasLegacySegmentFrom(next.block)",
			testPackage: "daemon/storage", testName: "TestLossOfFirstSegmentAfterTheSwitchIsDamage",
		},
		{
			name: "switch_keeps_unlisted_segments", file: "daemon/storage/legacy_format.go",
			original: "l.removeFiles(segmentPrefix, removed)", replacement: "l.removeFiles(segmentPrefix, removed[:0])",
			testPackage: "daemon/storage", testName: "TestFormatSwitchIsRepeatedAfterRetryableErrors",
		},
		{
			name: "legacy_segment_is_recycled_after_the_switch", file: "daemon/storage/segments.go",
			original: "candidate.isLegacy() != l.manifest.current.hasSectorChecksums", replacement: "true",
			testPackage: "daemon/storage", testName: "TestLegacySegmentsAreNotRecycledAfterTheSwitch",
		},
		{
			name: "log_format_switches_before_the_raise", file: "daemon/node/cluster_map.go",
			original: "saved.Supports(protocol.Version5)", replacement: "true",
			testPackage: "daemon/node", testName: "TestLogGetsSectorChecksumsWithTheMapOfVersion5",
		},
	}...)
}
