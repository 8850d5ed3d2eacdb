package feed

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// A run is cut into chunksPerRun, of at least leastChunkBytes. A later round reads a chunk or more of each run.
	chunksPerRun, leastChunkBytes = 128, 4 << 10
	// A spill's list of its chunks stays in memory. It takes up to a third of what a run does, and mostChunks.
	chunkEntryBytes, mostChunks = 40, 1 << 16
)

// A File keeps blocks of bytes. Any call may fail, but a read gives nothing else than what was appended.
type File interface {
	// Room is how many more bytes it can take.
	Room() int64
	Append([]byte) (offset int64, length int, _ error)
	// Read may use buf.
	Read(offset int64, length int, buf []byte) ([]byte, error)
	Close()
}

// A spill has all the changes of a period in a file, in runs that are each sorted. It is only a
// copy of history, so a feed that loses it reads the ranges again.
type spill struct {
	file    File
	through int64
	// chunks is in order of first, once the round that wrote it has ended.
	chunks []chunk
	// held is the size of the changes in those. Sizes are as in memory.
	held int64
	// all is what has been written, and largest is the largest run.
	all, largest amount
}

type amount struct{ changes, size int64 }

// A chunk is some changes that follow each other in a run. first and last are their timestamps.
type chunk struct {
	first, last, offset int64
	length              int
	size                int64
}

// memory is what it takes. A nil spill takes none.
func (s *spill) memory() int64 {
	if s == nil {
		return 0
	}
	return chunkEntryBytes * int64(len(s.chunks))
}

// changes is about how many it has.
func (s *spill) changes() int64 { return s.held / (s.all.size / s.all.changes) }

// write adds a run of some size, which is sorted.
func (s *spill) write(run []Change, size int64) (err error) {
	s.all = amount{s.all.changes + int64(len(run)), s.all.size + size}
	if size > s.largest.size {
		s.largest = amount{int64(len(run)), size}
	}
	var data []byte
	for len(run) > 0 {
		k := chunk{first: run[0].modified}
		for data = data[:0]; len(run) > 0 && k.size < max(s.largest.size/chunksPerRun, leastChunkBytes); run = run[1:] {
			data = appendChange(data, run[0])
			k.last, k.size = run[0].modified, k.size+run[0].size()
		}
		if k.offset, k.length, err = s.file.Append(data); err != nil {
			return err
		}
		s.chunks, s.held = append(s.chunks, k), s.held+k.size
	}
	return nil
}

// exceeds reports whether it has more than so many changes, or too many for its memory or its disk.
func (s *spill) exceeds(quota int64) bool {
	return s.changes() > max(quota, 2*s.largest.changes) || s.held > s.file.Room() || len(s.chunks) > mostChunks || s.memory() > s.largest.size/3
}

// halve ends its period before the later half of its chunks.
func (s *spill) halve() {
	s.sort()
	s.through = min(s.through, s.chunks[len(s.chunks)/2].first-1)
	s.forget(func(k chunk) bool { return k.first > s.through })
}

func (s *spill) sort() {
	slices.SortFunc(s.chunks, func(a, b chunk) int { return cmp.Compare(a.first, b.first) })
}

func (s *spill) forget(unwanted func(chunk) bool) {
	s.chunks, s.held = slices.DeleteFunc(s.chunks, unwanted), 0
	for _, k := range s.chunks {
		s.held += k.size
	}
}

// reach returns how far a round from some time can probably go in the memory that the runs had.
func (s *spill) reach(since int64) int64 {
	room := s.largest.size / 2
	for _, k := range s.chunks {
		if k.first > since {
			if room -= k.size; room < 0 {
				return k.first
			}
		}
	}
	return s.through
}

// load gives a round the changes of its period.
func (s *spill) load(r *Round) (err error) {
	var buf []byte
	for _, k := range s.chunks {
		if k.first > r.through {
			break
		}
		if buf, err = s.file.Read(k.offset, k.length, buf); err != nil {
			return err
		}
		for data := buf; len(data) > 0; {
			c, rest := cutChange(data)
			data = rest
			if c.modified <= r.cursor.since || c.modified > r.through {
				continue
			}
			change, err := c.decode()
			if err != nil {
				return err
			} else if change.modified <= r.throughFor(change.Item.Key) {
				r.add(change)
			}
		}
		r.fit()
	}
	return nil
}

// A stored change can be passed over without decoding its items. previous is empty if there is none.
type stored struct {
	modified       int64
	place          uint32
	item, previous []byte
}

const storedHeader = 8 + 4 + 4 + 4

func appendChange(data []byte, c Change) []byte {
	item, previous := c.Item.SizeVT(), c.Previous.SizeVT()
	data = binary.LittleEndian.AppendUint64(data, uint64(c.modified))
	for _, n := range [...]uint32{c.Place, uint32(item), uint32(previous)} {
		data = binary.LittleEndian.AppendUint32(data, n)
	}
	end := len(data) + item + previous
	data = slices.Grow(data, item+previous)[:end]
	_, _ = c.Item.MarshalToSizedBufferVT(data[:end-previous]) // an item has nothing that could fail
	_, _ = c.Previous.MarshalToSizedBufferVT(data)
	return data
}

func cutChange(data []byte) (_ stored, rest []byte) {
	le, body := binary.LittleEndian, data[storedHeader:]
	item, previous := le.Uint32(data[12:]), le.Uint32(data[16:])
	return stored{int64(le.Uint64(data)), le.Uint32(data[8:]), body[:item], body[item:][:previous]}, body[item+previous:]
}

func (s stored) decode() (Change, error) {
	c := Change{Item: new(seampb.Item), Place: s.place, modified: s.modified}
	if err := c.Item.UnmarshalVT(s.item); err != nil || len(s.previous) == 0 {
		return c, err
	}
	c.Previous = new(seampb.Item)
	return c, c.Previous.UnmarshalVT(s.previous)
}
