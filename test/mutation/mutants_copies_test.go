package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "log_behind_own_marker_is_intact", file: "daemon/storage/replay.go",
			original: "isBehind && isSameBoot || ", replacement: "",
			testPackage: "daemon/storage", testName: "TestLogBehindMarkerOfItsOwnBootIsDamaged",
		},
		{
			name: "zeroed_tail_is_intact", file: "daemon/storage/replay.go",
			original: "len(decoder.zeroBlocks) > 0", replacement: "false",
			testPackage: "daemon/storage", testName: "TestCopyWithZeroedTailIsDamaged",
		},
		{
			name: "marker_forgets_replaced_boot", file: "daemon/storage/replay.go",
			original: "l.marker.recordReplacedBoot()", replacement: "",
			testPackage: "daemon/storage", testName: "TestMarkerExposesIncompleteCopyAfterDiscardedAttempts",
		},
		{
			name: "zero_blocks_are_not_filled", file: "daemon/storage/replay.go",
			original: "l.fillZeroBlocks(decoder.zeroBlocks)", replacement: "l.fillZeroBlocks(nil)",
			testPackage: "daemon/storage", testName: "TestCopyWithZeroedTailIsDamagedAfterUpgrade",
		},
		{
			name: "faulty_segment_is_recycled", file: "daemon/storage/segments.go",
			original: " && !candidate.isFaulty", replacement: "",
			testPackage: "daemon/storage", testName: "TestRepairedSegmentsAreNotRecycled",
		},
		{
			name: "clear_ignores_unheard_witness", file: "daemon/server/admin_clear_check.go",
			original: "return checkWitnessesAnswered(statuses)", replacement: "return nil",
			testPackage: "daemon/server", testName: "TestClearLostStateOfAllNodesRequiresAllWitnesses",
		},
		{
			name: "log_behind_witness_is_intact", file: "core/engine/witness.go",
			original: "return e.witnesses.isBehindWitness", replacement: "return false",
			testPackage: "daemon/server", testName: "TestClearLostStateRefusesCopiesBehindTheirWitnesses",
		},
	}...)
}
