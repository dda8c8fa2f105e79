package keymodel

import (
	"math/rand/v2"
	"slices"
)

// generateHistory executes random requests in sequence, and widens each into an interval of up to 2*spread time units.
// Values are small, so that a corrupted history is often legal in another order.
func generateHistory(random *rand.Rand, length int, spread int64, unresolvedPercent int) []Operation {
	var state State
	var history []Operation
	isUpdated := false
	for index := range int64(length) {
		request := generateRequest(random, state)
		version := state.Version + 1 + random.Uint64N(2)
		if request.Kind == Update && isUpdated && random.IntN(2) == 0 {
			version = state.Version
		}
		next, response := state.Apply(request, version)
		operation := Operation{Request: request, Response: response, Call: index - random.Int64N(spread+1), Return: index + random.Int64N(spread+1)}
		if request.Kind != Get && random.IntN(100) < unresolvedPercent {
			operation.IsUnresolved, operation.Response = true, Response{}
			if random.IntN(2) == 0 {
				history = append(history, operation)
				continue
			}
		}
		state, history, isUpdated = next, append(history, operation), request.Kind == Update
	}
	random.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
	return history
}

func generateRequest(random *rand.Rand, state State) Request {
	request := Request{Kind: []Kind{Get, Get, Put, Delete, Delete, Add, Update}[random.IntN(7)]}
	switch request.Kind {
	case Put, Delete:
		if request.Overwrite = random.IntN(3) == 0; !request.Overwrite {
			request.ExpectedVersion = []uint64{0, state.Version, state.Version, random.Uint64N(state.Version + 1)}[random.IntN(4)]
		}
		if request.Kind == Put {
			request.Value = random.Int64N(3)
		}
	case Add:
		request.Delta, request.Create = random.Int64N(5)-2, random.IntN(2) == 0
	case Update:
		request.Delta = 1 + random.Int64N(2)
	}
	return request
}

// corruptHistory makes one change of a kind that a faulty store could cause.
func corruptHistory(random *rand.Rand, history []Operation) []Operation {
	index := random.IntN(len(history))
	target, other := &history[index], &history[random.IntN(len(history))]
	switch random.IntN(10) {
	case 0:
		target.Response.Value++
	case 1:
		target.Response.Version = other.Response.Version
	case 2:
		target.Response.OK = !target.Response.OK
	case 3:
		target.Response = other.Response
	case 4:
		target.Response = Response{}
	case 5:
		return slices.Delete(history, index, index+1)
	case 6:
		return append(history, *target)
	case 7:
		target.Call, target.Return, other.Call, other.Return = other.Call, other.Return, target.Call, target.Return
	default:
		target.Call = random.Int64N(int64(len(history)))
		target.Return = target.Call + random.Int64N(3)
	}
	return history
}
