package admission

import "testing"

func TestLightFlowHasAShareAfterTheLimitFalls(t *testing.T) {
	const heavyFlow, lightFlow, limit = 1, 2, 40
	var queue Queue[int]
	queue.Push(heavyFlow, 0, 6*limit, 0)
	for queue.HasShare(lightFlow, limit) {
		queue.Push(lightFlow, 0, 1, 0)
	}
	if weight := queue.GetFlowWeight(lightFlow); weight != limit/2 || queue.HasShare(heavyFlow, limit) {
		t.Errorf("the light flow queued %d; expected %d, and no share for the heavy flow", weight, limit/2)
	}
}
