package placement

import "testing"

func TestDefaultsFollowCPUCount(t *testing.T) {
	for _, test := range []struct{ cpuCount, capacity, cellSize int }{{1, 1, 9}, {2, 3, 9}, {4, 7, 15}, {64, 7, 15}} {
		if capacity, cellSize := ChooseCapacity(test.cpuCount), ChooseCellSize(test.cpuCount); capacity != test.capacity || cellSize != test.cellSize {
			t.Errorf("%d CPUs give capacity %d and cell size %d, expected %d and %d", test.cpuCount, capacity, cellSize, test.capacity, test.cellSize)
		}
	}
}
