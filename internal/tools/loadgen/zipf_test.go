package loadgen

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestZipfMatchesExactProbabilities(t *testing.T) {
	const rankCount, drawCount = 100, 1_000_000
	for _, exponent := range []float64{readExponent, writeExponent} {
		sampler, random := newZipfSampler(rankCount, exponent), rand.New(rand.NewPCG(1, 2))
		var counts [rankCount]float64
		for range drawCount {
			counts[sampler.drawRank(random)]++
		}
		var totalWeight, chiSquare float64
		for rank := range counts {
			totalWeight += math.Pow(float64(rank+1), -exponent)
		}
		for rank, count := range counts {
			expected := drawCount * math.Pow(float64(rank+1), -exponent) / totalWeight
			chiSquare += (count - expected) * (count - expected) / expected
		}
		// The 99.9th percentile of chi-square with 99 degrees of freedom.
		if chiSquare > 148.2 {
			t.Errorf("exponent %v: chi-square is %.1f", exponent, chiSquare)
		}
	}
}

func TestRankPermutationIsOneToOne(t *testing.T) {
	for count := 1; count < 300; count++ {
		permutation, indexes := newRankPermutation(count), map[int]bool{}
		for rank := range count {
			indexes[permutation.mapRank(rank)] = true
		}
		if len(indexes) != count {
			t.Fatalf("%d ranks map to %d indexes", count, len(indexes))
		}
	}
}
