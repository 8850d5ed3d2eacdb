package floors

import "errors"

const lastTime, maxAnswers = 3, 3

// A cursor is a place in one boot's list of changed rows.
type cursor struct{ boot, sequence uint8 }

// An answer stays in the network for good, so it may be lost, repeated or late.
type answer struct {
	floor uint8
	// base is zero if every row is listed.
	base, end cursor
	listed    [2]bool
	closed    [2]uint8
}

// A feed follows two ranges of one store. The first model shows that a row is true, so here only the sending of rows can fail.
type feed struct {
	// The store. versions has a bit for each timestamp, and changed is the sequence of each row's last change.
	floor                     uint8
	now                       cursor
	closed, versions, changed [2]uint8

	network [maxAnswers]answer

	// The reader. table has each row's closed timestamp.
	at               cursor
	checkpoint       uint8
	table, delivered [2]uint8

	writes, answers, faults uint8
}

const (
	fullAfterRestart guard = "another boot's cursor gets every row"
	onItsBase        guard = "changed rows are taken only on their base"
	skipByClosed     guard = "a range is skipped by its closed timestamp, not for being unlisted"
	upToAnswersFloor guard = "the checkpoint is the answer's floor"
)

type feedModel struct{ without guard }

func (m feedModel) moves(f *feed, try func(string, func(*feed))) {
	for t := uint8(1); t <= lastTime; t++ {
		for r := range f.closed {
			if f.writes > 0 && t > max(f.floor, f.closed[r]) {
				try("write", func(f *feed) {
					f.writes--
					f.now.sequence++
					f.closed[r], f.changed[r] = t, f.now.sequence
					f.versions[r] |= 1 << t
				})
			}
		}
		if f.answers < maxAnswers && t > f.checkpoint {
			try("answer", func(f *feed) { m.answer(f, t) })
		}
	}
	for _, a := range f.network[:f.answers] {
		try("receive", func(f *feed) { m.receive(f, a) })
	}
	if f.faults > 0 {
		try("store restarts", func(f *feed) { f.faults--; f.now, f.changed = cursor{boot: f.now.boot + 1}, [2]uint8{} })
		try("reader resumes", func(f *feed) { f.faults--; f.at, f.table = cursor{}, [2]uint8{} })
	}
}

func (m feedModel) answer(f *feed, t uint8) {
	f.floor = max(f.floor, t)
	a := answer{floor: t, end: f.now}
	if f.at.boot == f.now.boot || m.without == fullAfterRestart {
		a.base = f.at
	}
	for r := range f.closed {
		if a.base == (cursor{}) || f.changed[r] > a.base.sequence {
			a.listed[r], a.closed[r] = true, f.closed[r]
		}
	}
	f.network[f.answers] = a
	f.answers++
}

func (m feedModel) receive(f *feed, a answer) {
	if a.base != (cursor{}) && a.base != f.at && m.without != onItsBase {
		return
	}
	end := max(f.checkpoint, a.floor)
	if m.without == upToAnswersFloor {
		end = f.floor
	}
	for r := range f.table {
		if a.listed[r] {
			f.table[r] = a.closed[r]
		}
		if f.table[r] > f.checkpoint && (a.listed[r] || m.without != skipByClosed) {
			f.delivered[r] |= f.versions[r] & upTo(end) &^ upTo(f.checkpoint)
		}
	}
	f.at, f.checkpoint = a.end, end
}

func upTo(t uint8) uint8 { return 2<<t - 1 }

func (feedModel) check(f *feed) error {
	for r := range f.versions {
		if f.delivered[r] != f.versions[r]&upTo(f.checkpoint) {
			return errors.New("the feed missed a change")
		}
	}
	return nil
}
