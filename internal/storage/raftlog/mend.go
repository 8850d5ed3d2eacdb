package raftlog

import (
	"bytes"
	"crypto/subtle"

	"github.com/seamkv/seam/internal/storage/logparity"
)

// mend rebuilds what stops a segment's frames short of what its parity or its copies cover, and reports whether there was anything.
// content is from the first frame on. Its first sound bytes are whole frames, and nothing may overrule those.
func (l *Log) mend(s *segment, shelves []*shelf, content []byte, sound int) (bool, error) {
	patch, err := patchByRecord(l.opts.Parity.Load(l.segmentPath(s.number)), content, sound)
	if patch == nil && l.opts.Parity != nil && l.mark.tail.segment == s.number {
		patch = l.mark.tail.patch(content, sound)
	}
	if patch == nil {
		patch = patchByShelves(shelves, s.number, content, sound)
	}
	if patch == nil {
		return false, err
	}
	copy(content[patch.Offset:], patch.Bytes)
	if l.proving {
		return true, nil
	}
	if l.opts.Mended != nil {
		l.opts.Mended(corrupt("segment %016x had a bad page at %d, which its parity has made up for", s.number, s.base()+patch.Offset), l.atEnd(s, shelves, patch))
	}
	return true, s.write(patch.Bytes, s.base()+patch.Offset)
}

// atEnd reports whether the write that a crash cut short may have touched a patch's first page.
func (l *Log) atEnd(s *segment, shelves []*shelf, patch *logparity.Patch) bool {
	if s.number != l.mark.tail.segment {
		return false
	}
	from := l.mark.tail.size
	for _, h := range shelves {
		from = max(from, h.latest.offset)
	}
	return int(patch.Offset)/pageBytes >= from/pageBytes
}

func patchByShelves(shelves []*shelf, segment uint64, content []byte, sound int) *logparity.Patch {
	for _, h := range shelves {
		if patch := h.patch(segment, content, sound); patch != nil {
			return patch
		}
	}
	return nil
}

// patch is the copied frame, if that is the first bad one, or else one page by the copy's parity.
func (h *shelf) patch(segment uint64, content []byte, sound int) *logparity.Patch {
	if frame := h.frame(segment, content[:sound]); frame != nil && len(frame) <= len(content)-sound {
		return &logparity.Patch{Offset: int64(sound), Bytes: frame}
	} else if t := h.tail(segment); t != nil {
		return t.patch(content, sound)
	}
	return nil
}

func patchByRecord(record *logparity.Record, content []byte, sound int) (*logparity.Patch, error) {
	if record.Size() <= int64(sound) {
		return nil, nil
	}
	patch, err := record.Check(bytes.NewReader(content))
	if patch == nil || overrules(patch, content, sound) {
		return nil, err
	}
	return patch, nil
}

func overrules(patch *logparity.Patch, content []byte, sound int) bool {
	return !bytes.HasPrefix(patch.Bytes, content[min(int(patch.Offset), sound):sound])
}

// patch is for the last seconds, which no record covers yet. Nothing says which page of the first bad frame is to blame,
// so each is tried, and counts only if every frame that the tail covers is then sound.
func (t *tail) patch(content []byte, sound int) *logparity.Patch {
	if t.size <= sound || t.size > len(content) {
		return nil
	}
	trial, difference := bytes.Clone(content[:t.size]), tail{segment: t.segment, parity: t.parity}
	difference.add(t.segment, trial)
	h, _ := parseHeader(trial[sound:], t.segment)
	for at := sound / pageBytes * pageBytes; at < min(sound+headerBytes+int(h.length), t.size); at += pageBytes {
		page := trial[at:min(at+pageBytes, t.size)]
		subtle.XORBytes(page, page, difference.parity[:])
		if patch := (&logparity.Patch{Offset: int64(at), Bytes: page}); !overrules(patch, content, sound) && wholeFrames(trial[sound:], t.segment) {
			return patch
		}
		copy(page, content[at:])
	}
	return nil
}

func wholeFrames(b []byte, segment uint64) bool {
	for len(b) > 0 {
		h, ok := parseHeader(b, segment)
		if ok {
			_, ok = h.payload(b)
		}
		if !ok {
			return false
		}
		b = b[headerBytes+h.length:]
	}
	return true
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
