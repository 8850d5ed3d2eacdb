package ledger

import "math"

// zipf picks accounts by popularity, in constant time and space. Unlike
// math/rand's it allows exponents up to 1. It inverts the continuous power law,
// which gives the first rank a tenth more than the discrete one does, and the
// others nearly the same.
type zipf struct {
	n                  int64
	low, width, invert float64
	// A bijection scatters the ranks, so that hot accounts are not neighbors.
	stride, offset int64
}

func newZipf(n int64, skew float64, seed uint64) zipf {
	e := 1 - skew
	if math.Abs(e) < 1e-6 {
		e = 1e-6
	}
	z := zipf{n: n, low: math.Pow(0.5, e), invert: 1 / e, offset: int64(seed % uint64(n))}
	z.width = math.Pow(float64(n)+0.5, e) - z.low
	for z.stride = int64(float64(n) / math.Phi); gcd(z.stride, n) != 1; {
		z.stride++
	}
	return z
}

// rank maps a uniform number in [0, 1) to an account's place by popularity, from 0.
func (z *zipf) rank(u float64) int64 {
	return min(int64(math.Exp(math.Log(z.low+u*z.width)*z.invert)-0.5), z.n-1)
}

func (z *zipf) account(rank int64) int64 { return (rank*z.stride + z.offset) % z.n }

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
