package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "idempotency_keys_expire_without_agreed_time", file: "core/engine/credits.go",
		original: "return math.MaxInt64", replacement: "return min(math.MaxInt64, h.clusterMap.GetIdempotencyRetention())",
		testPackage: "core/engine", testName: "TestOneWrongClockDoesNotMoveIdempotencyHorizon",
	}, mutant{
		name: "request_horizon_omits_transfers_in_transit", file: "core/payment/view.go",
		original: "unsettled.RequestMs+1", replacement: "min(unsettled.RequestMs, 0)",
		testPackage: "core/outcome", testName: "TestRequestHorizonCoversTransfersInTransit",
	})
}
