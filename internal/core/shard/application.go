package shard

import (
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// application implements replica.Application without adding its methods to the Shard's API.
type application Shard

func (a *application) FinishBarrier(id replica.BarrierID, result replica.BarrierResult) {
	(*Shard)(a).finishReadBatch(id, result)
}

func (a *application) NoteTruncation(index uint64) {
	a.unapplied.truncateAfter(index)
	(*Shard)(a).restartWaitingReads(index)
}

func (a *application) NoteStepDown() {
	(*Shard)(a).abandonProposals()
	(*Shard)(a).abandonDeliveries()
	(*Shard)(a).abandonPayments()
	a.clock.lastIndex, a.clock.query = 0, clockQuery{}
	a.isSecretLogged = false
	a.versionEntry = versionEntry{}
	a.historySettingIndex = 0
	a.loggedSettings = loggedSettings{}
	a.closingPeriod = closingPeriod{}
}

func (a *application) DiscardState() { (*Shard)(a).replaceStore(Checkpoint{}) }

func (a *application) EstimateDataBytes() int64 { return a.machine.estimateDataBytes() }

func (a *application) StartStateCopy(to quorum.NodeID, header *replica.Message) bool {
	return a.env.Host.StartStateCopy((*Shard)(a), to, header)
}
