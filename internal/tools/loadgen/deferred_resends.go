package loadgen

import "sync"

// maxResendsInFlight keeps the resends of a generator from being a second overload.
const maxResendsInFlight = 512

// deferredResends has the writes that wait for the end of the load; see Config.DefersResends.
// They count as in flight, so maxInFlight bounds them.
type deferredResends struct {
	mutex      sync.Mutex
	operations []*operation
}

func (d *deferredResends) appendOperation(o *operation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.operations = append(d.operations, o)
}

// takeOperations removes as many operations as maxResendsInFlight allows. inFlightCount includes the deferred ones.
func (d *deferredResends) takeOperations(inFlightCount int) []*operation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	activeCount := max(inFlightCount-len(d.operations), 0)
	count := min(max(maxResendsInFlight-activeCount, 0), len(d.operations))
	taken := d.operations[:count]
	d.operations = d.operations[count:]
	return taken
}
