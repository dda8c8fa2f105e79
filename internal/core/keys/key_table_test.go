package keys

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/secret"
)

func TestFindPageMatchesBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, generateHash := range []func() uint64{
		random.Uint64,
		func() uint64 { return 1<<63 + random.Uint64N(1<<64/100) },
		func() uint64 { return random.Uint64() >> random.IntN(64) },
		func() uint64 { return ^random.Uint64N(2000) },
	} {
		var table keyTable
		table.insertPage(0, 0, page{})
		for range 3000 {
			hash := generateHash()
			index, found := slices.BinarySearch(table.lowerBounds, hash+1)
			if actual := table.findPage(hash); hash+1 != 0 && actual != index-1 {
				t.Fatalf("findPage(%#x) = %d, expected %d", hash, actual, index-1)
			}
			if !found {
				table.insertPage(index, hash+1, page{})
			}
		}
	}
}

func TestViewIsIsolatedWhenTheGenerationWraps(t *testing.T) {
	state, key := NewState(new(secret.Ranges), new(history.State)), []byte("key")
	state.PutBalance(new(state.FindKey(command.HashKey(key), key)), key, 1, 1, nil)
	state.table.generation += math.MaxUint32 // that many views with no write between them
	view := state.OpenView()
	defer view.Release()
	state.PutBalance(new(state.FindKey(command.HashKey(key), key)), key, 2, 2, nil)
	var values []string
	view.Range(func(_, value []byte, _ uint64) bool {
		values = append(values, string(value))
		return true
	})
	if !slices.Equal(values, []string{"1"}) {
		t.Errorf("the view has the values %q; expected only 1", values)
	}
}
