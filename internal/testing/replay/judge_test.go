package replay

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/checker"
)

// A story is a correct record: two puts, a transfer, one that is declined, a transaction
// that takes its other branch, a span delete, and reads between them.
type story struct{ putA, putB, transfer, overdraft, otherwise, archive, scan, snapshot, past, last *op }

func newStory() *story {
	write := func(kind kind, ts int64, got string, steps ...*seampb.Step) *op {
		return &op{kind: kind, ts: ts, got: got, answered: kind != piece, txn: &seampb.Txn{Then: steps}}
	}
	put := func(key, value string) *seampb.Step {
		return &seampb.Step{Kind: seampb.Step_PUT, Key: []byte(key), Value: []byte(value)}
	}
	move := func(amount int64) []*seampb.Step {
		return []*seampb.Step{
			{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: -amount, Floor: new(int64(0))},
			{Kind: seampb.Step_ADD, Key: []byte("b"), Delta: amount},
		}
	}
	s := &story{
		putA:      write(single, 10, "then: -; ", put("a", "100")),
		putB:      write(single, 20, "then: -; ", put("b", "5")),
		transfer:  write(commit, 30, "then: ; ; ", move(70)...),
		overdraft: write(commit, 40, declined([]byte("a"), true, 30), move(31)...),
		otherwise: write(commit, 50, "else 0: -; ", put("c", "then")),
		archive:   write(piece, 60, "", &seampb.Step{Kind: seampb.Step_DELETE, Key: []byte("a"), End: []byte("c")}),
		scan:      scanAt(35, paidA, paidB),
		snapshot:  scanAt(36, paidA, paidB),
		past:      scanAt(25, firstA, firstB),
		last:      scanAt(70, row{"c", "else", 50, 50, 1}),
	}
	s.otherwise.txn.Checks = []*seampb.Check{{Key: []byte("a"), Condition: client.VersionIs(1)}}
	s.otherwise.txn.Otherwise = []*seampb.Step{put("c", "else")}
	s.scan.current, s.scan.complete, s.snapshot.complete, s.last.current, s.last.complete = true, true, true, true, true
	for i, o := range s.ops() {
		o.id, o.call, o.ret = int64(i), time.Duration(2*i), time.Duration(2*i+1)
	}
	return s
}

var (
	firstA, firstB = row{"a", "100", 10, 10, 1}, row{"b", "5", 20, 20, 1}
	paidA, paidB   = row{"a", "30", 30, 10, 2}, row{"b", "75", 30, 20, 2}
)

func scanAt(ts int64, got ...row) *op {
	return &op{kind: read, ts: ts, span: span{"a", "z"}, got: textOf(got, true), want: func(rows []row) string { return textOf(rows, true) }}
}

// ops returns the story in the order in which it was told.
func (s *story) ops() []*op {
	return []*op{s.putA, s.putB, s.transfer, s.scan, s.snapshot, s.overdraft, s.past, s.otherwise, s.archive, s.last}
}

// missA makes a read a get of the public API that finds nothing.
func missA(o *op) { o.ts, o.got, o.span = 0, "", spanOf([]byte("a"), nil) }

func TestCorrectRecordPasses(t *testing.T) {
	s := newStory()
	if found := judge(s.ops()); len(found) > 0 {
		t.Error(found)
	}
	missA(s.last)
	s.snapshot.pins = true
	if found := judge(s.ops()); len(found) > 0 {
		t.Error(found)
	}
}

func TestFlawedRecordsFail(t *testing.T) {
	stale := func(o *op) { o.ts, o.got = 25, textOf([]row{firstA, firstB}, true) }
	for _, c := range []struct {
		name string
		want checker.Check
		flaw func(*story)
	}{
		{"half a transfer", checkRead, func(s *story) { s.scan.got = textOf([]row{paidA, firstB}, true) }},
		{"a lost write", checkRead, func(s *story) { s.last.got = "" }},
		{"a key that outlives its span", checkRead, func(s *story) { s.last.got = textOf([]row{paidB}, true) + s.last.got }},
		{"a wrong version", checkRead, func(s *story) { s.past.got = textOf([]row{firstA, {"b", "5", 20, 20, 2}}, true) }},
		{"a floor that is passed", checkWrite, func(s *story) { s.overdraft.got = "then: ; ; " }},
		{"a decline for no reason", checkWrite, func(s *story) { s.transfer.got = declined([]byte("a"), true, 100) }},
		{"a small transaction that is called too large", checkWrite, func(s *story) { s.transfer.name, s.transfer.got = "id", readsTooLarge }},
		{"the wrong branch", checkWrite, func(s *story) { s.otherwise.got = "then: -; " }},
		{"two versions at one timestamp", checkTimestamps, func(s *story) { s.putB.ts = 30 }},
		{"a stale current read", checkOrder, func(s *story) { stale(s.scan) }},
		{"a read of a write that had not been sent", checkOrder, func(s *story) { s.scan.call, s.scan.ret = s.putB.call, s.putB.ret }},
		{"a stale snapshot", checkSnapshot, func(s *story) { stale(s.snapshot) }},
		{"a stale revision", checkRevision, func(s *story) { stale(s.snapshot); s.snapshot.continued = true }},
		{"a pin that shows a later write", checkPin, func(s *story) {
			s.snapshot.pins, s.snapshot.call, s.snapshot.ret = true, s.putB.call, s.putB.ret
		}},
		{"a get that misses its key", checkOrder, func(s *story) { missA(s.scan) }},
	} {
		s := newStory()
		c.flaw(s)
		if found := judge(s.ops()); !slices.ContainsFunc(found, func(f checker.Finding) bool { return f.Check == c.want }) {
			t.Errorf("%s does not fail %s: %v", c.name, c.want, found)
		}
	}
}

func TestAddsOfOneTimestampTakeTurns(t *testing.T) {
	// move is a transfer at timestamp 20, which was called and answered at some times.
	move := func(from, to string, amount int64, call, ret time.Duration) *op {
		return &op{kind: commit, ts: 20, call: call, ret: ret, got: "then: ; ; ", answered: true, txn: &seampb.Txn{Then: []*seampb.Step{
			{Kind: seampb.Step_ADD, Key: []byte(from), Delta: -amount, Floor: new(int64(0))},
			{Kind: seampb.Step_ADD, Key: []byte(to), Delta: amount},
		}}}
	}
	for _, c := range []struct {
		name  string
		sound bool
		moves []*op
	}{
		{"a debit that spends a credit", true, []*op{move("b", "c", 60, 2, 9), move("a", "b", 60, 3, 9)}},
		{"an order that is not the first to be tried", true, []*op{move("a", "z", 100, 2, 9), move("a", "b", 60, 3, 9), move("b", "a", 60, 4, 9)}},
		{"a debit that is answered before its credit is sent", false, []*op{move("b", "c", 60, 2, 3), move("a", "b", 60, 4, 9)}},
		{"two debits that each fit alone", false, []*op{move("a", "b", 60, 2, 9), move("a", "c", 60, 3, 9)}},
		{"two debits that each need the other", false, []*op{move("b", "c", 60, 2, 9), move("c", "b", 60, 3, 9)}},
	} {
		if found := judge(append(c.moves, newStory().putA)); c.sound != (len(found) == 0) {
			t.Errorf("%s gives %v", c.name, found)
		}
	}
}

func TestUndecidedWriteMayHaveHappenedOnceOrNotAtAll(t *testing.T) {
	otherC := row{"c", "else", 50, 50, 1}
	// forget takes writes out of the record, as if they had never been answered.
	forget := func(s *story, lost ...*op) []checker.Finding {
		for _, o := range lost {
			o.ts, o.ret, o.got, o.answered = 0, 0, "", false
		}
		return judge(slices.DeleteFunc(s.ops(), func(o *op) bool { return slices.Contains(lost, o) }), lost...)
	}
	for _, c := range []struct {
		name  string
		sound bool
		tell  func(*story) []checker.Finding
	}{
		{"a piece that happened", true, func(s *story) []checker.Finding { return forget(s, s.archive) }},
		{"a piece that did not", true, func(s *story) []checker.Finding {
			s.last.got = textOf([]row{paidA, paidB, otherC}, true)
			return forget(s, s.archive)
		}},
		{"a piece that ended with its range", true, func(s *story) []checker.Finding {
			s.last.got = textOf([]row{paidB, otherC}, true)
			return forget(s, s.archive)
		}},
		{"several that happened", true, func(s *story) []checker.Finding { return forget(s, s.archive, s.transfer, s.overdraft) }},
		{"a piece that skips a key", false, func(s *story) []checker.Finding {
			s.last.got = textOf([]row{paidA, otherC}, true)
			return forget(s, s.archive)
		}},
		{"a loss beyond the span", false, func(s *story) []checker.Finding {
			s.last.got = ""
			return forget(s, s.archive)
		}},
		{"a piece that is seen before it is called", false, func(s *story) []checker.Finding {
			s.archive.call = s.last.ret + 1
			return forget(s, s.archive)
		}},
		{"half a transfer", false, func(s *story) []checker.Finding {
			s.scan.got = textOf([]row{paidA, firstB}, true)
			return forget(s, s.transfer)
		}},
		{"a transfer that is undone", false, func(s *story) []checker.Finding {
			s.snapshot.got = textOf([]row{firstA, firstB}, true)
			return forget(s, s.transfer)
		}},
		{"a put that happens twice", false, func(s *story) []checker.Finding {
			s.last.got = textOf([]row{{"b", "5", 65, 65, 1}, otherC}, true)
			return forget(s, s.putB)
		}},
	} {
		if found := c.tell(newStory()); c.sound != (len(found) == 0) {
			t.Errorf("%s gives %v", c.name, found)
		}
	}
}
