package pointread

import "bytes"

// Beyond returns about the first stored key such that some table has so many bytes between
// another and it, or nil if there is none. It reads nothing from the disk.
func (s *Tables) Beyond(stored []byte, size int) (first []byte) {
	l := s.pin()
	defer l.unpin()
	runs := max(size/(blocksPerRun*s.config.Options.Levels[0].BlockSize), 1)
	consider := func(t *table) {
		if t.file == nil {
			return
		}
		x := &t.file.index
		if far := x.runOf(stored) + runs + 1; far < len(x.runs) {
			if key := x.firstSeparator(far); !t.endsBefore(key) && (first == nil || bytes.Compare(key, first) < 0) {
				first = key
			}
		}
	}
	at := l.stretchOf(stored)
	if at >= 0 {
		for _, t := range l.stretches[at].tables {
			consider(t)
		}
	}
	for at++; at < len(l.stretches) && (first == nil || bytes.Compare(l.stretches[at].start, first) < 0); at++ {
		consider(l.stretches[at].first)
	}
	return bytes.Clone(first)
}
