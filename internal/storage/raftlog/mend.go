package raftlog

import (
	"bytes"

	"github.com/seamkv/seam/internal/storage/logparity"
)

// mend rebuilds the bad page that stops a segment's frames short of what its parity covers, and reports whether there was one.
// The first sound bytes of content are whole frames, and no record may overrule those.
func (l *Log) mend(s *segment, content []byte, sound int) (bool, error) {
	record := l.opts.Parity.Load(l.segmentPath(s.number))
	if record.Size() <= int64(sound) {
		return false, nil
	}
	patch, err := record.Check(bytes.NewReader(content))
	if patch == nil || !bytes.HasPrefix(patch.Bytes, content[min(int(patch.Offset), sound):sound]) {
		return false, err
	}
	copy(content[patch.Offset:], patch.Bytes)
	if l.opts.Mended == nil {
		return true, nil
	}
	l.opts.Mended(corrupt("segment %016x had a bad page at %d, which its parity has made up for", s.number, patch.Offset))
	return true, s.write(patch.Bytes, patch.Offset)
}

// cover adds frames that are durable to their segment's parity. The caller holds flushMu.
func (l *Log) cover(s *segment, frames []byte, offset int64) {
	if offset == 0 {
		s.parity = l.follow(s)
	}
	s.parity.Add(frames)
	s.parity.Synced()
}

func (l *Log) follow(s *segment) *logparity.File {
	return l.opts.Parity.Follow(l.segmentPath(s.number))
}
