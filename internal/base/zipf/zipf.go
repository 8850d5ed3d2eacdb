// Package zipf picks things by popularity, for benchmarks.
package zipf

import "math"

// Zipf picks numbers below n by popularity, in constant time and space. Unlike
// math/rand's it allows exponents up to 1. It inverts the continuous power law,
// which gives the first rank a tenth more than the discrete one does, and the
// others nearly the same.
type Zipf struct {
	n                  int64
	low, width, invert float64
	// A bijection scatters the ranks, so that popular numbers are not neighbors.
	stride, offset int64
}

// New returns a distribution whose exponent is skew; 0 is uniform. The seed decides which numbers are popular.
func New(n int64, skew float64, seed uint64) Zipf {
	e := 1 - skew
	if math.Abs(e) < 1e-6 {
		e = 1e-6
	}
	z := Zipf{n: n, low: math.Pow(0.5, e), invert: 1 / e, offset: int64(seed % uint64(n))}
	z.width = math.Pow(float64(n)+0.5, e) - z.low
	for z.stride = int64(float64(n) / math.Phi); gcd(z.stride, n) != 1; {
		z.stride++
	}
	return z
}

// Rank maps a uniform number in [0, 1) to a place by popularity, from 0.
func (z *Zipf) Rank(u float64) int64 {
	return min(int64(math.Exp(math.Log(z.low+u*z.width)*z.invert)-0.5), z.n-1)
}

// Ranked returns the number that has a rank.
func (z *Zipf) Ranked(rank int64) int64 { return (rank*z.stride + z.offset) % z.n }

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
