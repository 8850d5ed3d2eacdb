package pointread

import "bytes"

// OlderUntil returns a stored key, up to end, before which the rest of the Merge has only entries
// from before a timestamp. It reads no block, and returns nil if it cannot tell.
func (m *Merge) OlderUntil(end []byte, ts int64) []byte {
	if !m.direct {
		return nil
	}
	for _, c := range m.cursors {
		end = c.table.olderUntil(c.key, end, ts)
	}
	for _, s := range m.listing.stretches[m.stretch:] {
		if bytes.Compare(s.start, end) >= 0 {
			break
		}
		end = s.first.olderUntil(s.first.first, end, ts)
	}
	return end
}

func (t *table) olderUntil(from, end []byte, ts int64) []byte {
	if from = bytes.Clone(from); t.file != nil {
		if t.file.index.newest < ts {
			return end
		}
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
