package mutation

func init() {
	const (
		conversion  = "core/outcome/version.go"
		beforeRaise = "TestKeyForgottenBeforeVersion5IsRefusedWithFirstSend"
	)
	mutants = append(mutants, mutant{
		name: "raise_drops_idempotency_horizon", file: conversion, testPackage: "core/outcome", testName: beforeRaise,
		original: "min(s.idempotencyHorizonMs, arguments.UnixMs)", replacement: "0",
	}, mutant{
		name: "raise_keeps_future_horizon", file: conversion, testPackage: "core/outcome", testName: beforeRaise,
		original: "min(s.idempotencyHorizonMs, arguments.UnixMs)", replacement: "s.idempotencyHorizonMs",
	}, mutant{
		name: "raise_has_no_wall_time", file: "core/shard/version.go", testPackage: "core/engine", testName: "TestRaiseKeepsHorizonOfForgottenKeys",
		original: "UnixMs: s.env.Host.ReadWallTime().LatestMs", replacement: "UnixMs: 0",
	}, mutant{
		name: "old_restore_admits_future_first_sends", file: "core/outcome/backup_horizons.go",
		testPackage: "core/outcome", testName: "TestRestoreWithoutHorizonsRefusesEarlierFirstSends",
		original: "s.idempotencyHorizonMs, s.lostHorizonMs)", replacement: "s.idempotencyHorizonMs)",
	}, mutant{
		name: "leader_expires_restored_keys", file: "core/shard/write.go",
		testPackage: "core/engine", testName: "TestLeaderAdmitsRestoredKeyWithExpiredRequestID",
		original: "IsExpired(body) && !isPartOfRestore(body)", replacement: "IsExpired(body)",
	}, mutant{
		name: "restore_may_ignore_request_ids", file: "core/shard/restoring.go",
		testPackage: "core/engine", testName: "TestLeaderRefusesRestoreThatIgnoresRequestIDs",
		original: "s.env.ProtocolVersion >= protocol.Version5 && (", replacement: "s.env.ProtocolVersion > protocol.Latest && (",
	})
}
