package raftlog

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

// A salvage reads whatever frames are sound. A lost frame may have replaced any entry before it, so the frames on
// either side are replayed apart. Each part shows entries that a range's log did hold together, though it may have truncated them since.

// Stretch is consecutive entries of one range.
type Stretch struct {
	Range uint64
	// TermBefore is that of the entry before the first, and Commit the last that was known to be committed. Either may be 0.
	TermBefore, Commit uint64

	log     *Log
	entries []written
	files   []*segment
	patches map[uint64][]*logparity.Patch
}

// First and Last are the indexes of its entries.
func (s *Stretch) First() uint64 { return s.entries[0].index }
func (s *Stretch) Last() uint64  { return s.entries[len(s.entries)-1].index }

// Term is that of one of its entries.
func (s *Stretch) Term(index uint64) uint64 { return s.entries[index-s.First()].term }

// Each visits the entries from an index on, until visit returns false. An entry that can no longer be read is left out.
func (s *Stretch) Each(from uint64, visit func(index uint64, entry []byte) bool) error {
	var open *segment
	var file vfs.File = vfs.NewMemFile(nil)
	for _, w := range s.entries[from-s.First():] {
		in := s.files[sort.Search(len(s.files), func(i int) bool { return s.files[i].start > w.position })-1]
		if in != open {
			next, err := s.log.fs.Open(s.log.segmentPath(in.number))
			if err = errors.Join(err, file.Close()); err != nil {
				return err
			}
			open, file = in, next
		}
		d := decoder{rest: make([]byte, w.size)}
		if _, err := file.ReadAt(d.rest, in.offset(w.position)); err != nil && err != io.EOF {
			return errors.Join(err, file.Close())
		}
		for _, p := range s.patches[in.number] {
			if lead := p.Offset - int64(w.position-in.start); lead >= 0 {
				copy(d.rest[min(lead, int64(len(d.rest))):], p.Bytes)
			} else {
				copy(d.rest, p.Bytes[min(-lead, int64(len(p.Bytes))):])
			}
		}
		if checksum(d.rest) == w.checksum && !visit(w.index, d.bytes()) {
			break
		}
	}
	return file.Close()
}

// ReadStretches returns all that can be read of the log in dir, by the store that wrote it. It writes nothing.
func ReadStretches(disk vfs.FS, dir string) (map[uint64][]*Stretch, error) {
	g := &gleaner{log: newLog(disk, dir, Options{}), found: map[uint64][]*Stretch{}, patches: map[uint64][]*logparity.Patch{}, replay: newReplay()}
	numbers, err := g.log.listSegments()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	g.restart()
	for _, number := range numbers {
		file, err := disk.Open(g.log.segmentPath(number))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		content, err := io.ReadAll(file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		g.read(number, content)
	}
	g.restart()
	return g.found, nil
}

// gleaner replays one unbroken run of frames after another.
type gleaner struct {
	log   *Log
	found map[uint64][]*Stretch
	// patches has what was rebuilt, by segment.
	patches map[uint64][]*logparity.Patch
	// These are of the present run, which ends at end.
	replay *replay
	files  []*segment
	end    uint64
}

// read takes a whole file. Its shelves make up for a bad frame where they can, as they do for a start.
func (g *gleaner) read(number uint64, file []byte) {
	s := &segment{number: number}
	front, content := file[:min(s.base(), int64(len(file)))], file[min(s.base(), int64(len(file))):]
	shelves := s.readShelves(front)
	for rest := content; len(rest) > 0; {
		h, ok := parseHeader(rest, number)
		var records []byte
		if ok = ok && h.version == formatVersion; ok {
			records, ok = h.payload(rest)
		}
		if !ok {
			if patch := patchByShelves(shelves, number, content, len(content)-len(rest)); patch != nil && !bytes.HasPrefix(content[patch.Offset:], patch.Bytes) {
				copy(content[patch.Offset:], patch.Bytes)
				g.patches[number] = append(g.patches[number], patch)
				continue
			}
		}
		alone := newReplay() // it shows whose the frame is, and that all of it can be replayed
		if !ok || alone.apply(records, h.position+headerBytes) != nil {
			rest = laterHeader(rest, number)
			continue
		}
		if h.position != g.end || alone.stamp.Store != g.replay.stamp.Store {
			g.restart()
		}
		if len(g.files) == 0 || g.files[len(g.files)-1].number != number {
			g.files = append(g.files, &segment{number: number, start: h.position - uint64(len(content)-len(rest))})
		}
		_ = g.replay.apply(records, h.position+headerBytes)
		rest, g.end = rest[headerBytes+len(records):], h.position+headerBytes+h.length
	}
}

// restart ends the run.
func (g *gleaner) restart() {
	for _, id := range slices.Sorted(maps.Keys(g.replay.ranges)) {
		g.take(id)
	}
	g.replay, g.files = newReplay(), nil
	g.replay.forgetting = g.take
}

func (g *gleaner) take(id uint64) {
	h, store := g.replay.history(id), g.replay.stamp.Store
	base := h.base
	h.base = entryID{}
	for live := h.survivors(); len(live) > 0; {
		n := 1
		for n < len(live) && live[n].index == live[n-1].index+1 {
			n++
		}
		s := &Stretch{Range: id, Commit: h.meta.Commit, log: g.log, entries: live[:n], files: g.files, patches: g.patches}
		if base.index+1 == s.First() {
			s.TermBefore = base.term
		}
		g.found[store], live = append(g.found[store], s), live[n:]
	}
}
