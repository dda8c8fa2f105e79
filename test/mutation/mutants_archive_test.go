package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "stale_merge_replaces_grown_run", file: "core/archive/catalog.go",
		original: "candidate.tails.Last == extent.Tails.Last", replacement: "candidate.tails.Contains(extent.Tails.Last)",
		testPackage: "core/archive", testName: "TestStaleMergeCannotReplaceARunThatHasGrown",
	}, mutant{
		name: "merge_step_skips_hashes", file: "core/archive/catalog.go",
		original: "extent.Hashes.First == c.runs[start].nextHash", replacement: "extent.Hashes.First >= c.runs[start].nextHash",
		testPackage: "core/archive", testName: "TestMergeStepMustStartWhereThePreviousOneEnded",
	}, mutant{
		name: "damaged_archive_page_is_absent", file: "core/archive/file.go",
		original: `return f.NewDamageError("page %d has a wrong checksum", index)`, replacement: "return nil",
		testPackage: "core/archive", testName: "TestDamageIsNeverAnAbsentRecord",
	}, mutant{
		name: "dropped_archive_file_keeps_horizon", file: "core/archive/catalog.go",
		original: "max(c.lossHorizon, file.MaxTime+1)", replacement: "max(c.lossHorizon, file.MaxTime)",
		testPackage: "core/archive", testName: "TestDroppedFileRaisesTheHorizonAndExpiresNoOther",
	}, mutant{
		name: "young_merge_drops_expired_capture", file: "core/archive/catalog.go",
		original: "if start == 0 {", replacement: "if true {",
		testPackage: "core/archive", testName: "TestExpiryDropsNoRecordBeforeAnOlderOneOfItsHash",
	}, mutant{
		name: "archive_lists_unflushed_rename", file: "daemon/storage/archive.go",
		original:    "cmp.Or(a.directory.syncEntries(), a.directory.fs.SyncDirectory(filepath.Dir(a.directory.path)))",
		replacement: "error(nil)",
		testPackage: "daemon/storage", testName: "TestListedArchiveFileSurvivesPowerLoss",
	})
}
