package main

import "fmt"

// measureHotTransfer stalls the merchant's leader, which as one node of seven also leads a seventh of the payers.
func measureHotTransfer(r *run) error {
	const processCount, reweightSecond, stallSecond, lastSecond = 8, faultSecond, 2 * faultSecond, 2*faultSecond + reactionSeconds + 7
	r.chooseOrigin(processCount)
	payments := r.startProcesses(processCount, lastSecond, "--workload", "payments", "--payment-pattern", "merchant",
		"--hot-key", hotKey, "--key-prefix", "payer/", "--rate", fmt.Sprint(hotRate))
	wallet := r.startWalletAt(r.getTailRate(), lastSecond)
	r.scheduleHotReweights(reweightSecond, stallSecond, lastSecond, func(leader string) error {
		return stallHotLeader(leader)(r, lastSecond)
	})
	if err := r.finishRun(payments, wallet); err != nil {
		return err
	}
	healthyMs := printInterval("healthy", payments, 0, reweightSecond).Write.P99Ms
	reweighted := printInterval("reweight", payments, reweightSecond, stallSecond-1)
	onset := printInterval("onset", payments, stallSecond, stallSecond+1)
	stalled := printInterval("stalled", payments, stallSecond, lastSecond)
	steady := printInterval("steady", payments, stallSecond+reactionSeconds, lastSecond)
	r.printHotReweights(reweightSecond, stallSecond, lastSecond)
	checkNoFailure(payments, wallet)
	checkAtMost("transfer p99, reweighted, ms", reweighted.Write.P99Ms, 1.5*healthyMs)
	printFigure("transfer p99 of the first second of stalls, ms", onset.Write.P99Ms)
	checkAtMost("transfer p99, reweighted and stalled, ms", stalled.Write.P99Ms, 1.5*healthyMs)
	checkAtMost("transfer p99, the same in the steady state, ms", steady.Write.P99Ms, 1.5*healthyMs)
	return nil
}
