package sim

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/router/core"
)

// uncheckedHost sends credits without the oracle.
type uncheckedHost struct{ *process }

func (p *process) getHost() engine.Host {
	if p.cluster.isOracleOff {
		return uncheckedHost{p}
	}
	return p
}

// SendCredit implements engine.Host.
func (p uncheckedHost) SendCredit(destination quorum.ShardID, credit *command.Command) {
	request, delivery, r := *credit, credit.Delivery, p.getEmbeddedRouter()
	p.chargeCPU(p.cluster.costs.request, 1)
	r.schedule(0, func() {
		r.core.Submit(destination, &request, core.Options{Timeout: creditTimeout, CanRelay: true}, r.readClock(), func(result *command.Result) {
			final := shard.BuildCreditResult(destination, delivery, result)
			p.post(func() { p.engine.CompleteCredit(final) })
		})
	})
}
