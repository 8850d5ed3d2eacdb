package wire

// NextHop returns the store to which the holder of a batch passes it.
func (b *Batch) NextHop(holder uint64) uint64 {
	if b.Via != 0 && b.Via != holder {
		return b.Via
	}
	return b.To
}
