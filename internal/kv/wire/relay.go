package wire

// Hop returns the two ends of the link that the batch is to cross next, or has just crossed.
func (b *Batch) Hop() (from, to uint64) {
	switch {
	case b.Via == 0:
		return b.From, b.To
	case b.Relayed:
		return b.Via, b.To
	}
	return b.From, b.Via
}
