package lastwrite

import "testing"

const maxFramePages, never = 5, 99

// findings are the least that it takes for each thing to go wrong.
type findings struct {
	// garbledToRefuse is how many pages a power cut must garble, for a store that lost nothing to be refused.
	garbledToRefuse int
	// The rest follow an acknowledgement: bad pages that stop the frame being kept, and then garbled pages,
	// bad pages of any kind, and whole lost writes that have it dropped as a tear.
	badToLose, garbledToHide, badToHide, lostWritesToHide int
}

func (d design) search() (f findings, states int) {
	f = findings{never, never, never, never, never}
	for n := 1; n <= maxFramePages; n++ {
		pages := make([]page, n+d.extra(n))
		frame, extra := pages[:n], pages[n:]
		for code := range 1 << (2 * len(pages)) {
			for i := range pages {
				pages[i] = [...]page{written, old, mixed, garbled}[code>>(2*i)&3]
			}
			if d.twoSyncs && extra[0] == mixed {
				continue
			}
			states++
			v := d.judge(frame, extra)
			if v == keep {
				continue
			}
			f.badToLose = min(f.badToLose, bad(pages))
			if v == refuse {
				if !d.twoSyncs || bad(frame) == 0 || count(extra, old) == len(extra) {
					f.garbledToRefuse = min(f.garbledToRefuse, count(pages, garbled))
				}
				continue
			}
			f.badToHide = min(f.badToHide, bad(pages))
			if count(pages, old, mixed) == 0 {
				f.garbledToHide = min(f.garbledToHide, bad(pages))
			}
			f.lostWritesToHide = min(f.lostWritesToHide, d.lostWrites(frame, extra))
		}
	}
	return f, states
}

// lostWrites is how many whole writes the disk must lose to leave these pages, with no other fault.
func (d design) lostWrites(frame, extra []page) (n int) {
	for _, write := range [][]page{frame, extra} {
		if count(write, old) == len(write) {
			n++
		} else if bad(write) > 0 {
			return never
		}
	}
	if d.oneWrite {
		return min(n, 1)
	}
	return n
}

var (
	today       = findings{garbledToRefuse: never, badToLose: 2, garbledToHide: never, badToHide: 2, lostWritesToHide: 2}
	parityWant  = findings{garbledToRefuse: 2, badToLose: 2, garbledToHide: never, badToHide: 2, lostWritesToHide: 1}
	shelvedWant = findings{garbledToRefuse: 2, badToLose: 3, garbledToHide: never, badToHide: 3, lostWritesToHide: 2}
	copyWant    = findings{garbledToRefuse: 2, badToLose: 2, garbledToHide: never, badToHide: 2, lostWritesToHide: 2}
)

func TestWhatEachDesignWithstands(t *testing.T) {
	for _, c := range []struct {
		name string
		design
		want findings
	}{{"two syncs", marked, today}, {"parity", withParity(""), parityWant}, {"copy", withCopy(""), copyWant}, {"shelved", shelved(""), shelvedWant}} {
		got, states := c.search()
		if t.Log(c.name, states, "states"); got != c.want {
			t.Errorf("%s: found %+v, want %+v", c.name, got, c.want)
		}
	}
}

func (f findings) weakerThan(g findings) bool {
	return f.garbledToRefuse < g.garbledToRefuse || f.badToLose < g.badToLose || f.garbledToHide < g.garbledToHide ||
		f.badToHide < g.badToHide || f.lostWritesToHide < g.lostWritesToHide
}

func TestEachGuardIsNeeded(t *testing.T) {
	for _, g := range []guard{rebuildFirst, onlyStamped, onlyInside, anySector} {
		t.Run(string(g), func(t *testing.T) {
			t.Parallel()
			if got, _ := withParity(g).search(); !got.weakerThan(parityWant) {
				t.Errorf("parity is no weaker without it: %+v", got)
			}
			if got, _ := withCopy(g).search(); !got.weakerThan(copyWant) {
				t.Errorf("the copy is no weaker without it: %+v", got)
			}
			if got, _ := shelved(g).search(); !got.weakerThan(shelvedWant) {
				t.Errorf("the shelved copy is no weaker without it: %+v", got)
			}
		})
	}
}
