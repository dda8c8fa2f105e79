package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "turn_for_caller_past_deadline", file: "core/shard/turns.go",
		original: "queue.waiters[0].deadline != 0 &&", replacement: "false &&",
		testPackage: "core/engine", testName: "TestCallerPastItsDeadlineGetsNoTurn",
	}, mutant{
		name: "turn_for_closed_connection", file: "core/engine/admission.go",
		original: "hosted.DropTurnWaiters(client)", replacement: "_ = hosted",
		testPackage: "core/engine", testName: "TestCallerOfAClosedConnectionGetsNoTurn",
	}, mutant{
		name: "turn_request_ends_with_its_callers", file: "../client/update_merger.go",
		original: "if step == command.TurnWait {", replacement: "if false {",
		testPackage: "../client", testName: "TestWaitingUpdateIsRefusedAndALaterOneUsesItsTurn",
	}, mutant{
		name: "unused_turn_is_kept", file: "../client/update_merger.go", original: "m.releaseTurn()",
		testPackage: "../client", testName: "TestTurnWithoutACallerIsEnded",
	}, mutant{
		name: "update_in_unresolved_write_is_refused", file: "../client/update_backlog.go",
		original: "u.pendingID == (RequestID{})", replacement: "true",
		testPackage: "../client", testName: "TestUpdateInAnUnresolvedWriteIsNotRefused",
	}, mutant{
		name: "burst_of_updates_counts_as_overload", file: "../client/update_backlog.go",
		original: "minGrowthCount = 2", replacement: "minGrowthCount = 1",
		testPackage: "../client", testName: "TestOnlyALastingBacklogShortensTheWaitOfUpdates",
	}, mutant{
		name: "closed_loop_of_updates_stays_an_overload", file: "../client/update_backlog.go",
		original: "b.callCountAfterProbes > b.callCountBeforeProbes*3/4", replacement: "false",
		testPackage: "../client", testName: "TestPoolOfUpdateCallersThatStartsGraduallyIsServed",
	}, mutant{
		name: "overloaded_update_ignores_long_timeout", file: "../client/update_backlog.go",
		original: "max(minDrainTime, u.getTimeout()/drainTimeDivisor)", replacement: "minDrainTime",
		testPackage: "../client", testName: "TestPoolOfUpdateCallersThatStartsGraduallyIsServed",
	}, mutant{
		name: "update_probe_keeps_the_wait", file: "../client/update_backlog.go",
		original:    "drainTime /= 2",
		testPackage: "../client", testName: "TestOpenLoopOfUpdatesStaysAnOverload",
	})
}
