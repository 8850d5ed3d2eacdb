package raftlog

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/zstd"

	"github.com/seamkv/seam/internal/storage/logparity"
)

// opened is a log as a store has it.
type opened struct {
	*Log
	t       testing.TB
	disk    *vfs.MemFS
	damaged []error
}

func openAsStore(t testing.TB, disk *vfs.MemFS) (*opened, error) {
	c := &opened{t: t, disk: disk}
	var err error
	c.Log, err = Open(disk, "log", Options{
		MarkPath: "mark", SegmentBytes: 512 << 10, Parity: logparity.NewFolder(disk, "parity"),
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

var savedImages = sync.OnceValues(func() (images map[string]image, _ error) {
	packed, err := os.ReadFile("testdata/shelved.gob.zst")
	if err != nil {
		return nil, err
	}
	plain, err := zstd.DecodeTo(nil, packed)
	if err != nil {
		return nil, err
	}
	err = gob.NewDecoder(bytes.NewReader(plain)).Decode(&images)
	return images, err
})

// saved returns what release 0.4 left after a history, and a log that has opened a copy of that.
func saved(t testing.TB, history ...int) (image, *opened) {
	images, err := savedImages()
	must(t, err)
	im := images[fmt.Sprint(history)].clone()
	c, err := openAsStore(t, im.disk(t))
	if must(t, err); len(c.segments) < 2 || c.segments[1].base() == 0 {
		t.Fatalf("no log with shelves was saved after %v", history)
	}
	return im, c
}

// An image has the marks, and the segments that hold frames. No record of parity has been saved.
type image map[string][]byte

// keptBytes of a segment are more than any history fills.
const keptBytes = 80 << 10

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
		c, err := openAsStore(t, disk)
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

// Each page of the frame and of its copy is New, Old, a Mixture of both, or Garbled.
func TestEveryStateOfACopiedWrite(t *testing.T) {
	for _, history := range [][]int{{100, 100}, {100, 100, 100, 5000}, {100, 9000, upkeep, 3000, 100}, {100, unshelved, 3000}} {
		t.Run(fmt.Sprint(history), func(t *testing.T) {
			t.Parallel()
			before, c := saved(t, history[:len(history)-1]...)
			after, _ := saved(t, history...)
			had := int(c.Range(1).LastIndex())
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
			whole, c := saved(t, history...)
			want := int(c.Range(1).LastIndex())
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
	before, c := saved(t, 100, 100, 100, 5000)
	torn, _ := saved(t, 100, 100, 100, 5000, 9000)
	s := c.segments[1]
	path, at := c.segmentPath(s.number), s.offset(c.end.Load())
	copy(torn[path], before[path][:s.base()])
	c, err := openAsStore(t, torn.disk(t))
	must(t, err)
	for head := range markPages {
		im := c.whole()
		clear(im["mark"][head*pageBytes:][:pageBytes])
		clear(im[path][at:])
		if count, _ := im.entries(t); count != refused {
			t.Errorf("without head %d it has %d entries", head, count)
		}
	}
}

// The disk loses both writes of a frame, and of the next only the frame.
func TestLaterCopyShowsALoss(t *testing.T) {
	im, _ := saved(t, 100, 100)
	later, c := saved(t, 100, 100, 9000, 100)
	s := c.segments[1]
	path, at := c.segmentPath(s.number), s.shelfFor(c.Sequence())
	copy(im[path][at:], later[path][at:][:s.shelfBytes()])
	if count, _ := im.entries(t); count != refused {
		t.Errorf("it has %d entries", count)
	}
}

func TestStrayOldSectorsProveNoTear(t *testing.T) {
	whole, c := saved(t, 100, 100, 9000)
	another, other := saved(t, upkeep, restart, upkeep, 100, 100)
	s := c.segments[1]
	path, shelf := c.segmentPath(s.number), s.shelfFor(c.Sequence())
	for name, stray := range map[string][]byte{
		"the other shelf's": whole[path][s.shelfFor(c.Sequence()+1):],
		"another file's":    another[other.segmentPath(other.segments[1].number)][shelf:],
	} {
		im := whole.clone()
		copy(im[path][shelf:], stray[:s.shelfBytes()])
		clear(im[path][s.base()+pageBytes:])
		if count, _ := im.entries(t); count != refused {
			t.Errorf("with %s it has %d entries", name, count)
		}
	}
}

func TestMarkFollowsCopiedFramesAndShowsAnOldLog(t *testing.T) {
	old, _ := saved(t, 100, 100)
	later, _ := saved(t, 100, 100, 9000, upkeep)
	old["mark"] = later["mark"]
	if count, _ := old.entries(t); count != refused {
		t.Errorf("it has %d entries", count)
	}
}

// An earlier release looks for a frame at the start of the file, and a later one may have another version there.
func TestShelvedSegmentNamesItsFormat(t *testing.T) {
	im, c := saved(t, 100)
	number := c.segments[1].number
	if h, ok := parseHeader(im[c.segmentPath(number)], number); !ok || h.version != 7 {
		t.Errorf("it begins with %+v", h)
	}
	header{version: 8}.put(im[c.segmentPath(number)], number)
	if _, err := openAsStore(t, im.disk(t)); !errors.Is(err, ErrOtherFormat) {
		t.Errorf("Open returned %v", err)
	}
}

// A write that fails may leave nothing of a frame or its copy. Only the sync counter shows that nobody relied on it.
func TestOnlyAnExactCountProvesThatACopyFailed(t *testing.T) {
	im, c := saved(t, 100, 100)
	s, synced := c.segments[1], c.Sequence()
	clear(im[c.segmentPath(s.number)][s.shelfFor(synced+1):][:s.shelfBytes()])
	for count, want := range map[uint64]error{0: ErrCorrupt, synced - 1: ErrCorrupt, synced + 1: ErrCorrupt, synced: nil} {
		counted := func(uint64) uint64 { return count }
		_, _, proof := Prove(im.disk(t), "log", "mark", nil, counted)
		if _, err := Open(im.disk(t), "log", Options{MarkPath: "mark", Counted: counted}); !errors.Is(err, want) || !errors.Is(proof, want) {
			t.Errorf("with %d syncs counted of %d, opening gives %v, and the proof %v", count, synced, err, proof)
		}
	}
}

// The last frame must be rebuilt from its copy, and then marked. The power is cut before each operation of that, and takes some of what is unsynced.
func TestPowerCutWhileALogWithShelvesOpens(t *testing.T) {
	im, c := saved(t, 100, 100, 100, 5000, 9000)
	s, want := c.segments[1], c.Range(1).LastIndex()
	clear(im[c.segmentPath(s.number)][s.offset(c.end.Load())-9000:])
	disk, cuts := vfs.NewCrashableMem(), 0
	_, err := vfs.Clone(im.disk(t), disk, "", "", vfs.CloneSync)
	must(t, err)
	cut := func(errorfs.Op) error {
		for _, kept := range []int{0, 50, 100} {
			cuts++
			after, err := openAsStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(1, uint64(cuts)))}))
			if must(t, err); after.Range(1).LastIndex() != want {
				t.Fatalf("after cut %d it has %d entries of %d", cuts, after.Range(1).LastIndex(), want)
			}
			must(t, verify(after.Range(1)))
		}
		return nil
	}
	l, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(cut)), "log", Options{MarkPath: "mark", SegmentBytes: 512 << 10})
	must(t, err)
	must(t, errors.Join(l.Adopt(), l.Maintain(), cut(errorfs.Op{})))
}

// The log begins as release 0.4 left it. Whatever a power cut makes of the pages of a frame, it opens with all that came before.
func TestNoTornFrameCostsTheLog(t *testing.T) {
	_, c := saved(t, 100, 100)
	for round := range 40 {
		size, had := 100+round*1500%9000, int(c.Range(1).LastIndex())
		must(t, c.Maintain())
		before := c.whole()
		add(t, c.Log, 1, size)
		torn := c.whole()
		torn["mark"] = before["mark"]
		s := c.segments[len(c.segments)-1]
		path, end := c.segmentPath(s.number), int(s.offset(c.end.Load()))
		if changed := !bytes.Equal(torn[path][:s.base()], before[path][:s.base()]); changed || round == 39 && s.base() > 0 {
			t.Fatalf("in round %d the log still uses shelves", round)
		}
		copy(torn[path][end-size:], bytes.Repeat([]byte{0xa5}, int(pageEnd(int64(end)))-end+size))
		if count, _ := torn.entries(t); count != had {
			t.Fatalf("in round %d it has %d entries of %d", round, count, had)
		}
	}
}

// whole is an image with every byte of the marks, the segments and the spares.
func (c *opened) whole() image {
	im, names := image{}, []string{"mark"}
	for _, s := range slices.Concat(c.segments, c.spares) {
		names = append(names, c.segmentPath(s.number))
	}
	for _, name := range names {
		b, err := c.disk.UnsafeGetFileDataBuffer(name)
		must(c.t, err)
		im[name] = bytes.Clone(b)
	}
	return im
}

// relabel makes sound sectors of those at an offset.
func relabel(s *segment, sectors []byte, offset int64, l label) {
	for sector := range slices.Chunk(sectors, sectorBytes) {
		binary.LittleEndian.PutUint64(sector[labelAt:], l.sequence)
		binary.LittleEndian.PutUint64(sector[labelAt+8:], uint64(l.offset))
		binary.LittleEndian.PutUint32(sector[labelAt+16:], uint32(l.length))
		binary.LittleEndian.PutUint32(sector[labelAt+20:], s.sectorSum(sector, offset))
		offset += sectorBytes
	}
}

// FuzzShelves writes over a segment, with sound labels or without, and cuts it short.
func FuzzShelves(f *testing.F) {
	whole, c := saved(f, 100, 3000, upkeep, 100, 5000)
	s := c.segments[1]
	f.Add(uint16(8), []byte("noise"), uint64(0), 0, uint32(0), uint32(keptBytes))
	f.Add(uint16(40), []byte{}, uint64(5), 1<<62, uint32(100), uint32(40000))
	f.Fuzz(func(t *testing.T, sector uint16, data []byte, sequence uint64, offset int, length, size uint32) {
		im, path := whole.clone(), c.segmentPath(s.number)
		at := int(sector) * sectorBytes % keptBytes
		n := copy(im[path][at:], data)
		if sequence > 0 {
			relabel(s, im[path][at:][:(n/sectorBytes)*sectorBytes], int64(at), label{sequence, offset, int(length)})
		}
		im[path] = im[path][:min(size, keptBytes)]
		if c, err := openAsStore(t, im.disk(t)); err == nil {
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
	whole, c := saved(t, sizes...)
	s := c.segments[1]
	end := s.offset(c.end.Load())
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
