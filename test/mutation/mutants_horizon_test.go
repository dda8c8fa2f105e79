package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "idempotency_keys_expire_without_agreed_time", file: "core/shard/retention.go",
		original: "outcome.UnlimitedRetentionMs", replacement: "min(outcome.UnlimitedRetentionMs, retention.Duration.Milliseconds())",
		testPackage: "core/engine", testName: "TestUndatedKeysAreKeptAfterRebootBesideDeadNodes",
	}, mutant{
		name: "request_horizon_omits_transfers_in_transit", file: "core/payment/view.go",
		original: "unsettled.RequestMs+1", replacement: "min(unsettled.RequestMs, 0)",
		testPackage: "core/outcome", testName: "TestRequestHorizonCoversTransfersInTransit",
	})
}
