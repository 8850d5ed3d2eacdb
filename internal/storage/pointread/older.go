package pointread

import "bytes"

// OlderUntil returns a stored key, from the present one up to end, before which the Merge
// has only entries from before a timestamp. It reads no block.
func (m *Merge) OlderUntil(from, end []byte, ts int64) []byte {
	if !m.direct {
		return from
	}
	for _, c := range m.cursors {
		if c.table == nil && bytes.Compare(c.key, end) < 0 {
			end = bytes.Clone(c.key)
		}
	}
	stretches, at := m.listing.stretches, m.listing.stretchOf(from)
	if at >= 0 {
		for _, t := range stretches[at].tables {
			end = t.olderUntil(from, end, ts)
		}
	}
	for at++; at < len(stretches) && bytes.Compare(stretches[at].start, end) < 0; at++ {
		end = stretches[at].first.olderUntil(from, end, ts)
	}
	return end
}

func (t *table) olderUntil(from, end []byte, ts int64) []byte {
	if t.endsBefore(from) || t.file != nil && t.file.index.newest < ts {
		return end
	}
	if bytes.Compare(from, t.first) < 0 {
		from = t.first
	}
	if from = bytes.Clone(from); t.file != nil {
		var c indexCursor
		ok := c.seek(&t.file.index, from)
		for ; ok && c.newest < ts && bytes.Compare(from, end) < 0; ok = c.next(&t.file.index) {
			from = append(from[:0], c.separator...)
		}
		if !ok {
			return end
		}
	}
	if bytes.Compare(from, end) < 0 {
		return from
	}
	return end
}
