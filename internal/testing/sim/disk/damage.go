package disk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// Harm is a way in which a disk fails to keep what it was given.
type Harm int

// The first three hit one block, the next two a file's end or all of it, and the last two a run
// of blocks. Those then hold what another file has at that offset, or what any has at any.
const (
	Flip Harm = iota
	Zero
	Unreadable
	Cut
	Lose
	Stale
	Misplaced
)

func (h Harm) String() string {
	return [...]string{"a flipped bit", "a zeroed block", "an unreadable block", "a lost end", "nothing left", "stale blocks", "misplaced blocks"}[h]
}

// Damage harms a file under dir, and says how; or returns "" if there is none. Every kind
// of file is as likely as any other, however small or few, and so is every byte of it
// before any trailing zeros, but for a leaning toward the last. Half of the time it is one
// of the latest writes instead, as when a disk's cache fails.
func (d *Disk) Damage(dir string, harm Harm, rnd *rand.Rand) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	kinds := map[string][]string{}
	d.eachFile(dir, func(name string) {
		if len(d.find(name).data) > 0 || harm == Lose {
			kinds[KindOf(name)] = append(kinds[KindOf(name)], name)
		}
	})
	if len(kinds) == 0 {
		return ""
	}
	names := kinds[slices.Sorted(maps.Keys(kinds))[rnd.IntN(len(kinds))]]
	name := names[rnd.IntN(len(names))]
	recent := slices.DeleteFunc(slices.Clone(d.recent), func(w written) bool {
		return !strings.HasPrefix(w.path, dir) || d.find(w.path) == nil || len(d.find(w.path).data) <= w.offset
	})
	strike := func(name string, at int) {
		if harm == Stale || harm == Misplaced {
			d.misplace(name, at, kinds[KindOf(name)], harm == Stale, rnd)
		} else {
			d.find(name).harm(harm, at)
		}
	}
	if harm != Lose && len(recent) > 0 && rnd.IntN(2) == 0 {
		w := recent[rnd.IntN(len(recent))]
		strike(w.path, w.offset)
		return fmt.Sprintf("%s has %v at %d, lately written", w.path, harm, w.offset)
	}
	n := d.find(name)
	if harm == Lose {
		parent := d.find(path.Dir(name))
		parent.change(change{remove: path.Base(name)})
		delete(parent.durableEntries, path.Base(name))
		return fmt.Sprintf("%s has %v", name, harm)
	}
	used := max(len(strings.TrimRight(string(n.data), "\x00")), 1)
	at := OffParity(name, len(n.data), used-1-rnd.IntN(min(used, []int{100, 2000, used, used}[rnd.IntN(4)])))
	strike(name, at)
	return fmt.Sprintf("%s has %v at %d of %d", name, harm, at, used)
}

// OffParity moves a place from a table's parity to what lies before it. Nothing reads the parity of a sound
// table, and it is most of a small one's file, so harm that fell there would test nothing.
func OffParity(name string, size, at int) int {
	const parityBytes, footerBytes = 4096, 16
	end := size - footerBytes
	if start := end - parityBytes; path.Ext(name) == ".sst" && 0 < start && start <= at && at < end {
		return start - 1 - (end-1-at)%start
	}
	return at
}

// KindOf is a file's path without its numbers. A value file has two, with a dash between them.
func KindOf(name string) string {
	stem := strings.Trim(strings.TrimSuffix(path.Base(name), path.Ext(name)), "0123456789abcdef")
	if strings.HasPrefix(stem, "VALUES-") {
		stem = "VALUES-"
	}
	return path.Join(path.Dir(name), stem+path.Ext(name))
}

// misplace overwrites the blocks around a place from a file of the same kind, which may be one that was deleted.
func (d *Disk) misplace(name string, at int, others []string, sameOffset bool, rnd *rand.Rand) {
	n, size := d.find(name), sectorSize<<rnd.IntN(8)
	sources := [][]byte{d.deleted[KindOf(name)]}
	for _, other := range others {
		if other != name || !sameOffset {
			sources = append(sources, d.find(other).data)
		}
	}
	source, to := sources[rnd.IntN(len(sources))], at-at%size
	from := to
	if !sameOffset {
		from = size * rnd.IntN(len(source)/size+1)
	}
	blocks := make([]byte, size)
	copy(blocks, source[min(from, len(source)):])
	for _, data := range [][]byte{n.data, n.durable} {
		copy(data[min(to, len(data)):], blocks)
	}
}

// noteDeleted remembers the last file of each kind to be deleted, whose blocks are now free.
func (d *Disk) noteDeleted(name string) {
	if n := d.find(name); d.faithful && n != nil && len(n.data) > 0 {
		if d.deleted == nil {
			d.deleted = map[string][]byte{}
		}
		d.deleted[KindOf(clean(name))] = slices.Clone(n.data)
	}
}

func (d *Disk) eachFile(name string, fn func(name string)) {
	switch n := d.find(name); {
	case n == nil:
	case !n.isDir():
		fn(name)
	default:
		for _, child := range slices.Sorted(maps.Keys(n.entries)) {
			d.eachFile(path.Join(name, child), fn)
		}
	}
}

func (n *inode) harm(harm Harm, at int) {
	block := at - at%sectorSize
	if harm == Unreadable {
		n.bad = append(n.bad, block)
		return
	}
	for _, data := range []*[]byte{&n.data, &n.durable} {
		switch b := *data; {
		case at >= len(b):
		case harm == Flip:
			b[at] ^= 1 << (at % 8)
		case harm == Zero:
			clear(b[block:min(block+sectorSize, len(b))])
		default:
			*data = b[:at]
		}
	}
	if harm == Cut {
		n.writes = slices.DeleteFunc(n.writes, func(w write) bool { return w.offset+len(w.data) > at })
	}
}

func (n *inode) unreadable(offset, length int) bool {
	return slices.ContainsFunc(n.bad, func(block int) bool { return offset < block+sectorSize && block < min(offset+length, len(n.data)) })
}

// recentWrites is how many writes count as the latest.
const recentWrites = 32

// written is where a write began.
type written struct {
	path   string
	offset int
}

func (d *Disk) noteWrite(path string, offset int) {
	if d.faithful {
		d.recent = append(d.recent[max(0, len(d.recent)+1-recentWrites):], written{path, offset})
	}
}
