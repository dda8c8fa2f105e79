package sim

import (
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

// SendCredit implements engine.Host.
func (p *process) SendCredit(destination quorum.ShardID, _ *command.Command) {
	failf("%s sent a credit to shard %d, but no client transfers", p.name, destination)
}
