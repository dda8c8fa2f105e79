package admission

import "testing"

func TestFlowsTakeTurnsByWeight(t *testing.T) {
	weights := []int{1, 4, 64}
	queue := Queue[int]{Quantum: 4}
	for flow, weight := range weights {
		for range 1000 {
			queue.Push(FlowID(flow), flow, weight, 0)
		}
	}
	servedWeights := make([]int, len(weights))
	for servedWeights[0] < 640 {
		flow, _ := queue.Pop(0)
		servedWeights[flow] += weights[flow]
	}
	for flow, served := range servedWeights {
		if served < 640-weights[flow] || served > 640+weights[flow] {
			t.Errorf("the flow with items of weight %d was served %d, expected 640 within one item", weights[flow], served)
		}
	}
}
