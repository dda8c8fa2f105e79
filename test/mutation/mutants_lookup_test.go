package mutation

func init() {
	for _, added := range []mutant{
		{
			name: "missing_filter_excludes_file", file: "core/lookup/check.go",
			original: "!listed.hasFilter || listed", replacement: "listed.hasFilter && listed",
			testName: "TestChecksReadTheDiskUntilTheFiltersHaveLoaded",
		},
		{
			name: "peer_without_filter_excludes_file", file: "core/lookup/filter_cache.go",
			original: "ok && file.Name == name {\n\t\t\treturn !filter", replacement: "file.Name == name {\n\t\t\treturn !ok || !filter",
			testName: "TestCheckIsAssembledFromTheIntactCopies",
		},
		{
			name: "check_claims_frozen_tail_unread", file: "core/lookup/check.go",
			original: "query.Frozen.VisitRecords(hash, check.AddRecord)", replacement: "",
			testName: "TestCheckCoversTheFrozenTail",
		},
		{
			name: "extended_check_skips_next_file", file: "core/lookup/check.go",
			original: "<= query.Earlier.LastTail", replacement: "<= query.Earlier.LastTail+min(query.Earlier.LastTail, 1)",
			testName: "TestSearchIsExtendedToAFileThatWasAddedMeanwhile",
		},
		{
			name: "extended_check_drops_earlier_records", file: "core/lookup/check.go",
			original: "appendRecords(&check, query.Earlier)", replacement: "",
			testName: "TestExtendedCheckKeepsTheRecordsOfEarlierFiles",
		},
		{
			name: "extended_search_drops_earlier_records", file: "core/lookup/check.go",
			original: "appendRecords(&search.older, query.Earlier)", replacement: "",
			testName: "TestExtendedCheckKeepsTheRecordsOfEarlierFiles",
		},
		{
			name: "search_claims_files_added_meanwhile", file: "core/shard/check.go",
			original:    "case file == nil:",
			replacement: "case file == nil:\nresult.Check.LastTail = s.machine.getOutcomes().GetCatalog().GetLastTail()",
			testName:    "TestSearchIsExtendedToAFileThatWasAddedMeanwhile",
		},
		{
			name: "failed_read_finds_nothing", file: "core/lookup/disk.go",
			original: "if err == nil {", replacement: "if true {",
			testName: "TestUnreadableFileRefusesOnlyTheWritesThatItMayHave",
		},
		{
			name: "peer_reports_failed_read_as_empty", file: "core/lookup/peers.go",
			original: "if finished.isDone {", replacement: "if true {",
			testName: "TestUnreadableFileRefusesOnlyTheWritesThatItMayHave",
		},
		{
			name: "late_search_finds_nothing", file: "core/lookup/search.go",
			original: "Result{UnreadFile: unreadFile})", replacement: "Result{Check: search.buildCheck()})",
			testName: "TestSearchesAreBoundedAndTimeOutWithoutEffect",
		},
		{
			name: "searches_are_unbounded", file: "core/lookup/search.go",
			original: "len(n.searches), MaxSearches)", replacement: "0, MaxSearches)",
			testName: "TestSearchesAreBoundedAndTimeOutWithoutEffect",
		},
		{
			name: "stalled_disk_is_always_asked_first", file: "core/lookup/search.go",
			original: "n.getSource(n.self).predictLatency(now) <= hedgeDelay && ", replacement: "",
			testName: "TestLeaderStopsWaitingForItsStalledDisk",
		},
		{
			name: "offered_filter_is_ignored", file: "core/lookup/offered_filters.go",
			original: "offered.name == name", replacement: "offered.name == name && false",
			testName: "TestLeaderHasTheFilterOfAFileWhenItIsAdded",
		},
		{
			name: "filter_load_waits_for_stalled_disk", file: "core/lookup/filter_loader.go",
			original: "> loadTimeout", replacement: "> 100*loadTimeout",
			testName: "TestLeaderWithStalledDiskFetchesNewFilters",
		},
		{
			name: "stale_check_reaches_client", file: "core/shard/apply.go",
			original: "s.queueRecheck(s.proposals[answeredCount].request, payload)", replacement: "s.respond(s.proposals[answeredCount].request)",
			testName: "TestNewLeaderChecksAgainAfterAnUnappliedAddFile",
		},
		{
			name: "merged_file_counts_as_unreadable", file: "core/shard/check.go",
			original: "!s.machine.getOutcomes().GetCatalog().HasFile(file) || ", replacement: "",
			testName: "TestSearchOfAMergedAndDeletedFileStartsAgain",
		},
		{
			name: "searched_write_passes_later_turn", file: "core/shard/check.go",
			original: "write.receivedAt = s.env.Now", replacement: "",
			testName: "TestSearchThatEndsInATurnWaitsForIt",
		},
		{
			name: "hold_is_logged_without_check", file: "core/shard/holds.go",
			original: "unchecked, check)", replacement: "unchecked, command.Check{LastTail: check.LastTail})",
			testName: "TestEveryKindOfWriteFindsItsOutcomeInAFile",
		},
		{
			name: "limit_ignores_archived_write", file: "core/shard/settling.go",
			original: "HasRecord(&request, command.PeekCheck(body))", replacement: "HasRecord(&request, command.Check{})",
			testName: "TestArchivedWritesAreSettledAtAResourceLimit",
		},
		{
			name: "limit_ignores_archived_resolve", file: "core/shard/settling.go",
			original: "&& store.WouldCancel(&request, command.PeekCheck(body))", replacement: "&& store.WouldCancel(&request, command.Check{})",
			testName: "TestArchivedWritesAreSettledAtAResourceLimit",
		},
		{
			name: "read_only_ignores_archived_write", file: "core/shard/write_settings.go",
			original: "command.PeekCheck(body)", replacement: "command.Check{}",
			testName: "TestArchivedWriteIsAnsweredUnderReadOnly",
		},
		{
			name: "debit_admission_ignores_archived_transfer", file: "core/shard/debit_admission.go",
			original: "command.PeekCheck(body)", replacement: "command.Check{}",
			testName: "TestArchivedTransferIsAnsweredWhileDebitsAreRefused",
		},
		{
			name: "stalled_link_ignores_archived_transfer", file: "core/shard/delivery.go",
			original: "command.PeekCheck(body)", replacement: "command.Check{}",
			testName: "TestArchivedTransferIsAnsweredWhileDebitsAreRefused",
		},
	} {
		added.testPackage = "core/engine"
		mutants = append(mutants, added)
	}
	mutants = append(mutants, mutant{
		name: "extended_check_skips_merged_file", file: "core/lookup/check.go",
		original: "file.Tails.Last <=", replacement: "file.Tails.First <=",
		testPackage: "core/lookup", testName: "TestExtendedCheckReadsAMergedFileThatHasANewerTail",
	}, mutant{
		name: "reply_completes_other_hash", file: "core/lookup/search.go",
		original: "needed.hash == hash && ", replacement: "",
		testPackage: "core/lookup", testName: "TestReplyCompletesOnlyTheReadsThatItNames",
	}, mutant{
		name: "reply_completes_other_file", file: "core/lookup/search.go",
		original: " && needed.file.Name == name", replacement: "",
		testPackage: "core/lookup", testName: "TestReplyCompletesOnlyTheReadsThatItNames",
	}, mutant{
		name: "client_supplies_check", file: "core/command/validate.go",
		original: "c.Flags&FlagChecked != 0", replacement: "false",
		testPackage: "daemon/node", testName: "TestRequestsAreCheckedBeforeTheEngine",
	})
}
