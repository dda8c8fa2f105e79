package loadgen

import (
	"math"
	"math/big"
	"math/rand/v2"
)

const (
	readExponent  = 0.99
	writeExponent = 0.5
)

// zipfSampler draws ranks with probability proportional to (rank+1)^-exponent,
// in constant time and memory, by the rejection-inversion method of Hörmann
// and Derflinger. rand.Zipf supports only exponents above 1.
type zipfSampler struct {
	count, exponent float64
	// minArea and areaRange delimit the integral of the density that is sampled.
	minArea, areaRange float64
	// squeeze is the distance below a rank within which a draw needs no acceptance test.
	squeeze float64
}

// newZipfSampler requires 0 < exponent < 1.
func newZipfSampler(count int, exponent float64) *zipfSampler {
	z := &zipfSampler{count: float64(count), exponent: exponent}
	z.minArea = z.integrate(1.5) - 1
	z.areaRange = z.integrate(z.count+0.5) - z.minArea
	z.squeeze = 2 - z.invertIntegral(z.integrate(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipfSampler) integrate(x float64) float64 {
	return math.Pow(x, 1-z.exponent) / (1 - z.exponent)
}

func (z *zipfSampler) invertIntegral(area float64) float64 {
	return math.Exp(math.Log(area*(1-z.exponent)) / (1 - z.exponent))
}

// drawRank returns a rank in [0, count).
func (z *zipfSampler) drawRank(random *rand.Rand) int {
	for {
		area := z.minArea + random.Float64()*z.areaRange
		x := z.invertIntegral(area)
		nearest := min(max(math.Floor(x+0.5), 1), z.count)
		if nearest-x <= z.squeeze || area >= z.integrate(nearest+0.5)-math.Pow(nearest, -z.exponent) {
			return int(nearest) - 1
		}
	}
}

// rankPermutation maps ranks to key indexes one to one, so that popular
// accounts are spread over the key space and the generators' partitions.
type rankPermutation struct{ count, stride int }

func newRankPermutation(count int) rankPermutation {
	stride := int(float64(count)/math.Phi) + 1
	for new(big.Int).GCD(nil, nil, big.NewInt(int64(stride)), big.NewInt(int64(count))).Int64() != 1 {
		stride++
	}
	return rankPermutation{count, stride}
}

func (p rankPermutation) mapRank(rank int) int { return (rank + 1) * p.stride % p.count }
