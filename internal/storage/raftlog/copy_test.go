package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

const copyingSegmentBytes = 512 << 10 // shelves of four pages

// copying is a log as a store has it at cluster version 4, on a disk that counts its syncs.
type copying struct {
	*Log
	t       testing.TB
	disk    *vfs.MemFS
	syncs   int
	damaged []error
	// fail, if it is set, decides each operation's fate.
	fail func(errorfs.Op) error
}

func openCopying(t testing.TB, disk *vfs.MemFS) (*copying, error) {
	c := &copying{t: t, disk: disk}
	var err error
	c.Log, err = Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			c.syncs++
		}
		if c.fail != nil {
			return c.fail(op)
		}
		return nil
	})), "log", Options{
		MarkPath: "mark", SegmentBytes: copyingSegmentBytes, MayCopy: func() bool { return true }, Parity: logparity.NewFolder(disk, "parity"),
		Mended: func(damage error, atEnd bool) {
			if !atEnd {
				c.damaged = append(c.damaged, damage)
			}
		},
	})
	if err == nil {
		err = c.Adopt()
	}
	return c, err
}

// Besides the sizes of entries, a history has these.
const (
	upkeep  = -1
	restart = -2
	// unshelved is an entry that is too large for a shelf.
	unshelved = 12000
)

func newCopying(t testing.TB, history ...int) *copying {
	c, err := openCopying(t, vfs.NewMem())
	must(t, err)
	b := c.NewBatch()
	b.SetMeta(c.Range(1), Meta{Term: 1})
	c.Write(b, nil)
	must(t, errors.Join(c.Flush(), c.Maintain()))
	for _, size := range history {
		switch size {
		case upkeep:
			must(t, c.Maintain())
		case restart:
			c, err = openCopying(t, c.disk)
			must(t, err)
		default:
			add(t, c.Log, 1, size)
		}
	}
	return c
}

// An image has the marks, and the segments that hold frames. No record of parity has been saved.
type image map[string][]byte

// keptBytes of a segment are more than any history fills.
const keptBytes = 80 << 10

func (c *copying) image() image {
	im, names := image{}, []string{"mark"}
	for _, s := range c.segments {
		names = append(names, c.segmentPath(s.number))
	}
	for i, name := range names {
		b, err := c.disk.UnsafeGetFileDataBuffer(name)
		must(c.t, err)
		if i == 1 { // the log was made with this one, and has left it
			b = b[:pageBytes]
		}
		im[name] = bytes.Clone(b[:min(len(b), keptBytes)])
	}
	return im
}

func (im image) clone() image {
	other := maps.Clone(im)
	for name, b := range im {
		other[name] = bytes.Clone(b)
	}
	return other
}

func (im image) disk(t testing.TB) *vfs.MemFS {
	disk := vfs.NewMem()
	must(t, disk.MkdirAll("log", 0o700))
	for name, b := range im {
		f, err := disk.Create(name, writeCategory)
		must(t, err)
		_, err = f.Write(bytes.Clone(b))
		must(t, errors.Join(err, f.Close()))
	}
	return disk
}

const refused = -1

// entries opens the image twice, and returns how many it has, which are all right. damaged is set if it blamed the disk.
func (im image) entries(t testing.TB) (count int, damaged bool) {
	disk := im.disk(t)
	_, _, proof := Prove(disk, "log", "mark", logparity.NewFolder(disk, "parity"), nil)
	for try := range 2 {
		n := refused
		c, err := openCopying(t, disk)
		if !errors.Is(err, ErrCorrupt) {
			must(t, err)
			must(t, verify(c.Range(1)))
			n, damaged = int(c.Range(1).LastIndex()), damaged || len(c.damaged) > 0
		}
		if try > 0 && n != count || (n == refused) != (proof != nil) {
			t.Fatalf("it had %d entries and then %d, and the proof gave %v", count, n, proof)
		}
		count = n
	}
	return count, damaged
}

type page struct {
	file   string
	offset int
}

func (p page) in(im image) []byte { return im[p.file][p.offset:][:pageBytes] }

func (im image) pages() (pages []page) {
	for _, name := range slices.Sorted(maps.Keys(im)) {
		for at := 0; at < len(im[name]); at += pageBytes {
			pages = append(pages, page{name, at})
		}
	}
	return pages
}

func garble(page []byte, how int) { copy(page, bytes.Repeat([]byte{byte(how % 2 * 0xa5)}, pageBytes)) }

func TestCopiedFrameTakesOneSync(t *testing.T) {
	c := newCopying(t)
	for i, step := range []struct{ size, syncs int }{{100, 2}, {100, 1}, {9000, 1}, {unshelved, 3}, {unshelved, 2}, {100, 1}} {
		before := c.syncs
		if add(t, c.Log, 1, step.size); c.syncs-before != step.syncs {
			t.Errorf("frame %d took %d syncs", i, c.syncs-before)
		}
	}
	c.opts.Alone = func() bool { return true }
	add(t, c.Log, 1, 100)
	if c.mark.sequence != c.Sequence() {
		t.Error("a log that votes alone has left a frame unmarked")
	}
}

func TestBusyLogMakesNoCopiesUntilItIsCalm(t *testing.T) {
	c := newCopying(t, 100, 9000)
	c.opts.CopyRate = func() int64 { return 5000 }
	var marked []bool
	for range 12 {
		must(t, c.Maintain())
		add(t, c.Log, 1, 100)
		marked = append(marked, c.mark.sequence == c.Sequence())
	}
	if !marked[0] || marked[11] {
		t.Errorf("the frames were marked: %v", marked)
	}
}

// Each page of the frame and of its copy is New, Old, a Mixture of both, or Garbled.
func TestEveryStateOfACopiedWrite(t *testing.T) {
	for _, history := range [][]int{{100, 100}, {100, 100, 100, 5000}, {100, 9000, upkeep, 3000, 100}, {100, unshelved, 3000}} {
		t.Run(fmt.Sprint(history), func(t *testing.T) {
			t.Parallel()
			last := len(history) - 1
			c := newCopying(t, history[:last]...)
			before, had := c.image(), int(c.Range(1).LastIndex())
			add(t, c.Log, 1, history[last])
			after := c.image()
			pages := slices.DeleteFunc(after.pages(), func(p page) bool { return bytes.Equal(p.in(before), p.in(after)) })
			onShelf := slices.IndexFunc(pages, func(p page) bool { return int64(p.offset) >= c.segments[1].base() })
			for code := range 1 << (2 * len(pages)) {
				im, state := after.clone(), ""
				for i, p := range pages {
					kind := "NOMG"[code>>(2*i)&3]
					switch state += string(kind); kind {
					case 'O':
						copy(p.in(im), p.in(before))
					case 'M':
						for at := (code + i) % 2 * sectorBytes; at < pageBytes; at += 2 * sectorBytes {
							copy(p.in(im)[at:], p.in(before)[at:][:sectorBytes])
						}
					case 'G':
						garble(p.in(im), code)
					}
				}
				count, damaged := im.entries(t)
				if why := judge(state[:onShelf], state[onShelf:], count, had, damaged); why != "" {
					t.Fatalf("with the copy %s and the frame %s it has %d entries after %d: %s", state[:onShelf], state[onShelf:], count, had, why)
				}
			}
		})
	}
}

func judge(copied, frame string, count, had int, damaged bool) string {
	whole := func(write string) bool { return strings.Trim(write, "N") == "" }
	switch {
	case count != refused && count < had:
		return "an earlier frame is lost"
	case count <= had && (whole(copied) || whole(frame)):
		return "one bad write has lost the frame"
	case count == had && !strings.ContainsAny(copied, "OM"):
		return "damage has passed for a tear"
	case count == refused && strings.Count(copied+frame, "G") < 2:
		return "a tear has passed for damage"
	case damaged:
		return "a power cut is blamed on the disk"
	}
	return ""
}

func TestOneBadPageBesideCopiesIsMendedAndNoMoreHideALoss(t *testing.T) {
	for _, history := range [][]int{
		{100}, {100, 100}, {5000, 100, 3000, 100}, {100, 100, upkeep, 100, 5000}, {100, 100, upkeep},
		{100, 100, 100, unshelved}, {100, 100, unshelved, 100}, {100, 100, 100, restart}, {100, 100, restart, 100, upkeep, 100, 100},
	} {
		t.Run(fmt.Sprint(history), func(t *testing.T) {
			t.Parallel()
			c := newCopying(t, history...)
			whole, want := c.image(), int(c.Range(1).LastIndex())
			pages := slices.DeleteFunc(whole.pages(), func(p page) bool {
				return p.file == c.segmentPath(c.segments[0].number) || p.file != "mark" && len(bytes.Trim(p.in(whole), "\x00")) == 0
			})
			covered := func(p page) bool { // earlier files wait for their records of parity
				return p.file == "mark" || p.file == c.segmentPath(c.segments[len(c.segments)-1].number)
			}
			for a := range pages {
				for b := range pages[:a+1] {
					pair, run := whole.clone(), whole.clone()
					garble(pages[a].in(pair), a+b)
					garble(pages[b].in(pair), a+b)
					for _, p := range pages[b : a+1] {
						garble(p.in(run), a+b)
					}
					for _, im := range []image{pair, run} {
						if count, _ := im.entries(t); count != want && (a == b && covered(pages[a]) || count != refused) {
							t.Fatalf("with pages %v and %v it has %d entries of %d", pages[b], pages[a], count, want)
						}
					}
				}
			}
		})
	}
}

// The frame is whole and its copy is torn. The next process finds the frame, and may acknowledge it.
func TestAdoptedFrameWithATornCopyIsMarked(t *testing.T) {
	c := newCopying(t, 100, 100, 100, 5000)
	before, s := c.image(), c.segments[1]
	path, at := c.segmentPath(s.number), s.offset(c.end.Load())
	add(t, c.Log, 1, 9000)
	torn := c.image()
	copy(torn[path], before[path][:s.base()])
	c, err := openCopying(t, torn.disk(t))
	must(t, err)
	for head := range markPages {
		im := c.image()
		clear(im["mark"][head*pageBytes:][:pageBytes])
		clear(im[path][at:])
		if count, _ := im.entries(t); count != refused {
			t.Errorf("without head %d it has %d entries", head, count)
		}
	}
}

// Two frames with one sequence would leave no old sector on their shelf.
func TestShelfOfATornCopyIsNotUsedAgain(t *testing.T) {
	c := newCopying(t, 100, 100, restart)
	s := c.segments[1]
	before := c.image()[c.segmentPath(s.number)][:s.base()]
	for range 3 {
		add(t, c.Log, 1, 100)
	}
	if !bytes.HasPrefix(c.image()[c.segmentPath(s.number)], before) {
		t.Error("a shelf has been written to")
	}
}

// The disk loses both writes of a frame, and of the next only the frame.
func TestLaterCopyShowsALoss(t *testing.T) {
	c := newCopying(t, 100, 100)
	im, s := c.image(), c.segments[1]
	add(t, c.Log, 1, 9000)
	add(t, c.Log, 1, 100)
	path, at := c.segmentPath(s.number), s.shelfFor(c.Sequence())
	copy(im[path][at:], c.image()[path][at:][:s.shelfBytes()])
	if count, _ := im.entries(t); count != refused {
		t.Errorf("it has %d entries", count)
	}
}

func TestStrayOldSectorsProveNoTear(t *testing.T) {
	c, other := newCopying(t, 100, 100, 9000), newCopying(t, upkeep, restart, upkeep, 100, 100)
	s := c.segments[1]
	path, shelf := c.segmentPath(s.number), s.shelfFor(c.Sequence())
	for name, stray := range map[string][]byte{
		"the other shelf's": c.image()[path][s.shelfFor(c.Sequence()+1):],
		"another file's":    other.image()[other.segmentPath(other.segments[1].number)][shelf:],
	} {
		im := c.image()
		copy(im[path][shelf:], stray[:s.shelfBytes()])
		clear(im[path][s.base()+pageBytes:])
		if count, _ := im.entries(t); count != refused {
			t.Errorf("with %s it has %d entries", name, count)
		}
	}
}

func TestMarkFollowsCopiedFramesAndShowsAnOldLog(t *testing.T) {
	c := newCopying(t, 100, 100)
	old := c.image()
	add(t, c.Log, 1, 9000)
	must(t, c.Maintain())
	old["mark"] = c.image()["mark"]
	if count, _ := old.entries(t); count != refused {
		t.Errorf("it has %d entries", count)
	}
}

func TestFailedCopyAcknowledgesNothing(t *testing.T) {
	for failing := range 3 { // the frame, its copy, and their sync
		c, ops := newCopying(t, 100, 100), 0
		c.fail = func(errorfs.Op) error {
			if ops++; ops == failing+1 {
				return syscall.EIO
			}
			return nil
		}
		for range 2 {
			b := c.NewBatch()
			b.SetCommit(c.Range(1), c.Range(1).Meta().Commit+1)
			c.Write(b, func() { t.Error("a write was acknowledged") })
			if err := c.Flush(); !errors.Is(err, syscall.EIO) {
				t.Errorf("operation %d failed, and Flush returned %v", failing, err)
			}
		}
		if count, _ := c.image().entries(t); count != 2 {
			t.Errorf("operation %d failed, and it has %d entries", failing, count)
		}
	}
}

func TestFailedTrailingMarkIsFinal(t *testing.T) {
	c := newCopying(t, 100, 100)
	c.fail = func(op errorfs.Op) error {
		if op.Path == "mark" {
			return syscall.EIO
		}
		return nil
	}
	if c.Maintain() == nil || c.Flush() == nil {
		t.Error("the log goes on")
	}
}

func TestNoFileHasShelvesUntilThatIsAllowed(t *testing.T) {
	disk, allowed := vfs.NewMem(), false
	l, err := Open(disk, "log", Options{MarkPath: "mark", SegmentBytes: leastShelved, MayCopy: func() bool { return allowed }})
	must(t, err)
	for round := range 60 {
		allowed = round >= 30
		add(t, l, 1, 3000)
		must(t, l.Maintain())
		if shelved := l.nextNumber >= shelvedBit; shelved && !allowed || round == 59 && !shelved {
			t.Fatalf("in round %d the next segment is %x", round, l.nextNumber)
		}
	}
	found, err := ReadStretches(disk, "log")
	must(t, err)
	read := 0
	must(t, found[0][0].Each(1, func(index uint64, e []byte) bool {
		if bytes.Equal(e, entry(1, index, 3000)) {
			read++
		}
		return true
	}))
	if l = open(t, disk, "log", 0); read != 60 || l.Range(1).LastIndex() != 60 {
		t.Errorf("a salvage reads %d entries, and Open %d", read, l.Range(1).LastIndex())
	}
	must(t, verify(l.Range(1)))
}

// An earlier release looks for a frame at the start of the file, and a later one may have another version there.
func TestShelvedSegmentNamesItsFormat(t *testing.T) {
	c := newCopying(t, 100)
	im, number := c.image(), c.segments[1].number
	if h, ok := parseHeader(im[c.segmentPath(number)], number); !ok || h.version != 7 {
		t.Errorf("it begins with %+v", h)
	}
	header{version: 8}.put(im[c.segmentPath(number)], number)
	if _, err := openCopying(t, im.disk(t)); !errors.Is(err, ErrOtherFormat) {
		t.Errorf("Open returned %v", err)
	}
}

// FuzzShelves writes over a segment, with sound labels or without, and cuts it short.
func FuzzShelves(f *testing.F) {
	c := newCopying(f, 100, 3000, upkeep, 100, 5000)
	whole, s := c.image(), c.segments[1]
	f.Add(uint16(8), []byte("noise"), uint64(0), 0, uint32(0), uint32(keptBytes))
	f.Add(uint16(40), []byte{}, uint64(5), 1<<62, uint32(100), uint32(40000))
	f.Fuzz(func(t *testing.T, sector uint16, data []byte, sequence uint64, offset int, length, size uint32) {
		im, path := whole.clone(), c.segmentPath(s.number)
		at := int(sector) * sectorBytes % keptBytes
		n := copy(im[path][at:], data)
		if sequence > 0 {
			s.label(im[path][at:][:(n/sectorBytes)*sectorBytes], int64(at), label{sequence, offset, int(length)})
		}
		im[path] = im[path][:min(size, keptBytes)]
		if c, err := openCopying(t, im.disk(t)); err == nil {
			if must(t, verify(c.Range(1))); c.Range(1).LastIndex() < 2 || sequence == 0 && c.Range(1).LastIndex() != 4 {
				t.Errorf("it has %d entries", c.Range(1).LastIndex())
			}
		} else if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrOtherFormat) {
			t.Error(err)
		}
	})
}

func TestSalvageReadsTheShelves(t *testing.T) {
	sizes := []int{100, 3000, 9000, 5000, 9000}
	c := newCopying(t, sizes...)
	s := c.segments[1]
	whole, end := c.image(), s.offset(c.end.Load())
	salvaged := func(im image) (read int) {
		found, err := ReadStretches(im.disk(t), "log")
		must(t, err)
		for _, stretch := range found[0] {
			must(t, stretch.Each(stretch.First(), func(index uint64, e []byte) bool {
				if read++; !bytes.Equal(e, entry(1, index, sizes[index-1])) {
					t.Errorf("entry %d is wrong", index)
				}
				return true
			}))
		}
		return read
	}
	for at := s.base(); at < end; at += pageBytes {
		im := whole.clone()
		if garble(im[c.segmentPath(s.number)][at:], 1); salvaged(im) != len(sizes) {
			t.Errorf("the page at %d has cost entries", at)
		}
	}
	im := whole.clone()
	if clear(im[c.segmentPath(s.number)][end-14000:]); salvaged(im) != len(sizes) {
		t.Error("the last two frames were not read from their copies")
	}
}
