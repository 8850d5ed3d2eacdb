package seampb

import "slices"

// Since returns the samples that h has gained since an earlier state of itself, which may be nil.
func (h *Histogram) Since(earlier *Histogram) *Histogram {
	gained := &Histogram{Bounds: h.Bounds, Counts: slices.Clone(h.Counts)}
	for i, n := range earlier.GetCounts() {
		gained.Counts[i] -= n
	}
	return gained
}

// Total is the number of samples.
func (h *Histogram) Total() (total uint64) {
	for _, n := range h.Counts {
		total += n
	}
	return total
}

// Quantile interpolates inside a bucket, as Prometheus does. It is 0 if there are no samples.
func (h *Histogram) Quantile(q float64) float64 {
	wanted, low := q*float64(h.Total()), 0.0
	for i, high := range h.Bounds {
		n := float64(h.Counts[i])
		if wanted <= n {
			return low + (high-low)*wanted/max(n, 1)
		}
		wanted, low = wanted-n, high
	}
	return low
}
