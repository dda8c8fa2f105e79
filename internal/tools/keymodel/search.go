package keymodel

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// crossCheckTimeout bounds a search that only confirms the result of CheckVersionOrder.
const crossCheckTimeout = time.Second

var searchModel = porcupine.Model{
	Init: func() any { return observedState{} },
	Step: func(state, input, _ any) (bool, any) {
		next, isLegal := state.(observedState).applyOperation(input.(*Operation))
		return isLegal, next
	},
	DescribeOperation: func(input, _ any) string { return input.(*Operation).String() },
	DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
}

// Check runs CheckVersionOrder and Porcupine's search, and fails if either finds a violation. The search takes
// time exponential in the number of concurrent operations, so its timeout matters only if the order is undecided.
func Check(history []Operation, timeout time.Duration) error {
	orderError := CheckVersionOrder(history)
	if errors.Is(orderError, ErrNotLinearizable) {
		return orderError
	}
	if orderError == nil {
		timeout = min(timeout, crossCheckTimeout)
	}
	switch searchOrders(history, timeout) {
	case porcupine.Illegal:
		return fmt.Errorf("%w: Porcupine found no legal order", ErrNotLinearizable)
	case porcupine.Ok:
		return nil
	}
	if orderError != nil {
		return fmt.Errorf("the search timed out, and %w", orderError)
	}
	return nil
}

func searchOrders(history []Operation, timeout time.Duration) porcupine.CheckResult {
	// Porcupine takes a timeout of zero for none.
	if timeout <= 0 {
		return porcupine.Unknown
	}
	return porcupine.CheckOperationsTimeout(searchModel, convertHistory(history), timeout)
}

// Visualize writes an HTML page with the longest legal orders that a search finds within timeout, which must be positive.
func Visualize(history []Operation, timeout time.Duration, path string) error {
	_, details := porcupine.CheckOperationsVerbose(searchModel, convertHistory(history), timeout)
	return porcupine.VisualizePath(searchModel, details, path)
}

func convertHistory(history []Operation) []porcupine.Operation {
	converted := make([]porcupine.Operation, len(history))
	for index := range history {
		operation := &history[index]
		converted[index] = porcupine.Operation{ClientId: operation.Client, Input: operation, Call: operation.Call, Return: operation.Return}
		if operation.IsUnresolved {
			converted[index].Return = math.MaxInt64
		}
	}
	return converted
}
