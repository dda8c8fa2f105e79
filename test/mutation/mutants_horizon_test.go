package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "idempotency_keys_expire_without_agreed_time", file: "engine/credits.go",
		original: "return math.MaxInt64", replacement: "return min(math.MaxInt64, h.clusterMap.GetIdempotencyRetention())",
		testPackage: "engine", testName: "TestOneWrongClockDoesNotMoveIdempotencyHorizon",
	}, mutant{
		name: "request_horizon_omits_transfers_in_transit", file: "kv/snapshot.go",
		original: "unsettled.requestMs+1", replacement: "min(unsettled.requestMs, 0)",
		testPackage: "kv", testName: "TestRequestHorizonCoversTransfersInTransit",
	})
}
