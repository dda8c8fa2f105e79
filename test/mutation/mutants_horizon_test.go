package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "idempotency_keys_expire_without_agreed_time", file: "core/engine/credits.go",
		original: "return math.MaxInt64", replacement: "return min(math.MaxInt64, h.clusterMap.GetIdempotencyRetention())",
		testPackage: "core/engine", testName: "TestOneWrongClockDoesNotMoveIdempotencyHorizon",
	}, mutant{
		name: "request_horizon_omits_transfers_in_transit", file: "core/kv/view.go",
		original: "unsettled.requestMs+1", replacement: "min(unsettled.requestMs, 0)",
		testPackage: "core/kv", testName: "TestRequestHorizonCoversTransfersInTransit",
	})
}
