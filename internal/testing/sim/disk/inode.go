package disk

import "slices"

const sectorSize = 512

// An inode is a file or a folder: what it holds now, what it holds for sure,
// and the steps from the second to the first.
type inode struct {
	data, durable []byte
	writes        []write
	// bad holds the offsets of the blocks that cannot be read.
	bad []int

	entries, durableEntries map[string]*inode
	changes                 []change

	// promised counts the steps that deferred fsyncs will make durable.
	promised int
}

type write struct {
	offset int
	data   []byte // never modified
}

// A change to a folder is atomic. A rename sets both names.
type change struct {
	remove, add string
	inode       *inode
}

func newDir() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (n *inode) isDir() bool { return n.entries != nil }

func (w write) applyTo(b []byte) []byte {
	if grow := w.offset + len(w.data) - len(b); grow > 0 {
		b = append(b, make([]byte, grow)...)
	}
	copy(b[w.offset:], w.data)
	return b
}

func (c change) applyTo(entries map[string]*inode) {
	delete(entries, c.remove)
	if c.add != "" {
		entries[c.add] = c.inode
	}
}

func (n *inode) write(offset int, data []byte) {
	w := write{offset, slices.Clone(data)}
	n.data = w.applyTo(n.data)
	n.writes = append(n.writes, w)
}

func (n *inode) change(c change) {
	c.applyTo(n.entries)
	n.changes = append(n.changes, c)
}

// sync makes the oldest steps durable.
func (n *inode) sync(steps int) {
	if n.isDir() {
		for _, c := range n.changes[:steps] {
			c.applyTo(n.durableEntries)
		}
		n.changes = slices.Delete(n.changes, 0, steps)
		return
	}
	for _, w := range n.writes[:steps] {
		n.durable = w.applyTo(n.durable)
	}
	n.writes = slices.Delete(n.writes, 0, steps)
}

// afterPowerLoss returns the durable bytes and the lucky sectors of the rest.
func (n *inode) afterPowerLoss(lucky func() bool) []byte {
	out := slices.Clone(n.durable)
	for _, w := range n.writes {
		for len(w.data) > 0 {
			size := min(len(w.data), sectorSize-w.offset%sectorSize)
			if lucky() {
				// A sector reaches the disk as the page cache then held it.
				start := w.offset - w.offset%sectorSize
				out = write{start, n.data[start : w.offset+size]}.applyTo(out)
			}
			w = write{w.offset + size, w.data[size:]}
		}
	}
	return out
}
