package lastwrite

import "slices"

// A page is what is found where the write should be.
type page byte

const (
	written page = 'N'
	old     page = 'O'
	// mixed has sound sectors of both ages.
	mixed page = 'M'
	// garbled has no sound sector. A page of zeros is garbled.
	garbled page = 'G'
)

type verdict int

const (
	keep verdict = iota
	drop
	refuse
)

// A design adds pages to a frame, and judges what it finds. Nothing later than the last write is there to help it.
type design struct {
	extra func(framePages int) int
	judge func(frame, extra []page) verdict
	// twoSyncs is set if the extra pages are written only once the frame is durable.
	twoSyncs bool
	// oneWrite is set if they go to the disk with the frame, so that the disk can lose both at once.
	oneWrite bool
}

func count(pages []page, kinds ...page) (n int) {
	for _, p := range pages {
		if slices.Contains(kinds, p) {
			n++
		}
	}
	return n
}

func bad(pages []page) int { return len(pages) - count(pages, written) }

// marked is the design with two syncs. The extra pages are the mark's head, which is within one sector, and its parity.
var marked = design{
	extra:    func(int) int { return 2 },
	twoSyncs: true,
	judge: func(frame, mark []page) verdict {
		switch head, parity := mark[0], mark[1]; {
		case bad(frame) == 0 || bad(frame) == 1 && bad(mark) == 0:
			return keep
		case head == old || head == garbled && parity == old:
			return drop
		}
		return refuse
	},
}

// A guard is a rule of the designs with stamps.
type guard string

const (
	rebuildFirst guard = "what can be rebuilt is kept, though a page is old"
	onlyStamped  guard = "only a sound old stamp proves a tear"
	onlyInside   guard = "only a sector inside the write proves a tear"
	anySector    guard = "one old sector is enough"
)

// proves reports whether any of the pages shows that the sync never ended.
func proves(pages []page, without guard) bool {
	switch without {
	case onlyStamped:
		return bad(pages) > 0
	case onlyInside: // The rest of a spare file is old.
		return true
	case anySector:
		return count(pages, old) > 0
	}
	return count(pages, old, mixed) > 0
}

func withParity(without guard) design {
	return design{
		extra:    func(int) int { return 1 },
		oneWrite: true,
		judge: func(frame, parity []page) verdict {
			pages := slices.Concat(frame, parity)
			if bad(pages) <= 1 && (without != rebuildFirst || !proves(pages, "")) {
				return keep
			}
			if count(pages, written, mixed) == 0 { // No stamp gives the length, which is at least two pages.
				pages = pages[:2]
			}
			if proves(pages, without) {
				return drop
			}
			return refuse
		},
	}
}

func withCopy(without guard) design {
	return design{
		extra: func(framePages int) int { return framePages },
		judge: func(frame, twin []page) verdict {
			lengthKnown := count(frame, written, mixed)+count(twin, written, mixed) > 0
			v := keep
			for i := range frame {
				pair := []page{frame[i], twin[i]}
				if bad(pair) < 2 && (without != rebuildFirst || !proves(pair, "")) {
					continue
				}
				if (i == 0 || lengthKnown) && proves(pair, without) {
					return drop
				}
				v = refuse
			}
			return v
		},
	}
}

// shelved is what release 0.4 did (raftlog/shelves.go). Only the copy has stamps, and it ends in a page of parity.
func shelved(without guard) design {
	return design{
		extra: func(framePages int) int { return framePages + 1 },
		judge: func(frame, twin []page) verdict {
			if bad(frame) == 0 || bad(twin) <= 1 && (without != rebuildFirst || !proves(twin, "")) {
				return keep
			}
			if count(twin, written, mixed) == 0 {
				twin = twin[:2]
			}
			if proves(twin, without) {
				return drop
			}
			return refuse
		},
	}
}
