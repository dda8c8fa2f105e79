package replica

import "bunting.example/wqkv/internal/core/shardpolicy"

// GetPolicy returns the shard's policy. It is valid until the next input.
func (r *Replica) GetPolicy() *shardpolicy.Policy { return &r.getSelection().policy }
