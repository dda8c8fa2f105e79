package loadgen

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// operationPool has the operations of one client. Clients run on different cores, so they share no counter.
type operationPool struct {
	store         Store
	inFlightCount atomic.Int64
	free          sync.Pool
	_             cpu.CacheLinePad
}

func (g *generator) acquireOperation(isHot, isClosedLoop bool, sequence, clientIndex int) *operation {
	pool := &g.pools[clientIndex%len(g.pools)]
	pool.inFlightCount.Add(1)
	o, ok := pool.free.Get().(*operation)
	if !ok {
		o = newOperation(g, pool)
	}
	o.isHot, o.isClosedLoop, o.sequence = isHot, isClosedLoop, sequence
	return o
}

func (o *operation) release() {
	pool := o.pool
	pool.free.Put(o)
	pool.inFlightCount.Add(-1)
}

// isPoolFull reports whether the client of o has more than its share of maxInFlight.
func (o *operation) isPoolFull() bool {
	return o.pool.inFlightCount.Load()*int64(len(o.generator.pools)) > maxInFlight
}

func (g *generator) countInFlight() (total int64) {
	for index := range g.pools {
		total += g.pools[index].inFlightCount.Load()
	}
	return total
}
