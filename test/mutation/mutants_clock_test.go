package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "shard_clock_restarts_with_each_leader", file: "core/shard/clock.go",
			original: "if !found {", replacement: "if !found || logged.Anchor.BootID != s.env.Host.GetAnchorBootID() {",
			testPackage: "testsupport/sim", testName: "TestLeaderChangesDelayNoExpiry",
		},
		{
			name: "late_reading_of_anchor_hides_gap", file: "core/shard/clock.go",
			original: "!isReadable && uncertainty > minAdvanceInterval &&", replacement: "false &&",
			testPackage: "core/engine", testName: "TestHoldsAreTimelyAtVersion4",
		},
		{
			name: "uncertain_anchor_times_holds_at_version_4", file: "core/shard/clock.go",
			original: "uncertainty <= s.getMaxAnchorUncertainty()", replacement: "uncertainty <= maxAnchorError",
			testPackage: "core/engine", testName: "TestHoldsAreTimelyAtVersion4",
		},
		{
			name: "hold_starts_after_holds_before_gap", file: "core/shard/clock.go",
			original: "return startMs, !s.mayDelayStart(startMs)", replacement: "return startMs, true",
			testPackage: "core/engine", testName: "TestHoldsAreTimelyAtVersion4",
		},
		{
			name: "hold_precedes_unapplied_gap", file: "core/shard/clock.go",
			original: "return isGapUnapplied || ", replacement: "return isGapUnapplied && false || ",
			testPackage: "core/engine", testName: "TestHoldsAreTimelyAtVersion4",
		},
		{
			name: "every_leader_becomes_the_anchor", file: "core/shard/clock.go",
			original: "if !isReadable {", replacement: "if !isReadable || ownBootID != anchor.BootID {",
			testPackage: "testsupport/sim", testName: "TestLeaderChangesDelayNoExpiry",
		},
		{
			name: "timeout_starts_at_lower_bound", file: "core/shard/clock.go",
			original: "(now+uncertainty).Milliseconds()", replacement: "(now+0*uncertainty).Milliseconds()",
			testPackage: "testsupport/sim", testName: "TestLeaderChangesDelayNoExpiry",
		},
		{
			name: "advance_follows_write_of_its_iteration", file: "core/shard/clock.go",
			original: "= s.clock.writtenAt == s.env.Now;", replacement: "= false;",
			testPackage: "core/engine", testName: "TestKeyThatArrivesDuringPauseOfIterationDoesNotExpireEarly",
		},
		{
			name: "resolve_cancels_key_that_restore_lost", file: "tools/backup/restore.go",
			original: "cluster.GetTime().UnixMilli(), retentionMs)", replacement: "time.Time{}.UnixMilli(), retentionMs)",
			testPackage: "tools/backup", testName: "TestRestoreSendsIdempotencyHorizonOfItsTime",
		},
		{
			name: "closing_cancels_hold_that_restore_lost", file: "core/payment/hold.go",
			original: "digest, closing.FirstSentMs)", replacement: "digest, noDeadline)",
			testPackage: "core/payment", testName: "TestClosingCancelsNoHoldThatARestoreLost",
		},
		{
			name: "closing_spares_hold_before_version_3", file: "core/kv/legacy/closing.go",
			original: "(!r.hasVersion3Rules() || ", replacement: "(",
			testPackage: "core/payment", testName: "TestClosingCancelsAnyMissingHoldBeforeVersion3",
		},
		{
			name: "resolve_trusts_presumed_cancellation", file: "core/kv/once.go",
			original: "(!isPresumed || !isForgettable)", replacement: "(!isPresumed || true)",
			testPackage: "core/payment", testName: "TestResolveDoesNotTrustTheCancellationOfAForgottenHold",
		},
		{
			name: "closing_presumes_recent_hold", file: "core/shard/holds.go",
			original: "write.FirstSentMs = -1", replacement: "",
			testPackage: "core/engine", testName: "TestFirstVoidOfAShardDoesNotReportAForgottenKeyAsCanceled",
		},
		{
			name: "cancellations_unbounded_at_limit", file: "core/shard/settling.go",
			original: "s.cancellationsAtLimit++", replacement: "",
			testPackage: "core/engine", testName: "TestSettlingIsAdmittedAtResourceLimit",
		},
		{
			name: "restored_key_ages_with_first_reading", file: "core/kv/legacy/restored_ages.go",
			original: ".clockMs += clockMs", replacement: ".clockMs += 0",
			testPackage: "core/kv/legacy", testName: "TestRestoredIdempotencyKeysKeepTheRestOfTheirRetention",
		},
		{
			name: "late_reading_confirms_bound", file: "core/shard/clock_bounds.go",
			original: "lag > maxAnchorError", replacement: "false",
			testPackage: "core/engine", testName: "TestBoundFromBeforeSuspensionExpiresNoLaterHold",
		},
		{
			name: "clock_reply_counts_from_old_reading", file: "core/shard/clock_query.go",
			original: " && s.isOffsetValidAt(message.Minimum.Milliseconds())", replacement: "",
			testPackage: "core/engine", testName: "TestBoundFromBeforeSuspensionExpiresNoLaterHold",
		},
		{
			name: "old_logged_reading_outlasts_later_advances", file: "core/shard/clock.go",
			original: " || !s.isOffsetValidAt(logged.Ms)", replacement: "",
			testPackage: "core/engine", testName: "TestLoggedReadingFromBeforeSuspensionExpiresNoLaterHold",
		},
	}...)
}
